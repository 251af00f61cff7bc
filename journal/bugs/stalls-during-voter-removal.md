# Two stalls during the removal of a voter

Found by the simulator, in two of 100,000 seeds.

In both, a healthy majority committed nothing.

| Cause | Fix |
|---|---|
| The leader died while it removed a dead voter from four, and its successor lost its term before it committed. That log then ended with the successor's own first batch, so after its re-election it no longer [counted the dead leader](../faulty-minority.md#counting-the-dead-leader) | It remembers the predecessor across its own first batches, which change no voters |
| The removal of a restarted voter needed that voter's acknowledgment, because another had low disk space. Its gate waited for a fence, since only the new voters could raise terms | If the leader is stalled, a previous voter may too. The poll needs the same quorums of both configurations |

Both fixes are arguments that the simulator's invariants check; the Spin models were not extended.

**Cost.** None.

**Tests.** `FaultyMinorityTest.countsTheDeadLeaderAfterItsSuccessorIsReelected`, and `opensTheGateOfARemovedVoterThatItsRemovalNeeds`.
