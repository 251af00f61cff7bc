# A removal just after another voter's death left no majority

Found by an independent tester (a model). `node remove`, or a demotion, within a second of the death of another of three voters changed the voters to the leader
and the dead node. Nothing could commit, and nobody could be elected. A few seconds later the command timed out instead of being refused.

**Cause.** A voter counted as responding for a second after its last answer. The refusal was checked only at the first attempt, before the death was known.

**Fix.** Before each removal the leader starts a confirmation round, and a majority of the remaining voters must answer it. A repeated removal is refused, and undone, once
the view shows that no live majority would remain. A voter that dies after its answer still stops two voters, as it would a moment later.

**Cost.** Such a removal takes a round trip, and at least 100 ms, longer. That [delayed the end of a replacement](replaced-voter-removed-late.md), which is now exempt.

**Tests.** `RepairSimulationTest.removalJustAfterAnotherVotersDeathIsRefused` and `voterRepairsAShardWhileAnotherIsDown`.
`RecoveryGateTest.waitsForThePreviousVotersOfAnUncommittedRemoval` had an isolated leader start a removal, which it no longer does. It now cuts the leader off
when that appends the removal; its checks are the same.
