# `SKIP LOCKED` waited for a row that it had not asked to lock

**Found by** an independent tester (a model).

**How it showed.** After one `40001` on the node, a `FOR UPDATE OF seats SKIP LOCKED` query that joined a hot row waited for that row's writer,
on every connection.

**Cause.** The implicit lock on a hot row always waited. Only the locks of a retry asked whether the transaction may wait.

**Fix.** Both ask, and such a transaction continues without a lock that is taken.

**Test.** `RetryLockTest.statementThatRefusesToWaitPassesALockedHotRow`.
