# Compaction that leaves static rows alone

## Problem

Twelve 4-core nodes held 40,000 txn/s for 400 s and then fell behind, at first during a full compaction on the sequencer's
node ([write-throughput.md](write-throughput.md)). `StoreBenchmark` had never shown one: its runs lasted a minute and had no static rows.

`SustainedSaleBenchmark` (docs/storage.md) loads static rows and then applies the sale's holds, purchases and refunds. Its
first run, on 768 MiB a shard, started the sale right after the load. Universal compaction wrote 2.0 GB in the first four
minutes, for four shards of 1.6 GB, where the sale itself needs 0.3 GB. A load leaves several large runs, and the sale's
small flushes then raise the run count to the trigger, which merges them all. Whether and when that happens depends on the runs that
the load left. With 2 TB, such a merge would take hours and as much space again.

The goals were to end those rewrites, to even out the rest, and to halve the background CPU. **The first two were met.
CPU fell by 18%.**

CPU time on the shared machine varied by a factor of two between batches of runs. Compare only the rows of one table; they ran
side by side, once, unless stated. Cores are for 16 shards at 160,000 rows/s. "Background" is drain, flush and compaction.

## Roofline

In 20 s a shard receives about 200,000 mutations. By estimate, 110,000 survive its write buffer: 50,000 audit rows, 17,000 deleted
orders and some 45,000 distinct seats. One pass over an entry then costs about 0.35 us to drain, 0.4 us to flush and
0.7 us to compact, and the profile of compaction is flat. Draining and flushing therefore cost 0.065 cores, and one compaction
of each entry 0.06 more. So **no compaction policy gets below about 0.125 cores**, where the old one took 0.22, and 0.17 between its full
compactions. Halving needs fewer entries, which means larger buffers. Apply takes another 0.08 to 0.14 cores, and reads 0.15 to 0.29.

## Options

2 shards, 900 s, 768 MiB of static rows each. The leveled rows had no compression in level 0.

| Style | Background cores | Worst 60 s | Read cores | Load: flush + compaction, us/row |
|---|---|---|---|---|
| Universal from 8 runs | 0.164 | 0.50 | 0.190 | 2.75 |
| Leveled, 4 files in level 0, 16 MiB base level | 0.169 | 0.41 | 0.165 | 3.97 |
| The same, files split by relation | 0.184 | 0.37 | 0.162 | 3.39 |
| The same, 8 MiB base, multiplier 5, whole filters and indexes | 0.188 | 0.43 | 0.161 | 3.47 |

Leveled compaction was no cheaper, but its cost does not depend on the static data, so I took it and tuned it.

**A rewrite that I did not know of.** RocksDB's log showed 413 MB of `BottommostFiles` compactions for 658 MB of files: a
file that is moved to the last level is rewritten to clear its sequence numbers. `bottommost_file_compaction_delay` defers that,
and took the load's compaction from 6.97 to 6.06 us/row. It is seven days and not infinite, because the same rewrite drops
versions that only a snapshot needed.

**Splitting files by relation** (since replaced; see [table-files.md](table-files.md)) looked useless above, and I first left it out. A real-time run with 16 shards of 200 MiB
corrected that: compaction rose to 2.1 us/row, against 0.8 for universal. The likely cause was one file that held both the end of `audit` and the
start of `order_history`, and was rewritten again and again. 2 shards, 900 s, 250 MiB each:

| Leveled | Background cores | Read cores | Sale's input to the last level |
|---|---|---|---|
| 4 files in level 0 | 0.248 | 0.144 | 361 MB |
| Split by relation | 0.211 | 0.146 | 159 MB |
| Split, 11 MiB base, multiplier 4 | 0.234 | 0.155 | 1 MB, and 221 MB one level up |
| **Split, 6 files in level 0** | 0.170 | 0.163 | 169 MB |

**Compression is not the cost**, which was my first guess. 2 shards, 600 s, 600 MiB each:

| Level 0, base level, others | Background cores | Load: flush + compaction, us/row | Files after the load |
|---|---|---|---|
| **ZSTD 1 everywhere** | 0.190 | 8.19 | 661 MB |
| LZ4, ZSTD 3, ZSTD 3 (split by relation) | 0.187 | 7.96 | 661 MB |
| LZ4, LZ4, ZSTD 3 (split by relation) | 0.194 | 4.43 | 830 MB |

The last row makes a load cheaper by leaving a quarter more bytes for every joiner to copy.

**Filters and blocks.** Whole filters halved the lookup of an absent key (11.4 to 7.0 us), but
[sql-read-path.md](sql-read-path.md) removed most of those lookups, and partitions protect data that outgrows memory. 8 KiB blocks did not speed up scans.

## Evening it out

- All shards reached their 20 s flush in the same second. They now take turns, one a second.
- A rate limiter on compaction's **reads** leaves flushes and checkpoints alone. The rate is 12 MiB/s and grows exponentially
  with the backlog, because a linear rule is either bursty in the sale or too slow for a load.
- Shards that flush at one interval also reach their trigger together. The triggers now differ by one file.

16 shards in real time, background cores. The first two changes were not measured separately.

| Static rows a shard, duration | Version | Mean | Worst 60 s | Worst 10 s | Worst second | Read cores |
|---|---|---|---|---|---|---|
| 300 MiB, 600 s; load average up to 200 | Universal | 0.222 | 0.41 | 0.84 | 2.83 | 0.288 |
| | Leveled and paced | 0.243 | 0.36 | 0.95 | 1.33 | 0.282 |
| 100 MiB, 270 s | Leveled and paced | 0.169 | 0.22 | 0.42 | 0.89 | 0.264 |
| | **Different triggers, half the rate's growth** | 0.158 | 0.20 | 0.36 | 0.64 | 0.256 |

The first pair shows no gain in the mean: universal compaction happened to start no full compaction there.

## Result

`095e74f` against `cab5212`, which lacks the last row above, alternately on an idle 32-core machine, three times each. A sale
figure is the mean of three processes with 400, 600 and 800 MiB a shard (2 shards, 600 s, speedup 15).

| | Universal | Leveled |
|---|---|---|
| Sale, background cores | 0.250, 0.198, 0.218 | 0.182, 0.179, 0.176 |
| Sale, worst 60 s of each process | 0.32 to 0.75 | 0.26 to 0.45 |
| Sale, MB written by each process | 435 to 898 | 290 to 543 |
| Sale, read cores | 0.147 to 0.189 | 0.163 to 0.184 |
| Files after the sale, 800 MiB a shard | 977 to 978 MB | 975 to 983 MB |
| **Cost:** load until compaction is idle, compaction us/row | 1.7 to 4.3 | 5.2 to 6.5 |
| **Cost:** `RANDOM`, compaction us/row | 0.64, 0.57, 0.76 | 1.22, 1.22, 1.30 |
| `RANDOM`, scan of 4 rows, us | 74, 69, 72 | 68, 66, 67 |
| `HISTORY` with a 256 MiB budget, MB/s | 101, 129, 119 | 125, 129, 124 |

So random keys cost 0.1 cores more at 160,000 rows/s, and a load pays at once for the merges that universal compaction deferred.
Every file in level 0 holds the shard's state key, so none can be moved down without a rewrite. Nothing here ran on more than 5 GB.

One fault test failed afterwards. It damages a table right after a restart and expects a joiner to find that, but a compaction
that the restart's flush had made due found it first. Its setup now waits until the table files stop changing.

## Static rows that were compacted during the joins

[Twenty joins on one machine](time-account-one-machine.md) cost each serving node 7.4 to 9.7 CPU seconds of compaction into the last level. I ran `bench join --nodes 2 --joiners 1 --data-size 1400MiB --rate 14000 --clients-per-node 200 --insecure --warmup 30s --after 30s --skip-probe`
with RocksDB's log at `INFO`, and summed its events by family and reason. One run each, on a busy machine; each load leaves different files. The cells have the wide family's input, which the sale never changes.

| Variant | Each serving node, from 55 s after the load | The joiner | Shards of the source that kept a backlog |
|---|---|---|---|
| Before | 105 and 103 MB, 2.1 CPU seconds | 0 in its 45 s | Not counted |
| [Sampled keys](space-reclamation.md#inserts-that-counted-as-overwrites) | 0 | 36 MB | 5 of 16 |
| **And `reduce_file_locking=false`** | 0 | 0 | 0 |

**RocksDB 11.8.1 drops compactions.** The second row's joiner compacted files that its source had left alone for 45 s, at scores of 13 to 35. The source's log ended with "Pre-picked compaction repicked files ... no compaction was found necessary", and had 50 such lines.
`reduce_file_locking` is an option of universal compaction and on by default, but it also makes a leveled compaction into the last level pick its files a second time. If that finds nothing, the family is not queued again until its next flush, which a static table never has.
0.3.1 has the same library and option, but one family, which every flush queued again. The first fix alone would have moved that work from the serving nodes to every joiner.

**Wrong guesses.** The load's backlog was paid within 15 s, unless it was dropped. LZ4, the tiers and moves between families took no part. The joiners' wait works: their 3 CPU seconds match the sale's own compaction of narrow rows, 0.05 cores.

**Not changed.** The load itself rewrites 400 to 1,050 MB for 730 MB of files, because the flushes of eight concurrent `COPY` transactions overlap. Whether these two causes explain the 0.20 cores seen on separate machines was not checked.

## Checkpoints

A checkpoint during the sale took 65 to 165 ms and 110 to 140 ms of CPU a shard, mostly to drain and flush its buffers: about 2 CPU-seconds
for a source. Two took 8 and 12 s while other load had raised the disk's fsync time above a second.

## The collector

With a young collection every 0.85 s, the store and the change log make G1 copy 33 MB in each, at about 0.2 ms a MB on idle
cores. The log's cache accounts for about 8 MB (4.6 MB/s, copied twice). The rest is presumably the write buffers' indexes, which are
reallocated at each merge. Nothing was changed:

| Option | Copied, MB | Cost |
|---|---|---|
| Large runs merge at a size ratio of 2 instead of 4 | 28 | Reads 3% more CPU |
| At a ratio of 1.2 | 26 | Reads 8% more CPU |
| `MaxTenuringThreshold=0` | 23 | None seen, but no shorter pauses either on contended cores (11.5 against 11.3 ms) |

## Not built

- **Buffers of 16 MiB** would drop about 15% of the entries and halve the rewrites of the base level, by estimate 0.05 cores, for 256 MiB more heap.
- **A compaction picker of our own**, with tiers for each relation, cannot go below the roofline either, and would bring back whole-table merges.
- **Indexes outside the heap** would end most of the copying, but every snapshot would have to count references to each run.
