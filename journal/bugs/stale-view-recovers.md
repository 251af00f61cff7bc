# A restarted node never learned of later members, and `recover` ignored them

Found by an independent tester (a model).

One of three nodes was stopped, others joined, and the two that it knew were lost. It then waited although the cluster ran, and advised `recover`. That discarded the commits of a running
survivor, or started a second history beside a live majority.

**Cause.** Views spread only by pull, from seeds and known members. The later members called the node, but their pings had only the cluster ID.

**Fix.** A ping has the age of the sender's view and its address. A node that hears no sequencer fetches a newer view from there. After 2 s without a sequencer, a member pings all members, not only the voters,
so a survivor that is no sequencer is found too. `recover` polls only after its node has listened for 4 s.

**Limit.** A survivor that is stopped, cut off or still checking its identity calls nobody, and the plan cannot name a member that no responder knows.

**Cost.** Without a sequencer, each member pings every other once a second.

**Tests.** `HistorySimulationTest.stoppedVoterFindsTheMembersThatReplacedAllThatItKnows`, and `recoveryContinuesFromASurvivorThatJoinedWhileTheEndpointWasStopped`.
