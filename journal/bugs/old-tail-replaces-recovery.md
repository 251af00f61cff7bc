# An old replica's tail overwrote the commits after `recover`

Found by an independent tester (a model).

A survivor that was killed just after `recover` lost the commits that it had acknowledged, if a replica with the discarded log had returned.

**Cause.** The sync mark lags by up to 500 ms, so after a restart those commits were in the uncommitted suffix. A committed batch from the
tail replaces any suffix. That is right within one history, but the replica's batches were from the history that `recover` had ended.

**Fix.** The log refuses a batch of an earlier history in place of batches of a later one. A node also ignores upstream nodes whose log is from
an earlier history than its own, so their refusals cannot make it copy its data again.

**Rejected.** Waiting for the manifest before `recover` returns. Clients commit as soon as the survivor is elected, and every other node
that follows it has the same window.

**Cost.** Tail replies and probes carry the recovery count.

**Tests.** `ConsensusLogTest.batchOfADiscardedHistoryReplacesNoBatchOfARecovery`,
`HistorySimulationTest.commitsBeyondTheSyncMarkOutlastTheTailOfADiscardedLog`.
