# Queued `FOR UPDATE` queries filled the query memory

**Found by.** A rerun of the script for [queued requests that exhausted the sequencer](bug-queued-lock-requests-exhaust-heap.md), which an independent tester (a model) had reported.

**How it showed.** On three nodes with `--memory 512MiB`, 250 blocks each waited for the first of 8,000 rows. 5 of them and 22 of 250 unrelated queries got `53200`.
Release 0.3.0 gave no error, but changed its sequencer at about 190 waiters, which dropped the locks.

**Cause.** `LockRows` buffers up to 8,192 rows before it requests their locks, and retains them while it waits.

**Fix.** While less than half of the query memory is free, a batch ends at 256 rows, or at the number that the operator has locked. The same run now has no `53200`.

**Rejected.** Discarding the rows during the wait and repeating the statement: the origin would still retain 80 uncharged bytes for each requested key, for any number of waiters.

**Cost.** Under that pressure, a query takes up to five more round trips, and can restart after each. It sorts keys only within a batch, so two queries that scan over 256 shared rows in different orders can get `40P01`, as in PostgreSQL.

**Not changed.** A waiter still retains its locked rows and the input of a sort. Once the holder ends, those 250 blocks need ten times `maxLockCount`, and most get `54000`.

**Test.** `RowLockingTest.queuedLockingQueriesLeaveQueryMemoryToOthers`.
