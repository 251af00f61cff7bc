# A resumed locking cursor evaluated its conditions differently

**Found by.** An independent tester (a model). An unreleased regression of [resuming a locking cursor](locking-cursor-returns-changed-row.md).

**How it showed.** A transaction fetched a row and deleted a later one. If it had also updated the row of a locking subquery in the condition, the cursor returned rows for another result of that subquery, too few rows, or `40001`.
If it had changed the time zone, the cursor repeated or omitted rows.

**Cause.** The second run executed the subquery again, which skipped the updated row. It also counted off the fetched rows under the current settings.

**Fix.** A nested locking operator that has contributed to a fetched row skips the same keys in both runs. A linear plan also keeps the results of its uncorrelated subqueries. Expressions of the second run read the settings of the first.

**Cost.** A locking cursor retains its settings, and about 150 bytes for each key that a nested operator skips. A correlated nested operator now returns the old row in the second run too, as it does in the buffered rows.

**Second fix.** The buffered rows and the second run ignored a later `SET`, which PostgreSQL applies to the remaining rows. `SessionDependentOutputs` now keeps the inputs of each stable item of the select list,
and a fetch evaluates those again if the settings differ. Above a sort it uses the settings of the first fetch. The inputs take up to 4 MiB of query memory for each cursor.
On real nodes, 1,011 random sequences of fetches, settings and deletions all gave PostgreSQL's rows; 662 did before. Of 189 more whose select list fails for one row, 64 still differ; 98 did before.

**Open.** Conditions, sort keys, subqueries, volatile items and errors keep the earlier value, because the rows are chosen and locked at the start. [Locking them at each fetch](locks-of-unfetched-rows.md) gave plain cursors `40001`,
and a second run under the new settings caused the bug above. So do rows beyond the 4 MiB or under memory pressure, since an unbounded recording [gives `53200`](locking-cursor-retains-input.md),
and queries with `setval`, `set_config` or an advisory lock function.

**Tests.** `PortalTest.resumedCursorKeepsTheResultOfItsSubquery` and `resumedCursorRepeatsNoRowAfterASettingChanges`. Also `selectListOfALockingCursorReadsALaterSetting` and
`laterSettingAppliesAfterASkippedRowUnlessTheRowsAreSorted`. Expected failure: `conditionsAndSubqueriesOfALockingCursorStillIgnoreALaterSetting`.
