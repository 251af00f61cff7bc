# A portal lost its advisory locks in a later savepoint

**Found by.** An independent tester (a model). It followed the [release of a failed savepoint's locks](error-in-savepoint-keeps-locks.md).

**How it showed.** A portal over `pg_advisory_xact_lock` was bound before a savepoint and first executed after it. An error or `ROLLBACK TO` released its locks, although the portal survived. PostgreSQL keeps them.

**Cause.** A lock belonged to the savepoint of the Execute message, instead of that of the Bind.

**Fix.** `SessionLocks.runForPortal` records the Bind's savepoint number with the locks of a portal that starts successfully. A rollback to a later savepoint keeps exactly those.

**Cost.** A rollback to a savepoint traverses the transaction's advisory locks.

**Tests.** `PortalTest.portalThatWasBoundBeforeASavepointKeepsItsAdvisoryLocks` and `failedPortalThatWasBoundBeforeASavepointReleasesItsAdvisoryLocks`.
