# A migration of two tables never committed beside row locks

**Found by** an independent tester (a model), in a review of [the waits of table locks](../lock-validation.md). It was never released.

**How it showed.** Buyers locked a seat and then an account. A block added a check to `accounts`, and then updated or altered `seats`. It got
`40001` in 20 of 20 attempts. So did, over 40 times, `CREATE INDEX` on `seats` followed by an update of accounts.

**Cause.** The block waited for a buyer's seat, and the buyer for the block's table lock. The sequencer ended that cycle by revoking the table
lock, as if it were the implicit lock of a retry. The buyer then changed the scanned table. Each retry formed the same cycle. Also, a waiting
table lock that had queued again three times was dropped at its next cycle, and its request still succeeded.

**Fix.** A cycle no longer revokes a requested table lock that has been granted, or has queued again three times. Unless the cycle has an
implicit lock, it is a deadlock, as in PostgreSQL. The victim is not the holder of the granted table lock, if there is another choice.

Two options were rejected by reasoning. If the retry locked all its tables in advance, or if the youngest were always the victim, the first attempt
would usually fail after its scan, and migration tools do not retry.

**Cost.** The buyers in such a cycle get `40P01`. So does one of two blocks that change two tables in opposite orders.

**Test.** `LockValidationTest.holderOfATableLockWinsACycleThroughAnotherTable` and `waitingTableLockIsNotLostAfterRepeatedCycles`.
`LockingTest.cycleWithATableLockFailsTheOlderWriter` replaces a test that required the revocation.
