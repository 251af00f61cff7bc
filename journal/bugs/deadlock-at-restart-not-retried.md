# A deadlock at the start of a retry reached the client

Found by reading, and reproduced on a real node, also with 0.3.0.

**How it showed.** One query string inserted 20 MB into table `a`, and read table `b` and a hot row. After three conflicts at commit, its retry locked `a` and waited for a migration's lock on `b`.
The migration then altered `a`. The load got `40P01`, although no output had been sent.

**Cause.** After a conflict at commit, `Session.restartTransaction` begins the next attempt and requests its table locks. `RetryingExecutor` called it in the `catch` clause, where no failure is retried.

**Fix.** The restart is part of the attempt. In the same run, the load commits after the migration.

**Cost.** None.

**Test.** `RetryTest.deadlockWhileARetryLocksItsTablesIsRetried`.
