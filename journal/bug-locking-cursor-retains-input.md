# A locking cursor with a small result gets `53200`

**Found by.** An independent tester (a model). An unreleased regression of [resuming a locking cursor](bug-locking-cursor-returns-changed-row.md).

**How it shows.** At `--memory 1GiB` with 40,000 rows of 4 kB, a `FOR SHARE` cursor gets `53200` with `LIMIT 10 OFFSET 39000`, or if it selects `length(s)` with `LIMIT 40000`. 0.3.0 succeeds.

**Cause.** `LockedScan` records the input columns of every consumed row for the replay, and only a plan that is not linear has a bound.

**Open.** No fix was attempted. The same bound for linear plans would replace this error with a wrong answer, since a cursor without its recording returns changed rows. A fix must record only the keys, and read the rows again.

**Test.** Expected failure: `PortalTest.lockingCursorStillRetainsValuesThatItDoesNotReturn`.
