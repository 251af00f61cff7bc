# An index build was online only if Sync followed within 1 ms

**Found by.** An independent tester (a model).

**How it showed.** With Sync 200 ms after Execute, or Flush between them, `CREATE INDEX CONCURRENTLY` got `25001`, and a plain `CREATE INDEX` blocked
all inserts.

**Cause.** A change is online only as the last statement of an implicit transaction. The node learned that by waiting 1 ms for the next message.

**Fix.** For a statement that can run online and is its transaction's first, the node waits for the next message, and looks past Flush messages that
it has received. `CONCURRENTLY` followed by Flush counts as last, since PostgreSQL commits it at once.

**Cost.** None. A plain `CREATE INDEX` whose client waits for the result between Flush and Sync stays in its transaction, because that client can
still send statements that must be atomic with it.

**Test.** `QueryProtocolTest.concurrentIndexBuildAcceptsALateSyncOrAFlush`, and `indexBuildThatAnotherStatementFollowsStaysAtomic`
