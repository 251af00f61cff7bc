# A damaged backlog stalled a returning replica

With [storage generations](../storage-generations.md), the replica no longer waits for a member that is down.

Found by an independent tester (a model). A replica was down during 60 MB of commits, and one bit of a closed segment changed on the only voter, whose
shards were intact and flushed. The replica stayed in `CATCHING_UP` for all 150 s of the run, and retried every second with `refusal=DAMAGED`. By reading,
that lasts until the voter purges the segment. Three voters with the same damage have the same effect, also in 0.3.0. No data is lost.

**Cause.** `UpstreamSearch.isOnlyDelayed` treats `DAMAGED` as a repair in progress, without a timeout. `LogRepairer` discards the damage only if a serving
peer has purged it. So the replica never copies the shards, as it does if the segment is missing.

**Fix.** After ten rounds without a repair, the node with the damage warns, and answers probes with a log that starts after it. It does so only while it could also
have purged that log: its shards have flushed beyond the damage, and no irrevocable pin keeps it. The replica then takes the existing path for a purged backlog, with all its checks for a last copy.
The node with the damage deletes nothing, and keeps trying the repair. A leader uses the same bounds for [a voter's skip](../purged-majority.md).

A node whose own shards need an entry that is damaged there and on every peer stalled too. After 60 more rounds, it treats a serving peer that no longer offers the entry as one that has purged it.

**Also fixed, found by reading.** Once the replica has copied, it is a serving peer that has purged the entry. `discardDamage` then deleted the whole segment regardless of pins, with
later commits that no shard had flushed or no archive had read. It now respects all pins, unless an irrevocable one needs the damaged entry. A purge on a peer from before this log's forced recovery no longer counts.

**Rejected.** A timeout in the replica, which cannot tell whether the peer's own shards wait for the same entry.

**Cost.** The copy begins after about 10 s, or 70 s for a node's own damage.

**Second fix, and what stays open.** The first version did not wait for members that were down. An independent tester (a model) predicted, and its script showed, that a replica whose log ended
inside the damage then discarded the only copy of seven unarchived entries. Now every member must answer that it lacks the entry. While one is down, or has only a part of the damaged range, the stall remains.

**Tests.** `DamagedBacklogTest`, `RelayTailTest.keepsDamageThatOnlyAPeerFromBeforeTheRecoveryHasPurged`, and in `SegmentedChangeLogTest`
`offersTheLogAfterUnrepairableDamageOnlyWhileNoShardNeedsIt` and `discardKeepsPinnedEntriesUnlessAnIrrevocablePinNeedsTheDamagedOne`.
