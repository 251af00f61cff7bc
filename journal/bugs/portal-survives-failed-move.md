# A portal skipped rows after a failed `MOVE`

**Found by.** An independent tester (a model). No release has it. Reading found the case of a suspended `FETCH`.

**How it showed.** asyncpg's `cursor.forward(4000)` timed out inside a savepoint. After `ROLLBACK TO`, the portal returned about 4,700 of 5,000 rows. PostgreSQL gives `55000`.

**Cause.** Execute closed a portal after an error in its result, but `MOVE` did not. Likewise, a suspended `FETCH` ended without an error after the cursor's next command had failed to read its remaining rows.

**Fix.** `Portal.nextRow` closes the portal after any exception. `CursorFetch` keeps the error of its remaining rows, and raises it again.

**Cost.** None.

**Tests.** `PortalTest.failedMoveClosesThePortal` and `suspendedFetchFailsIfItsRemainingRowsFailed`.
