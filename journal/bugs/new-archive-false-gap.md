# A new archive reported a gap if a replica lagged

Found by an independent tester (a model). In a cluster that had once been recovered, `log archive --start-at-end` exited with 5 at every attempt while
a replica was cut off from the voter.

**Cause.** A part without a batch has term 0, so every member seemed to be in a later history. The replica's shorter log then counted as a recovery
that had discarded the archive's end.

**Fix.** A shorter log is evidence of a recovery only if the part has a batch. An archive without any batch reports no gap: if a recovery does discard
its start, it begins again at the oldest log. The fix costs nothing.

**Test.** `ArchiveWriterTest.startAtEndSucceedsWithALaggingReplicaInARecoveredCluster`.
