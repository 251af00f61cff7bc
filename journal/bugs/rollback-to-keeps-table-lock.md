# `ROLLBACK TO` kept the table lock of a schema change that it had undone

**Found by** an independent tester (a model), in a comparison with PostgreSQL.

**How it showed.** After `SAVEPOINT a; ALTER TABLE seats ADD CHECK (...); ROLLBACK TO a` in a block that had written, each writer of `seats` waited
until the block ended. PostgreSQL releases the lock, and does so already at an error inside the savepoint.

**Cause.** A savepoint recorded only the number of row locks, and no message released a table lock.

**Fix.** A savepoint also records the number of table lock requests. A rollback, or an error, names the relations that followed it in
`Operation.Unlock`. The sequencer ends the declarations that lock them. The locks that protect a retry stay. A sequencer of 0.4.0 ignores the
field, and keeps the lock as before.

**Cost.** The change's scan stays validated, like every read that a rollback has undone. If a writer then changes a scanned row, a block that
writes gets `40001`, where it used to commit, and where PostgreSQL aborts only on a cycle. Its retry on the same connection protects the scan.
Discarding the scan was rejected: the client has learned whether the rows satisfy the constraint, so that would admit a write skew.

**Test.** `SavepointTableLockTest`.
