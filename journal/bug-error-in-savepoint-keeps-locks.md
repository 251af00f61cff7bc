# An error inside a savepoint kept its row locks

**Found by.** An independent tester (a model), as a lead.

**How it showed.** Between the error and `ROLLBACK TO`, `NOWAIT` failed on the rows that were locked after the savepoint, and `SKIP LOCKED` omitted them. PostgreSQL releases them at the error.

**Cause.** A failed block released its locks only if it had no savepoint.

**Fix.** The error releases the row locks that followed the last savepoint, and its message follows the release. After a cancel request or `statement_timeout`, the release can follow the message.

**Cost.** One round trip before such an error. An open portal that has locked rows since the savepoint [still keeps all those locks](bug-portal-loses-locks-at-rollback.md), and advisory locks stay until `ROLLBACK TO`.

**Test.** `PortalTest.errorInASavepointReleasesLocksUnlessAPortalNeedsThem` and `LockingTest.failedStatementReleasesTheLocksAfterItsSavepoint`.
