# A retry moved the snapshot past the LSN that it had been given

**Found by** an independent tester (a model), who tried to break the [first fix](snapshot-moves-past-reported-lsn.md).

**How it showed.** An exporter read `pg_current_wal_lsn()`, copied a table and stored its checkpoint in one transaction. After a `40001`, its
retry's copy had a commit that the stream from its LSN also delivered.

**Cause.** The retry was recognized at the copy's `SELECT`, took implicit locks, and refreshed its snapshot.

**Fix.** A transaction that retains its snapshot takes no implicit locks.

**Cost.** Such a transaction that also writes can fail repeatedly while its table changes. Taking the locks before the LSN is read would avoid
that, but the retry is not yet recognizable at that statement.

**Test.** `PublisherTest.retryKeepsTheSnapshotWhoseLsnItHasGot`.
