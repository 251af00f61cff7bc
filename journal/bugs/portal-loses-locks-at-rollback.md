# A `FOR UPDATE` portal returned unlocked rows after `ROLLBACK TO`

**Found by.** An independent tester (a model). The [release of locks at a rollback](savepoint-keeps-row-locks.md) had caused it, and no release
has it.

**How it showed.** An asyncpg cursor was first read inside a savepoint, and read on after its rollback. A second worker claimed the same rows.

**Cause.** A portal locks all its rows at its first Execute. It survived the rollback because it had been bound earlier, but its locks did not.

**Fix.** `ROLLBACK TO` keeps the row locks while such a portal is open.

**Cost.** It then also keeps the other locks that were taken after the savepoint.

**Test.** `PortalTest.portalThatSurvivesARollbackKeepsItsLocks`
