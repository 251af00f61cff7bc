# A pool's next client inherited the retry locks of others

**Found by** an independent tester (a model), as two bugs, behind the shipped PgBouncer settings.

**How it showed.** Three clients each got `40001` on one server connection. The next one's report, on another table, then blocked all writers
of the seats. After three failures of a large update, the next client's update of one row committed over a `FOR UPDATE` lock. The latter also
happened on a new connection with the same statement, because the node remembers staged losses by statement.

**Cause.** After three losses, any statement on the connection counted as the retry, and losses of unrelated statements added up. The retry's
table lock bypassed row locks.

**Fix.** Only a statement of the last failed attempt marks a retry, and the loss of any other transaction starts a new count, as does `DISCARD ALL`.
On another connection, the literals and parameters must be equal too. A table lock
[honors row locks](../lock-validation.md), so a wrong guess costs only time.

**Limit.** The node cannot tell two clients of a pool apart if they run the same statement. Comparing the parameters would starve a retry that
sends a new timestamp or request ID.

**Tests.** `RetryLockTest.anotherStatementLocksNothingAfterThreeLosses`, `RetryLockTest.lossesOfDifferentStatementsOnOneConnectionDoNotAddUp`,
`StarvationTest.loadsStatementWithOtherValuesOnAnotherConnectionIsNoRetry`, `LockingRetryTest.discardAllEndsTheRetry`, and the fourth attempt in `LockValidationTest`.
