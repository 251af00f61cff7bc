# `recover` accepted a joiner without data

Found by an independent tester (a model).

With only an unfinished joiner running, `recover` printed that every transaction was kept, and told the operator to empty the last copy.

**Cause.** It compared only logs. It took the nodes with data from `servingSince`, and checked nothing if none of them answered.

**Fix.** It asks each responder which verified shards it has on disk. A log is usable only if it continues a copy of every shard, in the same history.
Otherwise the command refuses and names the nodes to start. Of equal logs, it prefers the node that has the data. A node that gives up its log now also
discards the shards that it has not opened, so a stored shard always belongs to the stored log.

**Rejected.** `servingSince`, which every start clears.

**Cost.** One more call to each responder. A node that answers the poll but cannot list its shards must be stopped first. The command does not read
the shards, so it does not find damage that no node has noticed.

**Test.** `HistorySimulationTest.recoveryRefusesAJoinerWithoutData`.
