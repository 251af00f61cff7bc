# Queued `FOR UPDATE` queries filled the query memory

**Found by.** A rerun of the script for [queued requests that exhausted the sequencer](queued-lock-requests-exhaust-heap.md), which an independent tester (a model) had reported.

**How it showed.** On three nodes with `--memory 512MiB`, 250 blocks each waited for the first of 8,000 rows. 5 of them and 22 of 250 unrelated queries got `53200`.
Release 0.3.0 gave no error, but changed its sequencer at about 190 waiters, which dropped the locks.

**Cause.** `LockRows` buffers up to 8,192 rows before it requests their locks, and retains them while it waits.

**Fix.** Under memory pressure, a query whose first batch has 256 KiB or more discards it, waits for only the batch's smallest key, and runs again (`FirstLockException`).
That key is the first in the lock order anyway. With the same script, all 500 queries succeed.

**Cost.** Under memory pressure, one more lock request and a second read of the first batch.

**Open.** Queries with different smallest keys still wait with their rows. So do those that write or call a volatile function, whose second run could differ.

**Failed attempt.** While less than half of the query memory was free, a batch ended at 256 rows, or at the number that the operator had locked. That removed the `53200`.
But keys are sorted within a batch, so the lock order depended on each node's free memory. An independent tester (a model) found that, beside nine open sorted cursors,
about half of 400 identical `ORDER BY rank FOR UPDATE` statements over 1,000 rows got `40P01`. That takes only four clients, so it is the worse bug.

**Rejected.** Discarding the rows during the wait and repeating the statement: the origin would still retain 80 uncharged bytes for each requested key, for any number of waiters.

**Test.** `RowLockingTest.memoryPressureDoesNotSplitALockRequest` fails with the reverted change. `queuedLockingQueriesLeaveQueryMemoryToOthers` shows the fix.
Expected failure: `queuedLockingQueriesWithDifferentFirstRowsStillFillTheQueryMemory`.
