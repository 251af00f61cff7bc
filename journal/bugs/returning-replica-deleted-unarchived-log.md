# A returning replica deleted the last copy of an archive's unread log

Found by an independent tester (a model), as a regression of [the fix for a damaged backlog](damaged-backlog-stalls-replica.md).

**How it showed.** An archiver was stopped, and a replica returned while the only voter's log had two faults. After 10 s the replica reset its log, which alone had an unarchived entry intact. The archive then had a gap.

**Cause.** The voter offered its damaged backlog as purged unless an archive needed log from before its own. It assumed that its own log was readable from the archive's position on.

**Fix.** Damage counts as purged only once no archive needs the log before its end.

**Cost.** If no node has an entry that an archive needs, the replica waits until `log release`. The voter's warning names that command.

**Test.** `SegmentedChangeLogTest.damageCountsAsPurgedOnlyOnceNoArchiveNeedsTheLogBeforeItsEnd`.
