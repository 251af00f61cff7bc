# `ROLLBACK TO` ran under the failed subtransaction's timeout

Found by an independent tester (a model), under load. After a statement had exceeded a `SET LOCAL statement_timeout` inside a savepoint, `ROLLBACK TO` could get `57014` too.

**Cause.** `ROLLBACK TO` waits for the call that the interrupted statement left running, and restored the savepoint's settings only afterwards. PostgreSQL restores them at the error.

**Fix.** `TransactionBlock.fail` restores the last savepoint's settings. A timeout from before that savepoint still bounds the wait, which can be long in an outage; `ROLLBACK TO` can then be repeated.

**Cost.** None.

**Test.** `InterruptedStatementTest.rollbackToIgnoresTheTimeoutOfTheFailedSubtransaction`.
