# A repaired node did not vote for 30 s

Found by an independent tester (a model). During a rolling restart of three nodes, one copied a damaged shard. All three were then ready, but only two voted,
so the next restart stopped writes.

**Cause.** `VoterManager` excluded every demoted node from promotion for 30 s, which is meant to cover the time until the view shows that it does not serve.

**Fix.** The exclusion ends when the view shows that the node has begun to serve at a position after its demotion.

**Cost.** None. The node is ready a fraction of a second before its promotion commits, as any new node is.

**Test.** `RepairSimulationTest.repairedNodeVotesAgainAtOnce`.
