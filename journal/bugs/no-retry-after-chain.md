# A transaction after `AND CHAIN` was not retried

**Found by.** An independent tester (a model).

**How it showed.** `BEGIN; UPDATE ...; COMMIT AND CHAIN; UPDATE ...; COMMIT` in one query got `40001` for a conflict of its second transaction.

**Cause.** `RetryingExecutor` began to record steps only in an idle session, and a chained session is never idle.

**Fix.** The first step after `AND CHAIN` starts a new recording, whose first step begins a block with the chained modes.

**Cost.** None.

**Test.** `KnownProtocolIssuesTest.chainedTransactionIsRetried`
