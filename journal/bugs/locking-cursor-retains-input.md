# A locking cursor with a small result gets `53200`

**Found by.** An independent tester (a model). An unreleased regression of [resuming a locking cursor](locking-cursor-returns-changed-row.md).

**How it shows.** At `--memory 1GiB` with 40,000 rows of 4 kB, a `FOR SHARE` cursor gets `53200` with `LIMIT 10 OFFSET 39000`, or if it selects `length(s)` with `LIMIT 40000`. 0.3.0 succeeds.

**Cause.** `LockedScan` records the input columns of every consumed row for the replay, and only a plan that is not linear has a bound.

**Fix.** If only limits and plain columns lie above the locks, the scan records the keys and refers to the buffered output rows. A second run returns those, and evaluates the select list only for replacements.
Both queries now give PostgreSQL's rows on real nodes, also after a deletion between fetches.

**Cost.** Such a cursor keeps its buffered rows after it has resumed.

**Open.** The values are still recorded below a condition, a `WITH` query or a computed column of a subquery, which the replay evaluates; for a volatile or stable select list; and after a write that follows the Bind,
whose rollback can restore a row without an output. A bound on the recording would replace this error with a wrong answer.

**Test.** `PortalTest.lockingCursorRetainsNoValuesThatItDoesNotReturn`. Expected failure: `lockingSubqueryUnderAConditionStillRetainsValuesThatItDoesNotReturn`.
