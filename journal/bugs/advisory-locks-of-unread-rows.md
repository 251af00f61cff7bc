# A `WITH` query took advisory locks for rows that nobody read

Found by an independent tester (a model). `WITH c AS (SELECT id FROM job WHERE pg_try_advisory_lock(id)) SELECT id FROM c LIMIT 1` locked every job
until the session ended. So did the recursive form of that query, and one whose recursive term has a `FOR UPDATE` subquery locked every row.

**Cause.** A `WITH` query was computed row by row only if its select list was volatile.

**Fix.** That now applies if any part of it is volatile or locks rows, or if its `FROM` reads such a query. `LockBound` also passes `UNION ALL` and recursion.

**Second fix, undone.** A correlated volatile `WITH` query was also computed row by row, which corrected 96 of 189 queries. An independent tester (a model) then showed that a cursor
returned a row that its transaction had deleted, and that partly read sorts kept their memory and caused `53200`.

**Still open.** A correlated `WITH` query computes all its rows. A cursor or portal computes all rows of a statement with effects on the session before it returns the first.

**Failed attempt.** `DataStatement` computed such rows at each fetch if the statement had no other effect. Two tests failed: `PortalTest.boundQueryWithEffectsSeesNoLaterWrite`
and `portalThatWasBoundBeforeASavepointKeepsItsAdvisoryLocks`. On a real node, a transaction that got its lock in a `FETCH` then read a stale row and got `40001`, because only the statement's
execution advances the snapshot after a grant. The change was undone. A fix must repeat that step, and the undoing of locks after a conflict or timeout, at every fetch.

**Cost.** None is known.

**Test.** `ExcludedRowEffectsTest.takesTheAdvisoryLocksThatPostgresTakes`, and `someQueriesStillTakeAdvisoryLocksForUnreadRows` for the open forms.
