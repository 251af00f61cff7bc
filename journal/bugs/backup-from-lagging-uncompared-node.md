# A backup copied from an uncompared node that had yet to apply its mark

**Found by** an independent tester (a model), who read [the earlier fix](copy-from-uncompared-node.md) and then reproduced it.

**How it showed.** A replica with a wrong row was paused during `verify`, which left it uncompared. While it caught up, `backup` copied from it
and exited with 0. The restored cluster returned a sold seat as free, without an alert.

**Cause.** The source checked a polled flag when the request arrived. It then waited for the requested position, which was after the mark, and
returned the checkpoint without another check.

**Fix.** Once the checkpoint exists, a serving source reads the disputes at or after its position, and fails the request if they list it, or if
it has stopped serving. That also applies to the copy of a single shard. A strict read was rejected by reasoning: every copy would need a sequencer.

**Cost.** The answer waits until the source's other shards have applied the checkpoint's position.

**Not covered**, by reading. A checkpoint that precedes the mark. A node that does not serve has [its own fix](starting-uncompared-node-offers-shard.md).

**Test.** `VerifySimulationTest.sourceRefusesACheckpointAfterAMarkThatItHasNotPolled`.
