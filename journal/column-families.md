# Column families

## Problem

All relations of a shard shared one set of levels. An index entry or a seat was rewritten with the wide rows around it, and each lookup searched files of other tables. Storage was 55 to 61% of a statement of `shop`.

## Who knows a relation's class

| Option | Verdict |
|---|---|
| SQL declares it, in the relation ID or the catalog | `CREATE TABLE` cannot know that a table will be small and busy, and released tables have their IDs. Not built. |
| A family for each relation | Each costs 0.7 ms and a file for each flush, in every shard. Not built. |
| Leave old rows behind, and read both families | A second lookup forever. Not built. |
| **Three families, and a map of key ranges in the shard** | The engine observes the writes. Nothing changes in SQL, the log or the digest, and nodes need not agree. |

A move is an ordinary atomic write, so there is no separate migration that a power loss could interrupt. It goes backward and only as fast as the relation is written: a load's first drain moves an empty relation, and a static table of an earlier release is never touched.

My first test for a busy relation scanned it, at doubling intervals. That raised the sale's drains from 0.24 to between 0.35 and 0.58 us a row for minutes, which every joiner would have repeated. Sixteen lookups for each MiB written replace it.

## Each change by itself

`ShopModelBenchmark` at 5.3 GB with `--memory 4GiB`: one shard, 600 s at 40,000 txn/s, files on tmpfs. CPU time for a transaction, on a machine with a load average of 50 to 100. The rows of one group ran side by side. Differences under 5% are noise.

| Variant | Reads, us | Drain, flush and compaction, us | Compacted, bytes |
|---|---|---|---|
| Before: one family, partitioned filters | 193 | 47 | 1,720 |
| **All changes** | 165 | 33 | 1,190 |
| Without the busy family | 160 | 35 | 1,240 |
| Whole filters pinned in the cache | 155 | 35 | 1,250 |
| | | | |
| **All changes** | 177 | 36 | 1,230 |
| With partitioned filters | 203 | 34 | 1,190 |
| Without memtable filters | 181 | 35 | 1,190 |
| Narrow blocks of 4 KiB | 177 | 36 | 1,210 |
| Without the block cache's checksums | 156 | 34 | 1,210 |
| | | | |
| Before (final code otherwise) | 157 | 34 | 1,360 |
| **All changes, final code** | 136 | 24 | 920 |

So families save background work, and whole filters save reads. By the reference cluster's account of 1.9 ms a write, both together are worth about 0.2 ms: **far from the 1.5 times that was the target.** The rest of a read is decompression and a flat profile;
[blob files](tiered-compaction.md) would save another quarter.

- **The busy family** does nothing for lookups, and [small shards no longer use it](sale-storage-cost.md). It stays for scans: in `SustainedSaleBenchmark` the median scan of seats took 132 to 157 us, against 190 to 242 (two runs each, side by side). The sale's background CPU did not change, and the p99 of its row lookups rose from 120-167 to 198-219 us.
- **Memtable filters** gain nothing where a memtable holds a drain or two. With a flush for each 2 GiB of log, reads took 96 us with them and 107 without. Only the wide family has them, since narrow rows are flushed after each drain. [A load showed otherwise](load-cost.md), and the narrow family has one too.
- **Pinning** is left out. A file with a whole filter can reach a node with far less memory, which could not evict it.
- **The block cache's checksums** cost an eighth of the reads. RocksDB computes them for each block that it reads, even for the seven of eight that it does not cache, and has no switch for one read. Smaller narrow blocks did not help. They stay.

## The joiner's fixed cost

CPU time for 16 empty shards, three alternating runs: opening took 59 to 68 ms instead of 31 to 44, for the larger options file, and 9 to 18 MB more memory. No thread was added. **That is a growth of 1.5 ms a shard.** Creating families on demand
would have spared only shards without wide rows, and would race with the atomic flush, which must list all of them.

Against that, a shard now opens with its serving options, where it used to rewrite and sync them when the node began to serve. Until then the pacer holds compaction at 512 KiB/s, because each of twenty joiners repeated its source's pending work.
I first used `abortAllCompactions`, but after `resumeAllCompactions` the pending compaction did not start within 30 s. Neither change was timed in a join.
