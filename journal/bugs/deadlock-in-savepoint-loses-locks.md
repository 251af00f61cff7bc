# A deadlock inside a savepoint released the earlier locks

**Found by.** Reading, after a lead from an independent tester (a model): `40001` after a failed savepoint under lock load.

**How it showed.** A block locked a row, set a savepoint and got `40P01`. The other transaction then changed that row, and the block got `40001` after `ROLLBACK TO`. In PostgreSQL the other transaction keeps waiting, and both commit.

**Cause.** The sequencer released all locks of a deadlock's victim.

**Fix.** If locks precede a savepoint, later lock requests set `shouldKeepLocksAtDeadlock`. The sequencer then only ends the victim's wait, and the origin releases the locks after the savepoint, as for any error.

**Cost.** `Operation.Lock` has one more field. The other transaction waits one more round trip, or until the block ends if it needs an earlier lock. A client that then retries only from the savepoint gets `40P01` again, as in PostgreSQL.

**Open.** A victim with a table lock, or with locks that `ContentionPolicy` added, still loses all. The client cannot release those with `ROLLBACK TO`, so a retry from the savepoint that succeeds in PostgreSQL could deadlock without end.
For [the same reason](savepoint-retry-deadlocks-without-end.md), a block's second deadlock releases all.

**Not changed.** The tester's blocks read rows inside the savepoint, released them, and wrote after others had changed them. That `40001` is the documented one: rolled-back reads are still validated.
It also applies to a statement that failed with `55P03`, where PostgreSQL can commit. Discarding those reads was rejected, because the error tells the client that a row matched its condition.

**Test.** `LockingTest.deadlockKeepsTheLocksBeforeASavepoint` and `ContentionTest.blockCommitsAfterADeadlockInASavepoint`. Expected failure: `LockingTest.deadlockBesideATableLockKeepsTheLocksBeforeASavepoint`.

**Later.** [The locks of a retry](../retry-locks.md#one-rule-for-cycles) fixed what remained, and its expected failures are ordinary tests now.
