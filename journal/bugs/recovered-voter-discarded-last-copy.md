# After `recover`, starting the former voter deleted the last copy of an archive's unread log

**Found by** an independent tester (a model).

**How it showed.** The archive ended at position 14, the survivor's log began after 16, and the recovery kept 22. `node remove` refused the former voter, and advised starting it. It started, replaced its log, and the archiver exited with 5: "the archive has a gap".

**Cause.** The node had commits that the recovery had discarded, so it had to replace its log, and that replacement ignored the slots. The archiver also read nothing from a log that lacked the newest recovery.

**Fix.** The node builds its successor, but installs it only when no archive needs a kept batch that no voter has. Only voters count, because two returning nodes could otherwise each rely on the other. The archiver reads from such a node through the start of the oldest current log, if the node's log contains that cursor. Hashes are chained, so this archives no discarded batch.

**Cost.** Such a node does not serve until the archiver has run, or until `log release`. It also waits if its log cannot close the gap, or if only a replica has the same batches. A node of 0.4.0 still replaces its log, and an archiver of 0.4.0 does not read it.

**Tests.** `RecoveredArchiveTest`, `ArchiveWriterTest.readsOnlyKeptBatchesFromAMemberWhoseLogEndIsDiscarded`.
