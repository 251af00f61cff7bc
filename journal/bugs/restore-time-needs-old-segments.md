# `restore --before-time` failed on damage in a segment that precedes the backup

Found by an independent tester (a model), in the fix of [the restore after a clock step](restore-time-after-clock-step.md).

**Symptom.** The restore exited with 5, although it replays nothing from that segment. Release 0.3.0 restored the same files.

**Cause.** The check of the commit times in the backup read the archive from its start, and failed at the first damage.

**Fix.** The check continues at the next segment. Damage in the log that the restore replays still fails it.

**Cost.** The times of unreadable commits go unchecked, like those of pruned ones.

**Test.** `LogArchiveTest.restoreToATimeSkipsAnUnreadableSegmentBeforeTheBackup`.
