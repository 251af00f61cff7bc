# The archiver of a bucket succeeded beside a lost segment

**Found by** an independent tester (a model).

**How it showed.** After the deletion of one object, `log archive --once` exited with 0, the node purged that log, and `restore` failed.

**Cause.** The archiver read only the last segment.

**Fix.** It [compares the listing with the manifest](../archive-manifest.md) at its start, periodically, and before `--once` ends.

**Test.** `ArchiveWriterTest.noLostFileOrDirectoryGoesUnnoticed`, `BucketPartTest.findsEachLostSegmentAfterAPrune`.
