# Without a sequencer, an intact shard is not reopened after `EIO` (open)

Found by an independent tester (a model), on real processes (2 of 2 runs). The other nodes were lost, and a `max_staleness` read on the survivor got `EIO` for under a second.
75 s later, `recover` still reported "no complete and verified copy" and advised restoring a backup. After a restart of the node, it kept all 600 rows.
[join.md](../docs/join.md#when-something-fails) promises a reopening every 5 s while no node offers the shard.

**Cause**, from reading. `NodeLifecycle.copyShards` first waits for `withdrawForRepair`, which needs a sequencer. The only call of `tryReopenShard`, in
`ShardCopy.reopenIfNoSource`, follows that step.

**No fix has been attempted.** A sketch, untested: while the withdrawal is pending, call `tryReopenShard` every 5 s for each shard that a device error closed, so that
`recover` can count it. Serving must still wait for the digest check and for an announcement that follows the pending withdrawal. A shard that was discarded as stale or
for a digest mismatch must stay closed.

**Test**, marked as an expected failure: `DamagedSurvivorTest.reopensAnIntactShardWithoutASequencer`. It also checks that the recovery succeeds after a restart.
