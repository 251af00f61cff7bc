# A test of file reuse depended on compaction

**Found by.** CI.

**How it showed.** `FileReuseJoinTest.staleReplicaReusesItsIntactFilesAndLosesWhatWasDeleted` found five table files that the source and the replica
shared. It needs five to damage and one to reuse.

**Cause.** The fault was in the test. Its source kept compacting four small shards after the copy, so timing decided how many files stayed.

**Fix.** As its neighbor does, the test uses one shard, and waits until the history is in the last level before the copy. Its assertions are
unchanged.

**Rejected or failed.** With 96 MiB the history had only five full files, so the sixth would still have been a matter of timing.

**Cost.** The test loads 176 MiB instead of 96.

**Test.** The same test. An independent reviewer (a model) found that one shard loses coverage, so
`staleReplicaReusesTheIntactFilesOfSeveralShards` keeps the original workload, and damages as many files as leave one intact.
