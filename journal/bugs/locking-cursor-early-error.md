# A locking cursor raised the error of a later row

Found by following a lead of an independent tester (a model). `DECLARE c CURSOR FOR SELECT 10 / (2 - id) FROM items ORDER BY id FOR UPDATE` gave `22012`, as did a portal's first
fetch. PostgreSQL returns the first row.

**Cause.** A locking query computes all its rows when it starts, which also [locks rows that nobody fetches](locks-of-unfetched-rows.md).

**Fix, in part.** If row locks are the query's only effect, `PlanResult` keeps a data error and raises it after the buffered rows.

**Open.** `LockRows` reads its candidates before it returns one, so an error in `WHERE` still comes first. So does any error of a query with other side effects, of a bound portal
that skipped a changed row, or of a transaction that locks its reads after repeated conflicts.

**Cost.** None.

**Tests.** `PortalTest.lockingCursorRaisesAnOutputErrorWhenItsRowIsFetched`. `lockingCursorStillRaisesTheConditionErrorOfALaterRow` is expected to fail.
