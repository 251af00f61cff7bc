# `log dump` ignored a missing first segment

**Found by** an independent tester (a model). Without the first of three segments, the dump printed 306 of 574 records and no warning, and exited with 0.

**Cause.** It began at the first existing file, and read neither the manifest's start nor the prune marker.

**Fix.** After the records, `LogArchive.checkFirstSegment` compares them with the requested range. The command exits with 5 if a segment after the marker is missing.

**Open.** Without a marker it warns and exits with 0. `log prune` of 0.3.0 wrote none and left the same files, so an error would also reject intact archives.
A segment that the manifest no longer lists is not detected, and `--data-dir` is not checked, because a running node purges without markers.

**Cost.** A warning for an archive that only an earlier release has pruned, until the next `log prune`.

**Test.** `ArchiveTest.dumpReportsAMissingFirstSegment`, with an expected failure for the exit code without a marker.
