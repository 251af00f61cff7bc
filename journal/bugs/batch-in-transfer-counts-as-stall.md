# A replica that was receiving one large commit failed its clients

Found by an independent tester (a model), in the fix of [the stalled apply](stalled-apply-gives-no-error.md).

**Symptom.** Over a link of 150 kB/s, a commit of 3 MB made the replica's waiting transactions fail with `57P03`, although bytes kept arriving.

**Cause.** Only a change of the applied position counted as progress.

**Fix.** The 30 s count from the last fragment of a batch, if the node has applied its whole log. Fragments do not count after the log
has refused a batch for lack of space. The node still yields its row locks after 5 s.

**Later.** An interrupted transfer [now resumes](restarted-transfer-never-times-out.md).

**Cost.** Clients of such a node wait for the whole transfer.

**Tests.** `LockingTest.applyTimeoutCountsFromTheLastFragmentOfABatchInTransfer` and
`RelayTailSimulationTest.fragmentCountGrowsBeforeALargeBatchIsAppended`.
