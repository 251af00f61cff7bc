# A lagging replica blocked the replacement of dead voters

Found by an independent tester (a model), with five voters and two replicas. Replica 6 downloaded at 64 Mbit/s while clients wrote 9 MB/s, and one voter was killed every 30 s.
The healthy replica 7 was not promoted, so the third kill left no majority. With replica 6 dead instead, writes continued.

**Cause.** `VoterManager` abandoned a learner only after 3 s without any progress, and `VoterPlanner` always selected the same candidate, by zone and node ID.
With three voters, a lagging replica also blocked the dead voter's removal after a healthy one had been added, because additions precede removals.

**Fix.** A learner has 5 s to catch up. Candidates that have timed out are selected after all others, in the order of their last timeout.
They remain candidates, so an only one is not interrupted. A node's timeout doubles each time, up to 40 s, because a change of the learner restarts a fragmented batch.
Between its attempts, a replica keeps its log and extends it through its tail. The timeout counts are cleared when no change is due, and while the leader is stalled.
The removal of a surplus failed voter waits for no candidate that has timed out. A learner must still catch up before it votes.

On real processes, replica 7 is now promoted about 20 s after the first kill, and writes survive all three.
With both replicas limited, and the writes reduced to 4 MB/s 20 s after one kill, the learners alternated and replica 6 was promoted 45 s later.

**Rejected.** Excluding a slow learner for 30 s, like a silent one, interrupts an only candidate and lowers the target count of voters.
An unlimited backoff lets a lagging learner block one that has recovered for ever longer.

**Cost.** Each lagging candidate before a healthy one delays a replacement by 5 s, and a candidate that stops lagging waits up to 40 s for each other one.
A learner that needs over 5 s can lose its promotion to a node in a zone with more voters.
Growth can stay at two or four voters while the last candidate lags, as it already did if that one had the highest node ID.

**Demotions.** A demotion or an operator's removal also waited while all candidates lagged. Once each has timed out, it now proceeds as if they were dead, with the same checks of the remaining voters.
That can leave two or four voters until a candidate catches up. The removal of one of two voters still waits on purpose, because it would leave commits on one disk.
`LaggingLearnerTest.demotionDoesNotWaitForALaggingOnlyCandidate` and `oneOfTwoVotersKeepsItsVoteInsteadOfWaitingForALaggingCandidate` test this.
On real processes with a replica limited to 32 Mbit/s, `node remove` ended after the first timeout, in 9 s. That run did not reproduce the endless wait: without the fix, the learner fell silent, and it took 11 s.

**Tests.** In `LaggingLearnerTest`, `healthyReplicaReplacesADeadVoter` and `replicaThatStopsLaggingIsPromotedAfterItsTimeouts` fail without the fix,
and `slowLearnerIsPromotedIfOneBatchOutlastsTheInitialTimeout` without the backoff. `VoterPlannerTest` checks the order of candidates.
