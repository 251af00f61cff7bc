# One dead voter and one behind the retention stopped writes

Found by an independent tester (a model). Two of three voters ran and nothing was lost, but writes waited for `recover`.

**Cause.** The lagging voter could acknowledge only after [skipping the purged batches](purged-majority.md). The leader offered that only if it could demote the voter afterwards.

**Fix.** It also offers the skip if it has the data itself. A voter that acknowledges entries and cannot be demoted keeps its vote and its new log, and copies the shards.

**Why safety needs no wait.** Every commit up to the skip is on the leader and on the dead voter, which were its majority. Every later one is in the logs of the leader and the lagging voter. Until its copy
ends, that voter counts as old, so a loss of the leader's disk meanwhile makes three faulty voters. The `recover` that was advised left the leader as the only voter for just as long.
A leader without data offers no such skip, because the voter would give up its own.

**Cost.** Writes still wait for the stall timeout of 15 s. The voter's disk then takes the copy while commits wait for it.

**Test.** `PurgedMajorityTest.laggingVoterCopiesAsAVoterWhileAnotherIsDown`, which replaces a test that required the wait.
