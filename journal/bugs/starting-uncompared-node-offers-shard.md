# An uncompared node offered its shards while it was starting

**Found by** a developer (a model), by reading [an earlier fix](backup-from-lagging-uncompared-node.md).

**How it showed.** In the simulator, a restarted node that `verify` had left uncompared opened a snapshot for another node's repair. That node would
have served its rows.

**Cause.** The doubt was read from a view of all shards, which only a serving node has. The former IDs of a directory were read only after the node's
registration.

**Fix.** After every checkpoint, the source reads the disputes from the one shard that has them, at or after the checkpoint's position. A node that lacks
that shard offers nothing until it has copied it. A marker file was rejected by reasoning: a node is marked because it has failed, so it cannot write one.

**Cost.** Two nodes that repair each other copy the shard with the disputes before the other direction can begin.

**Not covered.** A copy whose checkpoint precedes the mark. `verify` reports its receiver as not checked, like any node that does not serve.

**Test.** `VerifySimulationTest.startingNodeOffersAShardOnlyIfItReadsThatItIsNotUncompared`.
