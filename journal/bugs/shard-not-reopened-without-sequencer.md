# Without a sequencer, an intact shard is not reopened after `EIO`

Found by an independent tester (a model), on real processes (2 of 2 runs). The other nodes were lost, and a `max_staleness` read on the survivor got `EIO` for under a second.
75 s later, `recover` still reported "no complete and verified copy" and advised restoring a backup. After a restart of the node, it kept all 600 rows.
[join.md](../../docs/join.md#when-something-fails) promises a reopening every 5 s while no node offers the shard.

**Cause**, from reading. `NodeLifecycle.copyShards` first waited for `withdrawForRepair`, which needs a sequencer. The only call of `tryReopenShard`, in
`ShardCopy.reopenIfNoSource`, followed that step.

**Fix.** If a copy has not started after 5 s and no node offers the shard, `NodeLifecycle` reopens it. Serving still needs a barrier, and an announcement that follows
the pending withdrawal. A stale, outvoted or unverified shard stays missing.

**Cost.** None.

**Test.** `DamagedSurvivorTest.reopensAnIntactShardWithoutASequencer`.

**Damage in a checkpoint** had the same effect on a lone survivor, in the simulator: its view lists the dead members as serving, so it closed the shard for a copy.
The reopening covers that too, which `DamagedSurvivorTest.recoversAfterACheckpointHasReportedDamage` tests.
