# A statement above 32 KiB was not retried

**Found by.** An independent tester (a model).

**How it showed.** An `UPDATE` with a 40 kB parameter, or one that followed a 40 kB result in the same query string, got `40001`. The documented limit
is 8 MiB.

**Cause.** `RetryingExecutor.flushIfFull` retained more than 32 KiB only after the transaction's first write. Parse and Bind precede that write.

**Fix.** Each step says whether a write can follow it before the client reads. Only the last statement of a transaction that has not written streams
at once.

**Rejected or failed.** In the first version, 42 slow readers of such results ended a node: see [the reservation](retained-output-outside-budget.md).

**Cost.** A read-only statement that others follow in one query string or pipeline holds up to 8 MiB of the client budget before it streams, if the
budget is half free.

**Test.** `RetryTest.transactionIsRetriedAfterLargeMessagesAndResultsThatPrecedeItsWrite`
