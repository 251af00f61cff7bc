# Sizing a node for 2 TB

The assumptions and runs behind [the manual's projections](../docs/storage.md#what-2-tb-needs).

These figures are calculated for 2 TB of table files in 16 shards, which is about 4.2 TB of the sale's rows. Nothing has run on that much.

| Resource | Need | Assumption |
|---|---|---|
| Disk | 4.5 TB | Twice the table files, because a node that [copies all shards again](../docs/join.md#copying-again) keeps the old ones until the end. The rest is for replaced rows in the upper levels, the change log, and a source's snapshots, which keep the files that compaction replaces during a copy |
| Table files | 33,000 to 65,000 | 64 MiB each after a bulk load, and at least half that on average |
| Memory | 70 MiB for the files' metadata, within `--memory 4GiB` | The busy rows, with their indexes and filters, fit in the block cache. Any other lookup reads up to three blocks, and opens its file if that is closed. |
| Filters and block indexes | 35 GB for 4.3 billion orders with two indexes, so `--memory 104GiB` to keep all of them cached | Unique checks probe them at random. With less, such a check reads a partition of 4 KiB. |
| Descriptors | `ulimit -n 4096`; twice the number of table files if reads are spread over all data | Opening a file reads its index and filter: 1% of a file of wide rows, and 18% of one of index entries |
| A restart | Up to 30 s | It reads the manifests and the status of each file, and replays up to 4 GiB of log with `--memory 128GiB`, and half of that normally |
| An empty join | 27 minutes | 10 Gbit/s, and a disk that writes as fast |
| A join with old files | Seconds, plus the transfer of the changed files | The source shares the unchanged ones |

Reads that are spread over all data need more. [`IndexedOrdersBenchmark`](../docs/storage.md#benchmarks) reads about eleven orders of a customer and inserts one.
One run of each size on a busy machine, with a block cache of 40 MiB and enough open files:

| Table files | Reads that miss the block cache, for each transaction | CPU of its reads | Compaction on every node, for each order | Written for each order |
|---|---|---|---|---|
| 0.15 GB, 4 times the cache | 10 | 0.44 ms | 26 us | 1.5 KB |
| 1.5 GB, 36 times the cache | 16 | 0.70 ms | 31 us | 1.7 KB |

By extrapolation, 2 TB with `--memory 128GiB` behaves like the second row. At 40,000 such transactions a second, each of twelve nodes then needs
55,000 read IOPS. A block cache of a quarter of the data would still need 34,000.

[`ShopModelBenchmark`](../docs/storage.md#benchmarks) projects the compaction of the mix `shop` at 40,000 txn/s, with `--memory 128GiB`. It divides one shard's data, buffers and files by 256, and starts fully compacted. Three runs:

| Hours | Compacted for a write | On each node | Bytes in files that survive an hour |
|---|---|---|---|
| 8 to 12 | 0.9 KB | 37 MB/s | 98% |
| 15 to 60, while dead rows are removed from the last level | 1.47 to 1.57 KB | 61 MB/s | 95% |

`HASH_DURATION=150s benchmarks/scale_model.sh NEW_DIRECTORY 20GiB 65000` splits 11.7 GB into that many files, and runs nodes with `--memory 4GiB` under
`ulimit -n 4096`. The largest size that has run is [53.7 GB, in about 5,000 files](join-50-gb.md). In one run of this script with release 0.2.0 on a busy machine, a restart took 4.8 s, an empty join 54 s and a join with old files 16 s,
with under 420 descriptors.

The figures of `ShopModelBenchmark` take `-DintervalCount=60` and a few minutes. `-Dscale=1 -DnodeMB=5300 -DmemoryMiB=1638 -DintervalSeconds=200 -DintervalCount=3`
also times the reads.
