# A voter that could not be demoted never repaired its shard, or exited

Found by independent testers (models), in two forms. With one of three voters down, a second one with a damaged shard stayed in `COPYING`.
With two nodes, the only voter exited with "the last voter" if the replica started late or had just repaired itself.

**Cause.** Every withdrawal from service waited for a demotion. The sequencer never answered one that would leave no majority, and rejected that of the last voter.
But a node needs a demotion only to discard its log. One that copies a shard keeps it.

**Fix.** The new command `StartRepair` asks for `demoteVoterIfPossible`, which also completes when `VoterPlanner` has no change to make. A node that
discards its log still uses the strict withdrawal. Relaxing the planner's majority rule would have left two voters, one of them dead.

**Cost.** Such a voter's disk takes a copy while commits wait for it. It must also [keep its log](repairing-voter-purges-its-log.md).

**Tests.** `RepairSimulationTest.voterRepairsAShardWhileAnotherIsDown` and `onlyVoterWaitsForALateReplica`.
