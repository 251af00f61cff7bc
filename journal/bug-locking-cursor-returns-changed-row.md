# A locking cursor returned rows that its transaction had changed

**Found by.** An independent tester (a model). 0.3.0 has it too.

**How it showed.** A transaction fetched a free seat from a `FOR UPDATE` or `FOR SHARE` cursor, and sold it with the next one. The next fetch returned that second seat as free. PostgreSQL skips it.

**Cause.** A locking query buffers its rows when it starts, and nothing checked them again.

**Fix, in part.** `LockedRowTracker` records the keys behind each buffered row, with a digest of the transaction's write of each. `RecheckedResult` skips a row whose digests differ at its fetch.
Such a row counts for neither `LIMIT` nor `OFFSET`, so the query then runs again, without the later writes, and locks the rows that follow its last one.

**Follow-up.** A second tester found that a condition without columns, such as `1 = 1`, disabled the check, and that many open cursors with `LIMIT` kept writes from being staged, which gave `54000` at 80 MiB.
Such a cursor now releases its view of the earlier writes, and gets `54000` if it later skips a changed row. A third tester reached that with 60 cursors and 30 MB (`MemoryLimitTest.stagesLargeTransactionBesideLockingCursorsWithALimit`).

**Open.** Above a sort, join, aggregate or set operation over a locking subquery, an output row has no keys, so the old row is still returned. A query with side effects cannot run twice,
and rows that an enclosing condition excludes are not recorded: both skip a changed row, but count it for `LIMIT` and `OFFSET`. All need the plan to lock each row when it is fetched.
With a volatile order, the second run can find too few replacements. A second update that stores the same value as the transaction's earlier write is not detected.

**Cost.** About 150 bytes of query memory for each row of a locking cursor or of a portal with a row limit. One run of the query for each fetch that needs replacements.
At `--memory 2GiB`, a locking cursor over 1,000,000 integers now gets `53200`; 500,000 fit.

**Tests.** `PortalTest.lockingCursorSkipsRowsThatItsTransactionChangedLater`, `changedRowsCountForNeitherLimitNorOffset` and `portalLocksTheRowThatReplacesAChangedOne`.
`someLockingCursorsStillCountADeletedRow` is an expected failure.
