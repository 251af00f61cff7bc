# One large block made other clients lock out of order

**Found by.** An independent tester (a model), as two regressions of [the bound on queued requests](queued-lock-requests-exhaust-heap.md).

**How it showed.** Blocks held 55% of `maxLockCount` on another table. One in ten blocks then got `40P01` beside query strings, although all locked in key order.
A pipeline that had read the result of an `UPDATE` of 100 rows held 32 locks, and its Sync got `40001`.

**Cause.**

- Optional locks, those of writes outside a block, were omitted once all locks together exceeded half of the limit, even if none of them was optional.
- A transaction that had omitted locks was the preferred deadlock victim only if they were postponed ones, so a retried query string was not.
- It remained the preferred victim after its client had received results, when its origin can no longer retry it.

**Fix.**

- `LockTable` counts optional locks. With the pending keys, they can use half of what the other locks leave. Transactions with at most 1,024 locks can always use a sixteenth of the limit.
- Every omission marks the transaction. Lock requests and commits report `hasSentResults`, which cancels the preference.

**Rejected designs.** An unconditional allowance of 1,024 lets 60 queued query strings cause `54000` again in `queuedBatchesLeaveLocksToOtherTransactions`, by the count of their keys.
So would required locks in `takePostponedLocks`, which also precedes every read of a query string.

**Cost.** `Operation.Lock` and `Operation.Commit` have one more field. The table can exceed `maxLockCount` by a sixteenth. Beside a large block, optional locks now use capacity that another large block could have had.

**Still open.** If optional locks and pending keys themselves exhaust that capacity, a request locks only its first 32 rows. A pipeline that has read results can then get `40001`.
A block in key order can get `40P01` beside that pipeline, or beside a commit that has restarted three times. Locking the omitted rows before output needs a separate call from the session, and would still lock them out of order.

**Test.** In `LockingTest`: `batchLocksAllEarlierRowsBesideALargeBlock`, `pipelineLocksAllRowsBeforeItsResultsBesideALargeBlock`, `retriedBatchWhoseLocksWereOmittedIsTheDeadlockVictim` and `pipelineThatHasSentResultsIsNotThePreferredDeadlockVictim`.
Expected failures: `pipelineLocksAllRowsWithoutCapacityForOptionalLocks` and `blockInKeyOrderSucceedsWithoutCapacityForOptionalLocks`.

**Later.** [The locks of a retry](../retry-locks.md#one-rule-for-cycles) fixed what remained, and its expected failures are ordinary tests now.
