# A copy that paused for space filled the disk with its log

An independent tester (a model) found it on real processes.

**Symptom.** A copy paused with `DISK_SPACE` under writes. After the operator had freed enough space it still waited, also after a restart.

**Cause.** Each shard in flight pins the log from its snapshot on, and nothing replaced those snapshots. The check of the space also ignored
log that would be purged as the disk fills.

**Fix.** Purgeable log counts as free. If the copy would fit without the pinned log, each shard that pins a closed segment takes a snapshot
at the end of the log.

**Cost.** Those shards lose their incomplete files, and the files that the source has compacted since. Each counts in `copyRestartCount`.

**Test.** `CopyFaultSimulationTest.copyThatPausesForSpaceGivesUpTheLogThatHasTakenIt`.
