# The store's cost in the first minutes of a sale

## Problem

On twelve nodes of 2 GiB on one idle machine, `119340532` took 475 to 510 us of CPU time for a transaction of the sale, against 430 to 499 for 0.3.1, and reached 0.87 of its peak
(`benchmarks/transaction_cpu.py --warmup-seconds 40 --seconds 20`). Drains, flushes and compactions, which every node repeats, were most of the difference.

## Method

`SustainedSaleBenchmark` with the memory of such a node: 4 MiB write buffers, and 819 MiB for RocksDB. It had no static rows. The variants of one table ran side by side, once, at a load average of 90 to 180.
The figures are the CPU cores of one node at 40,000 txn/s. One variant differed by up to 7% between runs, because a window may or may not include a compaction of the last level.

## Causes and changes

16 shards, the first 100 s, one scan for 33 transactions:

| Variant | Background | Reads | p99 of three lookups, us | On disk, MB |
|---|---|---|---|---|
| 0.3.1 | 0.130 | 0.070 | 109 | 140 |
| Before | 0.176 | 0.080 | 169 | 135 |
| **All three changes** | 0.131 | 0.069 | 128 | 134 |
| Without the later move | 0.161 | 0.070 | 125 | 136 |
| Without the shared flush | 0.146 | 0.070 | 123 | 134 |
| Without the reset of the miss counts | 0.128 | 0.078 | 173 | 136 |

An earlier run gave 0.108 for 0.3.1, 0.153 before, and 0.110 with the two other changes and no busy family.

- **A busy relation moves only once its shard's default family has 64 MiB.** The move scans the seats backward, deletes their range and compacts it, and the [busy family](column-families.md) then rewrites them
  after every third flush. A small default family has one or two levels, so reads gain little from that. Scans were first faster in the busy family at about 40 MB a shard (60 against 68 us), and a sixth faster at 65 MB.
  **This defers the move**: a sale at 40,000 txn/s still pays for it after about 13 minutes. Over 960 s, never moving took 0.281 in the background and 0.080 for reads, against 0.295 and 0.070.
- **Two buffers of up to 4 MiB share a flush.** A flush was 0.5 MB, and every sixth rewrote a base level of 8.5 MB. The second drain inserts into a non-empty memtable, for 0.04 us more a row.
  Nodes of 4 GiB or more have 8 MiB buffers, and are unchanged: two of those would take longer to fill than the flush interval.
- **The lookups that admit a group's [page](row-pages.md) count only since the last drain.** The counts never expired, so every group was read after five lookups, however far apart, and a drain dropped
  its page before it was used again. That was a quarter of the time of the lookups below the write buffers on three nodes. Without writes nothing changes, and scans are admitted as before.

`ShopModelBenchmark` at 5.3 GB with the same memory, 600 s: 14.4 us of background work for a transaction against 14.0 before, 74.8 us of reads against 80.2, and 582.8 MB on disk in both.

These runs shared a flush from 5 MiB, which is the same for 4 MiB buffers. With that constant, the tiny buffers of tests and of the simulator never flushed, and a recovery test noticed it.

## Options that were not kept

Two shards, with one scan for twelve transactions:

| 960 s | Background | Reads |
|---|---|---|
| 0.3.1 | 0.248 | 0.086 |
| Before | 0.295 | 0.070 |
| The busy family compacts at six files instead of three | 0.289 | 0.074 |
| That, and the other families at nine instead of six | 0.253 | 0.076 |

| 640 s | Background | Reads |
|---|---|---|
| 0.3.1 | 0.236 | 0.106 |
| Before | 0.287 | 0.085 |
| **Two buffers for a flush** | 0.237 | 0.084 |
| Three; four. The periodic flush then comes first | 0.235; 0.239 | 0.105; 0.106 |
| A base level of half the size | 0.318 | 0.087 |

- Nine files save nearly as much as the shared flush, on nodes of any size. But every index scan seeks in each of them, and I did not measure that in `shop`.
- Over 240 s, LZ4 in the busy family gave 0.169, and no memtable filter in the default family 0.170, against 0.173.
- No pages for lookups at all gave 0.064 for reads, against 0.060 with the reset counts.
- The commit "Skip unchanged pages in a drain, and keep rewritten ones" gained nothing: 0.294 against 0.287 for its first part, and 0.074 against 0.073 for reads with its second.

**Wrong guesses.** I suspected ZSTD and the row checksums. Compression is a third of a flush and a fifth of a compaction, as in 0.3.1. The checksums are about a tenth of a drain and of a flush, and they stay.

## What remains

- Apply still costs 0.04 us a row more than in 0.3.1, and the drain 0.09.
- On three nodes, the voter mark was 8% of the `peer-log` threads' samples, and the tagged messages 15%. No Java method of the `sql` threads exceeded 2.5%. Neither was changed.
- The twelve nodes were not timed again for this entry.

[Later optimization](compiler-cost.md) costs about 5% in the benchmark's window, a third of it because its compilations fall into that window. It stays, since it saves each joiner about 4 s of C2.
Three single nodes ran side by side, once, each with a checked sale of 3,700 txn/s, the share of one of twelve. CPU time in us, from 45 to 65 s and from 65 to 85 s:

| Compiler settings | All threads | `sql` | `peer-log` | C2 |
|---|---|---|---|---|
| **The launcher's** | 300, 329 | 137, 141 | 48, 54 | 16, 14 |
| The JVM's thresholds | 285, 311 | 134, 141 | 46, 51 | 12, 8 |
| The JVM's thresholds and inlining, as in 0.3.1 | 289, 322 | 130, 137 | 44, 52 | 21, 16 |
