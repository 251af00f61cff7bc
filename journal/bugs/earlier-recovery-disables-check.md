# After any `recover`, a later joiner erased commits that the voters lacked

Found by an independent tester (a model).

A replica that had joined a recovered cluster copied the data again when the only voter returned on a confirmed old image.

**Cause.** It compared the sequencer's recovery count with that of its log at the start of the process, which is zero for a joiner. So every divergence looked like a recovery.

**Fix.** It takes the count of the log at the time of the divergence. The [term history](replica-discards-last-copy.md) detects this case independently.

**Cost.** None.

**Test.** `HistorySimulationTest.replicaThatJoinedAfterARecoveryKeepsCommitsThatARestoredVoterLacks`.
