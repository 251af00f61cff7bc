# `ROLLBACK TO` hung after a queued `SKIP LOCKED` had timed out

Found by an independent tester (a model).

**Symptom.** After a `SKIP LOCKED` statement timed out under load, the connection's next `ROLLBACK TO` never returned, even in a
later transaction, and kept its row locks.

**Cause.** The session remembered whichever future a statement had last abandoned, and `ROLLBACK TO` waited for it. The admission
to the statement's queue never completes once its ticket is removed.

**Fix.** The session remembers nothing. `ROLLBACK TO` waits only for the last call of its own storage transaction, which the
failure of the statement has canceled. Other waits, such as those for a sequence or another node's activity, cannot delay it
either.

**Cost.** None.

**Test.** `InterruptedStatementTest.rollbackDoesNotWaitForTheAdmissionOfASkipLockedStatement`.
