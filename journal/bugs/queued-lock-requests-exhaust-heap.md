# Queued `FOR UPDATE` requests exhausted the sequencer's locks and heap

**Found by.** An independent tester (a model), as a regression of [the fix for the lock order of `FOR UPDATE`](deadlock-beside-autocommit.md).

**How it showed.** With `--memory 512MiB`, query strings each updated 30,000 rows and then waited in `FOR UPDATE`. From the sixth on, unrelated clients got `54000`.
With 54 whose first row was locked too, the sequencer ran out of heap. So it did with 250 blocks that each waited in `FOR UPDATE` of 8,000 rows.

**Cause.** The rows that a query string had written were requested as ordinary locks: before `FOR UPDATE`, before a read, and in a retry. And the limit was checked only when a request
arrived, against the held locks, so any number of waiting requests passed it and could then be granted at once.

**Fix.**

- The locks of writes outside a block are optional. If held and pending keys would exceed half of `maxLockCount`, a request takes only the first 32, which still queues it behind a block with the same statements.
  A transaction whose postponed locks were omitted is the preferred victim of a deadlock, because its origin retries it.
- Above that half, any other request waits only with the keys up to the first contended one. After `PartiallyLocked` the origin requests the rest, and the limit is checked again.
- A waiting commit's contended keys have the same bound, and its reads and postponed keys count toward `maxLockWaitingBytes`.

**Failed attempts.** With only the postponed keys optional, retries still caused `54000`. Omitting all optional keys brought `40P01` back above the half.
Two designs were rejected: counting pending keys against the limit refuses many waiters for the same rows, and a `Resend` can follow the transaction's `Release`, which would leak a lock.

**Cost.** `Operation.Lock` and `Outcome` changed. Above the half, a large request takes one more round trip for each wait, and a pipeline can get `40001` for a row that it did not lock.
A block can then still get `40P01` beside a retried query string, if they share only rows beyond the first 32 of a statement.
[A later fix](large-block-disables-optional-locks.md) narrowed both.

**Test.** In `LockingTest`: `queuedBatchesLeaveLocksToOtherTransactions`, `implicitWritesLeaveLocksToOtherTransactions`, `requestsThatAreGrantedAtOnceStayWithinTheSequencersLimit` and the cases beside them.
