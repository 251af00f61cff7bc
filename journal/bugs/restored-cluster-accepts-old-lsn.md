# After a restore, a subscriber resumed at an LSN of the former cluster

**Found by** an independent tester (a model), who rehearsed a restore with a PostgreSQL subscriber.

**How it showed.** After `restore --new-cluster` the operator created the slot again. The subscriber got `22023` until the new log passed
its stored LSN. Its next automatic retry succeeded, and 310 of 500 orders never arrived.

**Cause.** A restored cluster began at position 0, so it repeated the LSNs of its source with other contents.

**Fix.** A restored cluster [begins at a random, high position](../restored-positions.md), and refuses a start LSN on either side of its log.
A slot that is created again after `recover` had the same gap, and now refuses an LSN that precedes the recovery.

**Test.** `SlotRestoreTest.restoredClusterRefusesTheLsnsOfItsSourceAndOfAnotherRestore`, `SlotRecoveryTest`.
