# A block that only read got `40001` after its connection had lost a conflict

Found by an independent tester (a model).

**Symptom.** A pooled connection lost one read-modify-write transaction. Its next block ran two plain queries beside a writer, and
the second got `40001`, or rarely `40P01`.

**Cause.** The query locked a hot row, unasked. A reader keeps its snapshot if that lock would fail it, but a client with an
earlier loss was assumed to be retrying its write.

**Fix.** Any transaction without writes or requested locks keeps its snapshot, and ignores a deadlock. The earlier loss only
decides how long an idle client keeps the locks.

**Cost.** A retry that does go on to write learns of such a conflict at its write instead of its read.

**Test.** `LockingTest.readerKeepsItsSnapshotAlthoughItsClientHasLostBefore`.
