# A `pg_advisory_lock` call that failed with `40001` kept the lock

Found by an independent tester (a model). The client repeated its transaction, locked again and unlocked once, so the lock stayed held until the
connection closed.

**Cause.** After a grant the transaction moves to a current snapshot, which fails if the previous holder changed what it has read. The session's count
had already risen, and a rollback keeps session locks.

**Fix.** A statement that fails there, or with any conflict, undoes its lock calls. A later call that finds the lock still stored counts as a grant,
and so moves the snapshot too.

**Cost.** None.

**Test.** `AdvisoryLockTest.callThatFailsWithAConflictHoldsNoLock`.
