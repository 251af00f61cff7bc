# A joiner made the only voter exit

Found by an independent tester (a model). One shard of an only voter lacked its `OPTIONS` file, which no read needs. When a node joined, the voter exited.

**Cause.** A failed checkpoint closed the shard, and so bypassed the checks of `SnapshotSource.repairShard`, which keep a node serving if nothing can replace it.

**Fix.** Damage that a checkpoint finds is reported like damage that the scrub finds, and the shard stays open. A missing `OPTIONS` file holds no data,
so the engine writes a new one and repeats the checkpoint; the join then finishes.

**Cost.** None.

**Tests.** `StoreFaultTest.damageInACheckpointLeavesTheShardOpen` and `checkpointRewritesAMissingOptionsFile`.
