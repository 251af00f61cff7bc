# `backup` of many shards runs out of file descriptors (open)

**Found by** an independent tester (a model).

**How it showed.** With 256 shards and a hard `ulimit -n 1024`, the command failed after shard 117 with "Too many open files". It continued under a higher limit.

**Cause.** Every copied shard stays open, to apply the log until the end barrier. RocksDB holds six descriptors for each, besides its table files. The node itself held about 1,800.

**Not fixed.** Closing shards would make the command keep the whole log of the copy, and replay it for each group of shards.

**Test.** `BackupTest.backsUpWithFourDescriptorsPerShard` is expected to fail.
