# A block got `40P01` although all clients updated in key order

Found by an independent tester (a model).

**Symptom.** An autocommit batch updated rows 1 and 2 while blocks did the same. One of the blocks got `40P01`.

**Cause.** A commit queues only for the keys that are locked or have changed, so the batch held row 2 while its retry waited for
row 1. The youngest transaction lost the deadlock. A request for several keys also took them in the order of their hashes.

**Fix.** Keys are locked in key order. A deadlock's victim is a commit that asked for no lock, if the cycle has one, because it
restarts without an error. It then locks all its keys. After three restarts age decides again, so that it cannot starve.

**Second fix.** Another independent tester (a model) showed that this held only if the clients' order was the key order. With `UPDATE seats` before `UPDATE events`,
and `events` created first, 79% of the blocks got `40P01`: each restart formed the same cycle. A commit now carries the keys that its statements would have locked, in their order,
and takes those first whenever it needs a lock. Learning the order from each deadlock was rejected, because it needs a number of restarts that grows with the square of the keys.

**Cost.** The origin sorts the keys of a statement. A commit has 8 more bytes for each row that an earlier statement of its batch changed, and holds those rows while it queues.

**Test.** `LockingTest.postponedLocksAreTakenInTheOrderOfTheirStatements`, `LockingTest.commitThatTookItsLocksOutOfOrderGivesWayToABlock` and
`requestForSeveralKeysFormsNoCycleWithLocksInKeyOrder`.
