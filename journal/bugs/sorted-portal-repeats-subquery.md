# A sorted portal returned NULL for a locking subquery

**Found by.** An independent tester (a model). An unreleased regression of [resuming a locking cursor](locking-cursor-returns-changed-row.md).

**How it showed.** A portal had `ORDER BY`, and a `FOR UPDATE` subquery in its select list. After one fetch and an update of the subquery's row, the other rows had NULL.

**Cause.** The subquery was checked again at each fetch. PostgreSQL does that under `DECLARE`, but evaluates a portal's select list below the sort.

**Fix.** `LockedRowTracker` does not track the select list of a portal whose plan ends in a sort without a `LIMIT`.

**Cost.** As in PostgreSQL, the result depends on whether an index provides the order.

**Test.** `PortalTest.sortedPortalEvaluatesItsLockingSubqueryBeforeTheFirstRow`
