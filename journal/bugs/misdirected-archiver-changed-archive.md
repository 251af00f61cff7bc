# An archiver with the wrong endpoints changed the archive

**Found by** an independent tester (a model).

**How it showed.** It exited with 5, but had taken a bucket's lock, which ended the right archiver. It also marked the archive with the other cluster's version, so that 0.4.0 refused it.

**Cause.** The cluster IDs were compared last.

**Fix.** They are compared before the first write.

**Test.** `ArchiveWriterTest.anArchiverOfAnotherClusterChangesNothing`.
