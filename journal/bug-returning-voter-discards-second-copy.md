# A returning voter discarded shards that another voter's log continued

Found by an independent tester (a model). A voter returned from behind the leader's retention while [a repairing voter](bug-repairing-voter-purges-its-log.md) was paused for 12 s.
It discarded its shards after that voter had resumed. The loss of the leader's disk then lost every row, in 3 of 3 runs.

**Cause.** The tail is lost after 5 s of refusals, even if a voter has not answered. The discard follows the withdrawal, which can commit much later, and the decision was never revisited.

**Fix.** The last step before a discard, for a reset and for a skip, probes all upstream candidates. The loss is canceled if one continues the log, also if consensus has extended it meanwhile.
A diverged log is exempt, because log bounds cannot show that it continues.

**Reverted once.** The first version probed before every reset, which shifted the simulator's schedule, and two tests with fixed seeds failed. Neither was a regression:
[returning replicas](bug-returning-replicas-upload-more.md) exceeded their limit with 5 of 200 seeds (2 of 200 without the change), and [a test's setup](bug-former-leader-test-setup.md) depended on its seed.
A reset now needs no probe if all voters serve, because each acknowledgment then stands for a complete copy.

**Cost.** While a voter does not serve, one more round of probes, which takes 1 s if a peer is unreachable. The rejoin waits while half of the voters neither serve nor answer.

**Test.** `RepairingVoterLogTest.returningVoterKeepsTheShardsThatAnUnreachableVotersLogContinues`.
