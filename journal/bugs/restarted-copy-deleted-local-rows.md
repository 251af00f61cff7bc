# A restarted copy deleted rows that clients had written

**Found by** an independent tester (a model).

**How it showed.** A client inserted into a table without a key during its copy. After a reset of the copy's connection the acknowledged row
was gone.

**Cause.** Such a copy cannot resume, and truncated a table that clients could write.

**Fix.** The transaction that finds the table empty also marks it in the catalog, and clients get `25006` until the copy ends. The mark
needs cluster version 2. Without it, the restart truncates only a read-only table, or one with exactly the copied row count, and otherwise
stops with an error.

**Not covered.** In a copy that began before `finalize`, local writes that leave the row count unchanged are still lost at a restart.

**Test.** `SubscriptionCopyTest.clientsWriteOnlyAfterTheCopyHasEnded`, `SubscriptionUpgradeTest`.
