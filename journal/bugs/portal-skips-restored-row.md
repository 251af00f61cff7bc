# A locking portal skipped a row that `ROLLBACK TO` had restored

**Found by.** An independent tester (a model), as a regression of [the fix for bound queries](bound-query-with-effects.md). Reading found the case with a sort.

**How it showed.** Bind `FOR UPDATE`, `SAVEPOINT`, update row 2, fetch row 1, `ROLLBACK TO`: row 2 was missing. A bound `FOR SHARE` returned a changed row, which PostgreSQL skips.
With `ORDER BY` and `LIMIT` over thousands of rows, no other row replaced a skipped one.

**Cause.** The first Execute buffers all rows, so it decided which to skip before they were due. `FOR SHARE` had no such filter, and a sort kept only as many rows as the `LIMIT`.

**Fix.** The first run records the skipped rows between the locked ones. If one is restored before it is due, the [query is resumed](locking-cursor-returns-changed-row.md), and locks it.
A `SKIP LOCKED` portal without a `LIMIT` keeps a changed candidate until it is due. `FOR SHARE` has the same `ChangedRowFilter`, which also lifts the bound of a sort.

**Still open.** A query with `setval`, `set_config` or advisory locks is not resumed. In an attempt, it took its advisory locks twice.

**Cost.** One round trip for each restored row. `FOR SHARE` reads the keys of its rows.

**Test.** `PortalTest.boundLockingQueryReturnsARowWhoseChangeWasRolledBack`, `boundLockingQueryWithALimitReturnsARowWhoseChangeWasRolledBack`, `boundLockingQuerySortsEnoughRowsToReplaceChangedOnes` and `boundLockingQuerySkipsRowsThatItsTransactionChangedLater`;
`boundLockingQueryStillSkipsARowWhoseChangeWasRolledBack` is an expected failure.
