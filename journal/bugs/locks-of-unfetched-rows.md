# `FOR UPDATE` locked rows that nobody fetched

Found by an independent tester (a model). A buyer took one seat with `FOR UPDATE SKIP LOCKED`, bounded by a `LIMIT` outside a
`WITH` query, by `FETCH 1` or by the row limit of a portal. All 1,000 seats were locked, and the next buyer got none.

**Cause.** `LockRows` locks all rows up to the `LIMIT` of its own query before it returns one, because each request for locks is a
round trip.

**Fix, in part.** `LockBound` passes down the bound of an enclosing `LIMIT` or `EXISTS`, if only projections lie between. Through a
condition, a join or another `LIMIT` it makes `LockRows` lock as rows are read, at most 1/16 ahead, and a `WITH` query fill its cache on demand.
Under a cursor or a row limit, `LockOnFetchResult` computes the rows of a `SKIP LOCKED` query at once and locks each when it is fetched. It skips a
row whose stored value has changed. Before the first row it runs the query again instead, so a free row is not missed.

**Regressions.** A tester found that the cursor retained each stored row, which gave `53200`, and raised the errors of skipped rows. It now keeps a digest, and raises an output's
error when its row is fetched (`PortalTest.skipLockedCursorRetainsNoUnselectedColumn` and `skipLockedCursorRaisesOnlyTheErrorsOfFetchedRows`).

**Open.** A cursor without `SKIP LOCKED` locks every row. Its rows are in the read set, so a change to an unlocked one would fail the commit with `40001`,
which is worse than a wait. A cursor over a join or `WITH` around the locking query, or with side effects or a `LIMIT`, also locks at once: its
rows cannot be computed before it is known which are locked.

**Failed attempt.** Each cursor began as a [resumed query](locking-cursor-returns-changed-row.md), which locks batches of doubling size. After `FETCH 1` the second row was free, but five fetches locked eight rows.
Under a sort, another transaction's update of an unfetched row made a later fetch fail with `40001`, where PostgreSQL returns all rows.

**Cost.** One round trip for each fetch. Under an enclosing condition, one for each of the first 32 rows, and about 40 for each tenfold after that.

**Tests.** `RowLockingTest.locksOnlyTheRowsThatAnEnclosingQueryReads` and `leavesUnfetchedRowsUnlocked`, `PortalTest.skipLockedPortalLocksEachRowWhenItIsFetched`
and `firstFetchReturnsAFreeRowThatChangedAfterDeclare`. `cursorStillLocksUnfetchedRows` is expected to fail.
