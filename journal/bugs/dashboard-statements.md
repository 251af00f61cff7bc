# The dashboard made false statements

Found by an independent tester (a model), in Chromium.

| The page said | Cause | Fix |
|---|---|---|
| A green "Joining" at 0 B, while no source had free space or the joiner's fsync hung | Only an error counted as a stop | `JoinStallDetector` reports 30 s without progress as the wait reason and as a problem |
| A joiner that was registering is "unreachable. Start it again" | It answers without a node ID or refuses the call, and was not asked once it was marked as down | Joiners are always asked, and such an answer counts as running. The advice is conditional |
| "Every node serves" beside "Serving 3 / 7" | Leaving and displaced nodes are no problem, and that sentence was the default | It needs every node to serve; the others are named |
| "Applied 0" and "0 B / 0 B" for a voter that waits for a majority | Its store is not open, and reports zero | "unknown" and empty cells; `node list` prints `-` |
| A new node is "recovering", and the cluster degraded, while its store opens (found by the run below) | It had a log, and did not know yet that it lacks shards | It is joining if it has just started that log |
| A new node is "recovering" after its source restarted | Any repeated copy of a shard counted as a recovery | Only on a voter, or a node that has served |

**Cost.** A stalled join is still shown as joining for its first 30 s, and the reason does not say which disk is at fault.

**Tests.** `ClusterHealthTest` has the first, second and last; `DashboardTest.statesNothingFalseAboutNodesThatDoNotServe` has the third and fourth;
`StateMachineTest.newNodeIsJoiningWhileItsStoreOpens` has the fifth. They use fixed reports, not real faults.

The tester's five cases also ran once with real faults in Chromium: a source with 48 MiB free, three joiners on one processor, the removal of four replicas with open transactions,
a lost majority, and a restarted source. The second statement did not show again, with or without the fix, so its cause comes from reading.
