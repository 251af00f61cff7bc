# A repair deletes a shard's table files before it has a replacement

[Storage generations](../storage-generations.md) have since removed the limits below, except that of an unverified copy.

Found by an independent tester (a model), on real processes.

- **The sources are lost during the copy** (3 of 3 runs). One node's table reads got `EIO` for under a second, and no file changed. The node began to copy the shard, and its
  sources were then lost for good. `recover` reported "no complete and verified copy", also after a restart. All 600 rows survived if the sources returned, or were lost
  [before the `EIO`](shard-not-reopened-without-sequencer.md). After one flipped bit, the same sequence keeps `recover --skip-table-check` from salvaging the other tables (2 of 2).
- **Each of three voters has one damaged block in the same shard** (2 of 2). No node was lost. Two retired the shard at the third's offer, and the third then lost its own
  while it opened a snapshot. All SQL stopped, also after a restart, and `recover --skip-table-check` reported "nothing to recover".
  [join.md](../../docs/join.md#when-something-fails) promises that such nodes serve again. With one intact node, the repair succeeds.

**Cause.** `ShardedStore.linkReusableFiles` retired the shard as soon as a source's manifest arrived, and `SpareFiles.linkFiles` deleted every table
file that the source lacked. A manifest proves neither that the source's files are intact nor that they will arrive. Reading found a second window:
an installed copy was unverified until a peer had confirmed its digest, and could be ahead of the node's log, so `recover` could not use it either.

**Fix.**

- A verified shard that is open or can be reopened stays in place during the download, with its log. If no source delivers, `ShardCopy` returns to it.
- The installation waits until the log is durable through the copy's cursor. `DigestReplay` advances the earlier of the two digests through the log. If they match, the copy keeps the
  old shard's verification status. A peer's digests are still compared if one answers, unless the node restarts first.
  That omission is safe: the copy has the digest that the verified old shard would have reached, and a restart does not compare that one either.
- The old directory is `shard-INDEX.old` until the copy has opened. A failure or a crash restores it.
- Repairs that do not all fit on the disk run one at a time.
- A failed repair backs off, because each attempt makes its source find its own damage and start a repair.

**A failed attempt.** That was not enough for the three damaged voters on real processes. Each snapshot flushes its source, so a compaction soon read the damaged block
and closed the shard for good. Such a shard now reopens without compaction if no node delivers a copy. Stopping compaction at the scrub's report was rejected: it would degrade a large shard whose damaged file no compaction reads.

**Cost.** A repair needs space for the files that differ, and reads the log since its snapshot twice. A restart drops its download if the old shard opens, and the node serves
until it finds the damage again. The backoff delays the next repair of an open shard by up to 16 minutes.

**Tests.** `DamagedSurvivorTest`: `intactShardSurvivesTheLossOfItsSourceDuringARepair`, `shardSurvivesAPowerLossAndTheLossOfItsSourceAtEachStepOfARepair`,
`installedReplacementSurvivesTheLossOfItsSourceBeforeTheDigestCheck`, `votersWithDamageInTheSameShardServeAgain` and `repairsShardByShardIfTheDiskHoldsOnlyOneMore`.
`FileReuseTest`: `keepsTheOldShardDuringTheFetchAndAfterAFailedInstallation` and `reopensWithoutCompactionAShardWhoseCompactionReadsADamagedBlock`.
`deletesOldFilesThatAreNotNeededBeforeTheFetch` asserted the bug for an open shard. Its assertions now apply to a discarded and to a stale shard.
The power loss test first stopped at 100 disk changes, before the end of the repair. It now asserts that its last step follows that end.

## Limits

- If the disk cannot hold one shard twice beside the log that the closed shards keep, [those that do not reopen](repair-on-a-small-disk.md) are discarded, provided that a source still answers.
  Waiting instead would never repair such a node. Expected failure: `DamagedSurvivorTest.shardThatTheDiskCannotHoldTwiceSurvivesTheLossOfItsSource`.
- That includes an intact shard whose read errors cover its only reopening, or recur within 16 minutes, as an independent tester (a model) showed. Reopening again before each discard was not attempted.
  Expected failure: `RepairDiskSpaceTest.keepsAShardWhoseReadErrorsEndAfterItsOnlyReopening`.
- A node that is behind the log retention still discards its shards with its log, once other members have a current copy of each. They lack acknowledged commits, and are usable only all
  together and with the old log, so keeping them would need twice the data's space. Expected failure: `PendingDiscardTest.replicaBehindTheLogRetentionSurvivesTheLossOfItsSource`.
- A copy is unverified until a peer confirms it, if the old shard's digest differs or is unreadable, or if the log lacks the batches between the two.
- A block that a client's read has found damaged keeps its shard closed until a restart, which must then precede `recover --skip-table-check`.
  Expected failure: `FileReuseTest.reopensAShardWhoseDamagedBlockFailedARead`.
