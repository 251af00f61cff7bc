# Removing a paused node left a gap in an archive

**Found by** an independent tester (a model).

**How it showed.** The only node with an archive's unread log was paused during `node remove`, which exited with 0. The archive then had a gap.

**Cause.** The guard took a node that does not answer for lost.

**Fix.** Such a node is assumed to have the whole log, so a remaining node must have each slot's unread log. A warning would have come after the loss.

**Cost.** If no remaining node has that log, the slot must be dropped before any down node can be removed, also one that never had it. Removing a down node now waits until a remaining one has read the unread log.

**Test.** `RemovalGuardTest.removesANodeExactlyIfAnotherHasTheUnreadLog`.
