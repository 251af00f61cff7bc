# psycopg's `executemany(returning=True)` got `40001`

**Found by.** An independent tester (a model) saw it once. It repeated within seconds with 16 clients on three nodes, half of which updated the same two rows.

**How it showed.** The batch got `40001` in autocommit mode, where other batches are retried. psycopg 3.1 could then not leave its pipeline mode.

**Cause.** The driver sends Flush and reads the results before it sends Sync, so the node cannot repeat the transaction. Only a block locked the rows
that it changed, so any other writer between that Flush and the commit failed the batch.

**Fix.** A write that is not the last statement of its implicit transaction locks its rows as in a block. While the commit can still precede all output, those
locks are postponed, so an ordinary batch makes no further round trip.

**Cost.** An implicit transaction on a strict snapshot, such as one that begins with a query, makes a round trip for each such write, at most 32. As in a block,
a row that it has only read can still fail it after a Flush.

**Test.** `RetryTest.writeWhoseResultIsFlushedBeforeItsCommitLocksItsRows`
