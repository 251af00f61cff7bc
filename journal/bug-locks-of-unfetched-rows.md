# `FOR UPDATE` locked rows that nobody fetched

Found by an independent tester (a model). A buyer took one seat with `FOR UPDATE SKIP LOCKED`, bounded by a `LIMIT` outside a
`WITH` query, by `FETCH 1` or by the row limit of a portal. All 1,000 seats were locked, and the next buyer got none.

**Cause.** `LockRows` locks all rows up to the `LIMIT` of its own query before it returns one, because each request for locks is a
round trip.

**Fix, in part.** `LockBound` passes down the bound of an enclosing `LIMIT` or `EXISTS`, if only projections lie between. Through
a `WITH` query it does so only if that has one scan and the bound is constant, because its rows are cached.

**Open.** A cursor, a row limit of a portal, and an enclosing query with a condition or a join still lock every row. If a row has
changed since the snapshot, the statement is repeated, which is impossible once the client has some of its rows. Locking on fetch
would turn that into `40001`, so it was not built. A `LIMIT` in the locking query avoids the problem.

**Cost.** None.

**Tests.** `RowLockingTest.locksOnlyTheRowsThatAnEnclosingQueryReads`; `leavesUnfetchedRowsUnlocked` is expected to fail.
