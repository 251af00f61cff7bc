# A node acknowledged commits into a deleted log segment

Found by an independent tester (a model). The last segment of a running only voter was deleted, and the node acknowledged 100 more commits.
After `kill -9`, those that no shard had flushed were lost, and the node never served again. With three voters, the deletion has to reach a majority.

**Cause.** Writes and syncs succeed on an unlinked file. Only [the archiver](archiver-wrote-to-lost-segment.md) checked the path.

**Fix.** Each sync, and so each acknowledgement and the maintenance every 500 ms, looks the path up. If it is absent or names another file, the node copies the open file back first.

**Failed attempt.** The first fix checked only that the path exists. Another tester moved the segment away and back, which unlinked the restored copy, and 50 commits were lost.

**Rejected.** Stopping, as the archiver does, would close the descriptor that holds the last copy.

**Cost.** Two lookups for each sync.

**Limit.** A closed segment that is deleted, and bytes that are truncated or overwritten, are gone from this disk. Only a peer can repair them.

**Tests.** `ConsensusLogTest.keepsSyncedBatchesAfterTheOpenSegmentIsDeleted` and `...IsMovedAwayAndBack`.
