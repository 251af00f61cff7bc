# A running archiver wrote to a deleted, truncated or replaced segment

Found by an independent tester (a model).

**Symptom.** The archiver appended to the unlinked file, or beyond a hole, and reported those positions. The lag stayed 0 and the nodes purged the log,
so not even a later backup could be continued.

**Cause.** It checked its files only at its start, and then trusted the open descriptor.

**Fix.** `SegmentVerifier` compares the identity and size of the file at the path with what was written: around each write, at a rollover, and before
each report. The size misses a truncation between the check and the write, so it also reads the previous entry's hash again. After damage nothing more
is written or reported, and the archiver exits with 5. The sync mark stays, so a restart continues an intact copy.

**Cost.** A few `stat` calls and two 8-byte reads for each write. [A later fix](archiver-missed-damage.md) covers closed segments and overwritten bytes.

**Test.** `ArchiveWriterTest.reportsNoFurtherPositionAfterItsSegmentIsDeleted`, the two tests after it, and `SegmentVerifierTest`.
