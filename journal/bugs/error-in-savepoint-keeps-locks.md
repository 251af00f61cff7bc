# An error inside a savepoint kept its row locks

**Found by.** An independent tester (a model), as a lead.

**How it showed.** Between the error and `ROLLBACK TO`, `NOWAIT` failed on the rows that were locked after the savepoint, and `SKIP LOCKED` omitted them. PostgreSQL releases them at the error.

**Cause.** A failed block released its locks only if it had no savepoint.

**Fix.** The error releases the row locks that followed the last savepoint, and its message follows the release. After a cancel request or `statement_timeout`, the release can follow the message.

**Second fix.** Three more cases kept their locks:

- The error did not restore the transaction-level advisory locks. It now does.
- After a write, not even `ROLLBACK TO` released them, because an unlocked lock may guard uncommitted writes. A rolled-back lock guards only rolled-back writes, so `SessionLocks` now keeps only the unlocked ones.
- A portal that was bound inside the savepoint kept the row locks, although it can return no further row.

**Cost.** One round trip before such an error, and one commit if it releases advisory locks.

**Open.** A portal that was bound before the savepoint and has locked rows since [still keeps all the savepoint's row locks](portal-loses-locks-at-rollback.md). It survives the rollback, and would have to lock its remaining rows again.

**Test.** `PortalTest.errorInASavepointReleasesLocksUnlessAPortalNeedsThem`, `errorInASavepointReleasesTheLocksOfAPortalThatWasBoundInIt`, `LockingTest.failedStatementReleasesTheLocksAfterItsSavepoint`,
`AdvisoryLockTest.errorInASavepointReleasesTheLaterLocks` and `onlyAWriteDelaysTheRelease`. Expected failure: `PortalTest.errorInASavepointReleasesOtherLocksBesideASurvivingPortal`.
