# `log dump` ignored a missing first segment

**Found by** an independent tester (a model). Without the first of three segments, the dump printed 306 of 574 records and no warning, and exited with 0.

**Cause.** It began at the first existing file. Nothing stated where the archive should begin.

**First attempt.** Compare with the first part's manifest and prune marker, and only warn without a marker, because `log prune` of 0.3.0 wrote none.
That still exited with 0 for every archive that had never been pruned. It also missed the loss once the archiver had rewritten the manifest, and the loss of a whole first part.

**Fix.** The archiver stores the first position in `ARCHIVE/archive-start`, at its first batch, and before it rewrites the manifest of an earlier release. The file never
moves forward: pruning keeps its empty marker files, which need no block on a full disk. The dump exits with 5 if its range has a position after both and before the first segment.

**Cost.** An archive that 0.3.0 has pruned since its archiver last started cannot be told from one that has lost segments. Its dump prints all records and exits with 5
until the next `log prune`; the message says so. A false error with a harmless remedy is better than a false success.

**Not covered.** A node deletes a segment before its manifest drops it, and any purge is legitimate, so with `--data-dir` the log begins at the oldest file by definition.

**Test.** `ArchiveTest.dumpReportsAMissingFirstSegment`, `ArchiveWriterTest.dumpFailsWithoutTheFirstPartUntilItIsPruned`.
