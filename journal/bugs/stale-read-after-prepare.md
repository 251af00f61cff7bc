# A query after asyncpg's `prepare()` read an old snapshot

**Found by.** An independent tester (a model).

**How it showed.** A connection prepared a statement and stayed idle. Another sold a seat. The first one's next query, of any kind, showed the seat as
available.

**Cause.** Parse begins an implicit transaction and takes a strict snapshot to describe the statement. asyncpg ends `prepare()` with Flush, not Sync,
so the snapshot stayed for the next Execute.

**Fix.** A snapshot that has only described statements is released whenever the connection has to receive more input. Input that was received before
the snapshot was taken cannot follow a later commit, so Parse, Bind and Execute in one packet still share it. An unvalidated snapshot stays, because
its validation comes later.

**Rejected or failed.** Releasing it only at Flush leaves the same stale read for a client that sends Parse, waits, and then sends Bind. Ending the
whole transaction there would close portals that are already bound.

**Cost.** A second read index if Parse and Execute of a query arrive in different reads.

**Test.** `DescriptionSnapshotTest`
