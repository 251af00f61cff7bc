# A locking portal skipped a row that `ROLLBACK TO` had restored

**Found by.** An independent tester (a model), as a regression of [the fix for bound queries](bug-bound-query-with-effects.md). Reading found the case with a sort.

**How it showed.** Bind `FOR UPDATE`, `SAVEPOINT`, update row 2, fetch row 1, `ROLLBACK TO`: row 2 was missing. A bound `FOR SHARE` returned a changed row, which PostgreSQL skips.
With `ORDER BY` and `LIMIT` over thousands of rows, no other row replaced a skipped one.

**Cause.** The first Execute buffers all rows, so it decided which to skip before they were due. `FOR SHARE` had no such filter, and a sort kept only as many rows as the `LIMIT`.

**Fix.** If the first run skips a row and the portal has a row limit, that run only takes the locks; the rows are computed again as they are fetched. A `SKIP LOCKED` portal keeps a changed
candidate until it is due. `FOR SHARE` has the same `ChangedRowFilter`, which also lifts the bound of a sort.

**Still open.** A query with side effects cannot run twice, and a second run of `SKIP LOCKED` with a `LIMIT` would choose other rows. Both need the plan to lock each row when it is fetched.

**Cost.** Such a query runs twice. `FOR SHARE` reads the keys of its rows.

**Test.** `PortalTest.boundLockingQueryReturnsARowWhoseChangeWasRolledBack`, `boundLockingQuerySortsEnoughRowsToReplaceChangedOnes` and `boundLockingQuerySkipsRowsThatItsTransactionChangedLater`;
`boundLockingQueryStillSkipsARowWhoseChangeWasRolledBack` is an expected failure.
