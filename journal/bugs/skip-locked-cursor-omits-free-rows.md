# A `SKIP LOCKED` cursor omitted free rows

**Found by.** An independent tester (a model), as a regression of [locking at each fetch](locks-of-unfetched-rows.md), which no release has. Reading found the case of a later fetch.

**How it showed.** `DECLARE ... FOR UPDATE SKIP LOCKED`, then any write or `ROLLBACK TO`; another session changed the price of all 100 free seats. `FETCH 2` returned no row, and the transaction committed.

**Cause.** A fetch skips a changed candidate. Only the first fetch ran the query again, and not after a write, which that run would have seen. Candidates are read untracked, so the commit had no conflict.

**Fix.** `LockOnFetchResult` keeps a `WriteBoundary` and repeats the query within it. `Transaction.hasWritten` identifies the transaction's own changes, which cause no repetition.
After the first row, a repetition could break the order. So a fetch that runs out of candidates repeats the query only to check the skipped rows, and fails with `40001`, as PostgreSQL does, if one still matches.

**Cost.** That `40001`, and one more run at the end of a cursor that has skipped a changed row. If the boundary must be released to stage writes, the first fetch behaves like a later one.

**Tests.** `PortalTest.firstFetchAfterAWriteReturnsAFreeRowThatChanged`, `repeatedSkipLockedQuerySkipsRowsThatItsTransactionChanged` and `skipLockedCursorFailsInsteadOfEndingWithoutAFreeRow`.
