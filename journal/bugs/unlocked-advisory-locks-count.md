# Unlocked advisory locks counted toward the limit

**Found by.** A lead of an independent tester (a model).

**How it showed.** A session got `54000` for its 1,001st key although it had unlocked the others, in one statement, one query string or a block that had written. PostgreSQL succeeds.

**Cause.** The node keeps such locks stored, for a retry or to guard uncommitted writes, and the limit counted the stored locks.

**Fix.** The limit of 1,000 counts only the locks in use. Releasing the others early was rejected: a repeated statement restores the session's list of locks, which would then name one that it has lost.

**Cost.** 192 bytes of query memory for each stored lock beyond 1,000.

**Open.** At most 20,000 are stored, because one transaction releases them.

**Tests.** `AdvisoryLockTest.unlockedLocksDoNotCountTowardTheLimit` and `heldLocksCountTowardTheLimit`. Expected failure: `unlockedLocksOfOneStatementStillHaveALimit`.
