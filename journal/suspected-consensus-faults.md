# Suspected faults of consensus

Each was seen once or only read, by testers (models). `node remove`'s exit code after a timeout [was a bug](bugs/node-timeout-exit-code.md).

| Suspicion | Method | Result |
|---|---|---|
| A leader that dies during a change of voters, or a full restart just after one, leaves no leader | `VoterChangeTest.electsALeaderAfterAFaultAtAnyStepOfAChange` strikes in each of the first 30 ms after an addition is appended: growth from three voters, and a replacement among five. A replacement among three gets only the restart, because its leader's death is the second of three | A leader commits in all 150 cases. Related stalls [during a removal](bugs/stalls-during-voter-removal.md) and [after a replacement](bugs/replaced-voter-removed-late.md) were real, and are fixed |
| Joiners with small disks can become a majority of the voters | `VoterDiskSimulationTest.writesWaitWhileTheDisksOfTwoPromotedNodesAreFull` | True, and as designed: any node that holds all data is eligible. Writes wait while both disks are full, resume when one has space, and nothing is lost. The manual now says to use `--never-vote` |
| A paused replica once exited with 0 | A real replica was paused for 20 s, and resumed with and without SIGHUP | It exits with 0 only with SIGHUP, which is a clean stop. Linux sends that to a stopped process whose process group is orphaned, and another tester saw this exit when the launching shell ended. The original run cannot be checked |

## The simulator's permission to run `recover`

The simulated operator could run `recover` whenever any voter was permanently lost, even one of five. It now may only if the remaining nodes are too few for the recovery gate's poll: of the committed voters,
of the proposed ones, or of those that the view lists. The last two cannot go. After a full restart, a change that no disk knows to be committed looks the same as
[one that a later leader has replaced](recovery-gate.md#a-change-that-the-poll-cannot-see), so the poll must suffice for the voters before and after it.
