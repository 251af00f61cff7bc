# A clean stop during a failover left no evidence

Found by running the simulator's clean reboot beside a dead voter with 150 seeds instead of CI's five: seven violated `progress`. No write was lost.

With one of three voters dead, another stopped cleanly and rebooted. Its recovery gate then waited for `node confirm-disks`, although a clean stop should need no command.

**Cause.** A stop counts only if another node witnesses it as the leader. A stopping node handed over its leadership once, before it drained its clients, and offered its token once, afterward.
In all seven seeds the leader had just died, and the stopping node won the election during the drain. A stop in the middle of an election failed in the same way.

**Fix.** `StopDeposit` hands over the leadership before each attempt, and repeats for up to 2.5 s while a majority answers. Each attempt has a new token, and the node votes until one succeeds, so the gate's rules are unchanged.
1,000 such seeds pass.

| Option | Verdict |
|---|---|
| A draining node does not stand | It can have the only log that wins, and writes would stop for the whole drain. |
| A leader's stop needs no other leader as a witness | It changes a rule of the model, for a case that a transfer removes. |
| Repeat for 1.5 s | Too short beside a silent voter, for which each attempt waits 1 s: the first precedes the failover, and the second follows the transfer too closely. |

**Cost.** If all voters stop at once, they pass the leadership around, and a transfer to one that has stopped times out. In 60 simulated runs with two, three and five voters, that step took a median of about 1 s, and at most 2.5 s.
A node without a majority does not wait.

**Test.** `VoterMarkSimulationTest.stopDuringOrAfterAFailoverIsWitnessed`, whose four cases fail without the fix.
