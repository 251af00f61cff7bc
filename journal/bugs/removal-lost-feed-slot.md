# `node remove` deleted the last copy of a replication slot's log

**Found by** an independent tester (a model).

**How it showed.** With a consumer stopped, three nodes joined and the first was removed. The command exited with 0, and the consumer got `55000`.

**Cause.** `RemovalGuard` compared positions by archive ID, and the slots of feeds came later.

**Fix.** It compares by slot name, for archives and feeds. Nodes of 0.4.0 report no feeds, so the endpoint adds those that it knows, and such a node counts by the bounds of its log. An endpoint of 0.4.0 still has the old guard.

**Tests.** `RemovalGuardTest.removesANodeExactlyIfAnotherHasTheUnreadLog`, `SlotRemovalTest`.
