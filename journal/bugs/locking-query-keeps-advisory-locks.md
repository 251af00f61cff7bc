# A locking query delayed the release of advisory locks

Found by an independent tester (a model), also in 0.3.0. After `SAVEPOINT`, `pg_advisory_xact_lock(1)` and `SELECT ... FOR UPDATE`, `ROLLBACK TO` kept the advisory lock until the transaction ended.
So did `pg_advisory_unlock`, and `nextval` had the same effect as `FOR UPDATE`.

**Cause.** A transaction that has written keeps its advisory locks, and every statement that is not read-only counted as a write.

**Fix.** Only a modification, a schema change, `COPY FROM` and `setval` count for this rule. The fence at commit still covers locking queries. **Cost.** None.

**Test.** `AdvisoryLockTest.onlyAWriteDelaysTheRelease`.
