# A node refused to rejoin after `recover` from a former leader

**Found by.** An independent tester (a model).

**How it showed.** A leader was cut off with uncommitted batches, the others committed in a later term and were lost, and `recover` kept the former
leader's log. A returning replica exited with "the voters run on old disks". 0.3.0 copied again.

**Cause.** The term history recorded the recovery at the end of the kept log. The later term had begun before that position, so the recovery did not
seem to have discarded it.

**Fix.** The history records the last commit of the recovered log. Every later term begins after it. A term that began before it still causes the
refusal, whose message now names old disks only as a possibility.

**Cost.** None.

**Test.** `HistorySimulationTest.nodeCopiesAgainAfterARecoveryFromTheUncommittedSuffixOfAFormerLeader`
