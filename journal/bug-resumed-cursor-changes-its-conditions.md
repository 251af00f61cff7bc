# A resumed locking cursor evaluated its conditions differently

**Found by.** An independent tester (a model). An unreleased regression of [resuming a locking cursor](bug-locking-cursor-returns-changed-row.md).

**How it showed.** A transaction fetched a row and deleted a later one. If it had also updated the row of a locking subquery in the condition, the cursor returned rows for another result of that subquery, too few rows, or `40001`.
If it had changed the time zone, the cursor repeated or omitted rows.

**Cause.** The second run executed the subquery again, which skipped the updated row. It also counted off the fetched rows under the current settings.

**Fix.** A nested locking operator that has contributed to a fetched row skips the same keys in both runs. A linear plan also keeps the results of its uncorrelated subqueries. Expressions of the second run read the settings of the first.

**Cost.** A locking cursor retains its settings, and about 150 bytes for each key that a nested operator skips. A correlated nested operator now returns the old row in the second run too, as it does in the buffered rows.

**Open.** Like the buffered rows, the second run ignores a later `SET`, which PostgreSQL applies to the remaining rows. No fix was attempted.

**Tests.** `PortalTest.resumedCursorKeepsTheResultOfItsSubquery` and `resumedCursorRepeatsNoRowAfterASettingChanges`. Expected failure: `lockingCursorStillIgnoresALaterSetting`.
