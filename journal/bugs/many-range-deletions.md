# One commit with many range deletions ended every node

Found by an independent tester (a model). A block that truncated a table with 100 indexes 7,000 times committed one record with 707,000
range deletions. Every node with `--memory 1GiB` then exhausted its heap in apply, and again at each start.

**Cause.** Every shard applies every range deletion, and `ApplyPass` made a copy of each for each of the 16 shards. RocksDB would then have
kept 11 million tombstones in its memtables.

**Fix.** Apply must take any committed record whole, so the main fix is there.

- The shards of a pass share one list of range deletions, which points into the decompressed batch (`InterleavedMutations`).
- A write with more than 256 of them omits those that cover no key (`RangeDeletionFilter`). The digest still covers all, so it equals that of earlier releases.
- A transaction gets `54000` beyond 250,000 range deletions, because they cannot be staged.

Merging adjacent ranges was considered and dropped: the ranges of consecutive relations do not touch.

**Cost.** The limit, and up to one seek for each range deletion in such a write.

**Tests.** `ApplyMemoryTest` applies 700,000 range deletions in a heap of 128 MiB, and checks order and digests.
`StagingTest.refusesMoreRangeDeletionsThanOneRecordMayHold` checks the limit.
