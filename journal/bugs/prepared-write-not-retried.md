# An autocommit statement of asyncpg was not retried

**Found by.** An independent tester (a model).

**How it showed.** The first use of each statement on a connection got `40001` after a conflict, although the node promises to repeat it.

**Cause.** Flush after Parse and Describe sent output, which ended the recording of the implicit transaction that Parse had begun.

**Fix.** Flush ends an implicit transaction that has executed nothing and has no portal. The next message begins a new one, which is recorded. `now()`
is then the time of that message too.

**Cost.** None.

**Test.** `DescriptionSnapshotTest.preparedWriteIsRetried`; `flushAfterAStatementKeepsItsTransaction` guards atomicity.
