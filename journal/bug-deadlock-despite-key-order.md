# A block got `40P01` although all clients updated in key order

Found by an independent tester (a model).

**Symptom.** An autocommit batch updated rows 1 and 2 while blocks did the same. One of the blocks got `40P01`.

**Cause.** A commit queues only for the keys that are locked or have changed, so the batch held row 2 while its retry waited for
row 1. The youngest transaction lost the deadlock. A request for several keys also took them in the order of their hashes.

**Fix.** Keys are locked in key order. A deadlock's victim is a commit that asked for no lock, if the cycle has one, because it
restarts without an error. It then locks all its keys. After three restarts age decides again, so that it cannot starve.

**Cost.** The origin sorts the keys of a lock request.

**Test.** `LockingTest.commitThatTookItsLocksOutOfOrderGivesWayToABlock` and
`requestForSeveralKeysFormsNoCycleWithLocksInKeyOrder`.
