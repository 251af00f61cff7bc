# `recover` preferred a stale replica to one that was restarting

Found by an independent tester (a model).

It reported the restarting replica's commits as certainly lost, and that replica then erased their last copy.

**Cause.** Each start clears `servingSince`, so the replica counted as a joiner, whose log continued no serving node's.

**Fix.** The same as for [the opposite error](recover-without-data.md): each responder says which shards it has, and `servingSince` is not consulted.

**Cost.** None beyond that fix.

**Test.** `HistorySimulationTest.recoveryPrefersARestartingReplicaToOneBeforeItsLog`.
