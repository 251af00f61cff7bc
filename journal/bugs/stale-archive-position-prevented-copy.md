# A stale archive position made a replica replay a damaged backlog

Found by an independent tester (a model), as a regression of [an earlier fix](rejoin-copy-deleted-unread-log.md). With a current archiver, a replica
missed 340 MB, of which one bit changed on the only voter. It stayed in `CATCHING_UP` with `refusal=DAMAGED`. Without the archiver it copied and served.

**Cause.** `ArchiveRegistry.hasUnarchivedLog` used the position stored before the stop, which trails the log's end under writes, so `RejoinPlanner`
rejected the copy. A `log release` during the downtime was missed in the same way.

**Fix.** If its own position requires the log, the node calls `backup.describeRetention` on the serving peers. It copies only if both conditions hold
for each archive:

- Every answering peer that has a position of the archive has it after the end of the node's log, and not in an earlier history. If none has a
  position, one must have released the archive at or after the node's own.
- One of them still has the log from the node's own position to that end. An archive can move back, so a later position alone is no proof.

**Cost.** One more RPC method. A peer that does not answer delays the choice by 5 s. If a condition fails, as with a lagging archive or peers of 0.3.0,
the node replays, and a [damaged backlog delays it](damaged-backlog-stalls-replica.md). The choice is made once for each start.

**Test.** `RejoinSimulationTest.replicaCopiesOnlyIfTheArchiveHasReadItsLogSinceItStopped`, and in `ArchiveRegistryTest`,
`logIsArchivedOnlyIfEveryPeerPositionFollowsItsEnd` and the three tests after it.
