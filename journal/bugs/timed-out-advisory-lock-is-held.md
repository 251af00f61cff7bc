# A `pg_advisory_lock` call that timed out kept the lock

Found by an independent tester (a model).

**Symptom.** A timeout or cancel request arrived during the commit that grants the lock. The client got `57014` and never
unlocked, so a pooled connection blocked all other clients. In PostgreSQL that race lasts microseconds.

**Cause.** The commit cannot be interrupted. The error came afterwards, from the statement's next check or from its first row,
and only a conflict undid the lock calls.

**Fix.** A statement that is interrupted while it runs undoes its lock calls. Once it has finished with a new lock, its buffered
rows are sent without further checks. Undoing later was rejected: the client may already have seen a row.

The tester also read that `DECLARE` and `COPY (SELECT ...)` took a lock without moving to the previous holder's commits. They now
share the path of other statements.

**Cost.** PostgreSQL keeps the session locks that an interrupted statement has taken. Turnstile does so only if the statement has
finished and its implicit commit is interrupted, as a later tester showed.

**Test.** `AdvisoryLockTest.callThatIsCanceledDuringItsGrantHoldsTheLockOnlyIfItSucceeds` and `cursorThatTakesALockMovesTheSnapshot`.
