# A retry from a savepoint got `40P01` without end

**Found by.** An independent tester (a model), as a regression of [an unreleased fix](deadlock-in-savepoint-loses-locks.md).

**How it showed.** One block read a hot row with a plain `SELECT`, and then waited for a second block's row. The second block locked the hot row inside a savepoint, and got `40P01` on each of 250 attempts.
PostgreSQL has no deadlock there, and 0.3.0 had one.

**Cause.** A victim kept its earlier locks unless it held a lock that it had not requested. Such a lock can also belong to another transaction in the cycle.

**Fix.** A transaction keeps its locks at only one deadlock. The next releases all, so the other transactions continue.

**Rejected.** Reporting unrequested locks to the sequencer. Other cycles that PostgreSQL does not have would still repeat, such as those through `FOR SHARE`, which locks exclusively.

**Cost.** That retry gets `40P01` twice. A block with two deadlocks can get `40001` after `ROLLBACK TO`, as in 0.3.0, so `ContentionTest.blockCommitsAfterADeadlockInASavepoint` now has one.

**Test.** `LockingTest.retryFromASavepointDoesNotDeadlockWithoutEnd`. Expected failure: `secondDeadlockKeepsTheLocksBeforeASavepoint`.
