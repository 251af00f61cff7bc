# A transaction read commits after the LSN that it had been given

**Found by** an independent tester (a model).

**How it showed.** An exporter called `pg_current_wal_lsn()`, took an advisory lock and copied a table. An order was in the copy, and again
in the stream from that LSN. A query of a table that was created meanwhile had the same effect.

**Cause.** A snapshot may move while the transaction's reads are unchanged, and the LSN counted as no read.

**Fix.** After that call, neither an advisory lock nor a newer catalog moves the snapshot of a transaction without writes or row locks, as
in PostgreSQL at `REPEATABLE READ`. A later write is validated as always. Failing each move with `40001` would have failed every such
transaction in a busy cluster.

**Test.** `PublisherTest.readerKeepsTheSnapshotWhoseLsnItHasGot`.
