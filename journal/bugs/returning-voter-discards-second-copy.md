# A returning voter discarded shards that another voter's log continued

Found by an independent tester (a model). A voter returned from behind the leader's retention while [a repairing voter](repairing-voter-purges-its-log.md) was paused for 12 s.
It discarded its shards after that voter had resumed. The loss of the leader's disk then lost every row, in 3 of 3 runs.

**Cause.** The tail is lost after 5 s of refusals, even if a voter has not answered. The discard follows the withdrawal, which can commit much later, and the decision was never revisited.

**Fix.** The last step before a discard, for a reset and for a skip, probes all upstream candidates. The loss is canceled if one continues the log, also if consensus has extended it meanwhile.
Only a log that the sequencer contradicts is exempt. Reading that fix found five gaps, now closed:

| Gap | Fix | Test |
|---|---|---|
| A log that started in the node's uncommitted suffix did not count, as after [a skip](skip-beside-dead-replica.md) and a restart | The peer's log start confirms that suffix. | `PendingDiscardTest.secondCopyRemainsIfTheReplacementFailsAfterTheSkip` |
| One unreachable repairing voter of five delayed no discard, which could leave a single copy | The discard waits unless the complete copies that answer are as many as a majority of the voters. Each attempt checks the copies again. | `PendingDiscardTest.laggingVotersKeepTheirShardsWhileOneRepairingVoterOfFiveIsUnreachable` |
| A copy that was only [faster than replay](../rejoin-choice.md) had no probe | It is canceled too while a voter does not serve. | `RepairingVoterLogTest.returningReplicaReplaysALongBacklogInsteadOfDiscardingItsShards` |
| Any peer with a diverged log turned the probe off | Only that peer is ignored. | `RelayTailTest.probeFindsAContinuationBesideAPeerThatContradictsTheLog` |
| After a canceled skip, the withdrawal waited for an impossible demotion, so the voter never served | The cancellation ends the withdrawal. | `PendingDiscardTest.voterServesAgainAfterACanceledSkipAlthoughItCannotBeDemoted` |

**Reverted once.** The first version probed before every reset, which shifted the simulator's schedule, and two tests with fixed seeds failed. Neither was a regression:
[returning replicas](returning-replicas-upload-more.md) exceeded their limit with 5 of 200 seeds (2 of 200 without the change), and [a test's setup](former-leader-test-setup.md) depended on its seed.
A reset now needs no probe if all voters serve, because each acknowledgment then stands for a complete copy.

**Cost.** While a voter does not serve, two more commits and a round of probes, which takes 1 s if a peer is unreachable; and a replica replays a long backlog instead of copying.
If that voter is also unreachable and too few complete copies answer, the rejoin waits. With two more of five voters behind the retention, writes then wait for it or for `recover`.

**Test.** `RepairingVoterLogTest.returningVoterKeepsTheShardsThatAnUnreachableVotersLogContinues`.
