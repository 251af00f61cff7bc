# A restart made a node purge log that an archive had not read

Found by an independent tester (a model). After two runs of `log archive --once` and a clean restart, the third run reported a gap. It also made a
test of `BackupTest` fail now and then.

**Cause.** A node stored an archive's position only on a report, and at most every 10 s, but purged up to the reported position. After a restart the
stored position preceded its log. It took that for a gap, and kept nothing.

**Fix.** `ArchiveRegistry` stores changes on a timer, and its pin never passes the stored position. Writing at shutdown would have missed kills. A
position that 0.3.0 stored may be stale, so it keeps the whole log until that archive reports. So does a damaged file, which used to end both the
retention and the alert.

**Cost.** One small synced write each second while an archive advances. `archive-positions` has version 2.

**Test.** `ArchiveRegistryTest.keepsUnreadLogAfterARestart`, `purgesOnlyThroughTheStoredPosition`, `keepsLogForAStalePositionOfVersion1` and
`keepsLogIfTheFileIsDamaged`.
