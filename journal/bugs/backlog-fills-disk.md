# A node that caught up filled its disk with log

An independent tester (a model) found it on real processes.

**Symptom.** A node with 6 MiB of data on a disk of 500 MiB returned to a backlog of 1,400 MiB. The log filled the disk, so the shards could
not flush, and so the log could not be purged.

**Cause.** The tail and Raft appended as fast as the peer sent, whatever was left to apply. Shards flushed only after 256 MiB of log or 20
s.

**Fix.** Below 512 MiB free, the log refuses batches from peers once the pinned part takes three times the free space, and `waitReason` says
so. Shards flush when their unflushed log reaches half of the free space. `CommitScanner` moves its pin as it reads. Log from before the
start does not count, because a start pins all of it until a commit has registered the node.

**Cost.** A voter in that state acknowledges nothing until it has flushed. A restarted voter that a majority needs can take a backlog of
three quarters of its free space before its shards open, instead of nearly all.

**Test.** `SegmentedChangeLogTest.pausesAppendsBeforeThePinnedLogFillsTheDisk`,
`CopyFaultSimulationTest.replicaAppliesABacklogThatIsLargerThanItsDisk`, `DiskFaultTest.voterTakesNoBatchesWhileItsLogWaitsForTheShards`.
