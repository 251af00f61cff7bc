# A voter skipped its log although its replacement had a full disk or damaged shards

Found by an independent tester (a model), in the [fix for a replacement that is down](skip-beside-dead-replica.md). One voter was paused, and the only replica answered, but its disk was full or its tables
were damaged. The voter behind the retention discarded its shards and acknowledged 60 MB of commits, in 3 of 3 runs. No row was lost, because the paused voter returned.

**Cause.** The leader's probe checked only the replica's committed position.

**Fix.** The leader also requires that the replica lists every shard as verified (`consensus.listShards`), and that it has no disk problem and no append pause (the new `consensus.checkDisk`).
A failed or unanswered request counts as a refusal.

**Rejected.** The poll's `canCampaign` includes the recovery gate, which is closed on a replica. Requiring the phase `SERVING` would deadlock: a restarted replica serves only after a commit, which needs the skip.

**Cost.** One new peer method. Writes wait until the replica's disk has space, another replica qualifies, or the absent voter returns. A replica cannot repair its shards meanwhile, because that needs a commit.

**Limit.** The probe misses damage that the replica has not detected, and a restarted replica that has chosen to copy its intact shards again.
Both are equivalent to [a replacement that fails after its answer](skip-beside-dead-replica.md). [The promotion follows the skip directly](promotion-delayed-after-skip.md).

**Test.** `PendingDiscardTest.voterSkipsNoLogWhileTheDiskOfItsReplacementIsFull`, `voterSkipsNoLogWhileItsReplacementLacksShards` and `voterSkipsItsLogIfItsReplacementHasRestarted`.
