# A returning voter discarded shards that another voter's log continued (open)

Found by an independent tester (a model). A voter returned from behind the leader's retention while [a repairing voter](bug-repairing-voter-purges-its-log.md) was paused for 12 s.
It discarded its shards after that voter had resumed. The loss of the leader's disk then lost every row, in 3 of 3 runs.

**Cause.** The tail is lost after 5 s of refusals, even if a voter has not answered. The discard follows the withdrawal, which can commit much later, and the decision was never revisited.

**Attempt, reverted.** The last step before a discard, for a reset and for a skip, probes all upstream candidates. The loss is canceled if one continues the log, also if consensus has extended it meanwhile.
A diverged log is exempt, because log bounds cannot show that it continues.

**Cost.** One more round of probes, which takes 1 s if a peer is unreachable. The rejoin waits while half of the voters neither serve nor answer.

**Why it was reverted.** The change (9f233c9a) kept the data in the tester's script, and passed 20,000 simulator seeds. But two tests then failed, for causes that are not yet known:
`HistorySimulationTest.nodeCopiesAgainAfterARecoveryFromTheUncommittedSuffixOfAFormerLeader` in its setup, and `RejoinSimulationTest.replicasThatReturnTogetherShareTheirSnapshots` with 1.58 copies against a limit of 1.5.

**Test.** The expected failure `RepairingVoterLogTest.returningVoterKeepsTheShardsThatAnUnreachableVotersLogContinues`.
