# The read path: key gaps, a row cache and read-ahead

## Problem

The sale spent 160 to 270 µs a transaction on the SQL threads of 4-core VMs, and a full scan was 14 to 44 times slower than
PostgreSQL's. The goals were half the first, and a fraction of the second. **The first was missed: isolated runs show about
10%.** Scans became 2.7 to 4.7 times faster.

A profile (async-profiler, with native and kernel frames) of one node at 3,300 txn/s, after 1.2 million transactions, on 4
cores of a shared machine:

| Part of the SQL threads' 245 µs | µs |
|---|---|
| Parking idle carrier threads, waking others, monitors | about 75 |
| Uniqueness checks of `audit` and `orders`, whose keys are absent | 44 |
| Reads of seats and orders by key | 33 |
| Iterators: the 3.5% that use `SKIP LOCKED`, and seat maps | 16 |
| Catalog rows | 8 |
| Everything else: operators, encoding, digests, commit plan, protocol | about 70, flat |

Almost all of it is cache misses. A transaction runs every 300 µs, so a RocksDB lookup finds the filter index, the filter and
the block of each file cold. Wrong guesses: digests, plan lookup and JNI crossings were each a few µs at most, and I found no
sign of tombstones in lookups. The read set is already one hash for each key, so it was left alone.

## Key gaps

An insert must prove that its key is absent, and asked the filter of every file. `KeyGaps` remembers, for a key prefix, the
range after its last key. It is found by one reverse seek at the prefix's second absent key, and each drain narrows it by a
binary search in the drained rows, so apply pays nothing for each row. By itself it cut the checks from **44 to 6.6 µs** (one
profile each). Random keys, as in `purchase.sql`, gain nothing. A shard keeps at most 512 gaps, and drops the unused ones at
each drain. The seek passes all tombstones above the last key, once; that cost after a bulk `DELETE` was not measured.

## Row cache

A cache that only reads fill would warm slowly, because a node executes a twelfth of the transactions and all others invalidate
it. So the drain thread writes the rows of every relation that has been read by key through to a hash table outside the heap.
Versions keep old snapshots from seeing newer rows. I first estimated that the drain would lose what reads gain, and nearly
did not build it. `SustainedSaleBenchmark` has a cluster's ratio of writes to reads. With its scan replaced by two lookups, as SQL does
it, 360 s at six times real time, one run each, side by side:

| | Without | With |
|---|---|---|
| Two seats in the last 120 s, p50 / p99, µs | 25.5 / 147 | 6.3 / 17 |
| Reading, cores of one node, mean with warm-up | 0.118 | 0.069 |
| Drain, µs a row | 0.28 to 0.32 | 0.45 to 0.49 |

The drain costs 0.027 cores at 160,000 rows/s, and more where `orders` is read too. So the net gain is a few hundredths of a
core with 12 nodes, and by extrapolation none with 32. It stays because it moves the work off the transaction's path and cuts its tail.
It takes an eighth of RocksDB's memory, at most 256 MiB. Removing the version check, or the check against a running drain,
makes `RocksDbEngineTest` fail.

## Result for short transactions

`8fb9a26` against `4f65b77`, alternately on an idle machine, with one node and `--memory 2GiB`. The second commit also has
leveled compaction and other event loops, so this is not these two changes alone. µs of the SQL threads at 3,300 txn/s:

| Load | Before | After |
|---|---|---|
| Sale after 0.7 million transactions, 8 cores | 157, 145, 140 | 140, 134, 132 |
| Sale after 1.4 million, 4 cores | 139, 128, 163 | 128, 113, 124 |
| `purchase.sql`, 4 cores | 133, 133, 171 | 129, 133, 148 |
| `seat_map.sql`, 4 cores | 215, 225, 259 | 232, 224, 248 |

The third old run on 4 cores waited for the host's processors. The two pgbench scripts did not change, and were not profiled.

The profiles on the shared machine had promised more: statement execution fell from 134 µs to 92 with gaps, and to 40 to 66
with everything. But those last figures are at 6,000 txn/s, where caches are warmer, and the other load varied. The likely
reason for the difference is that a short run on an idle machine has few files and cheap misses, so there is less to remove.
A long run on the cluster would decide that.

Over an 11-minute sale at 6,000 txn/s, during which `audit` grew from 2.0 to 5.9 million rows, execution took 48, 66, 40, 43 and
58 µs. It rose and fell with the network threads' cost, that is with the machine's load, and showed no trend. A sixth sample
was lost: the node nearly stopped for 30 s while the machine's load average was above 400, and writes timed out. The cause
was not established. The check passed.

What remains is flat. Thread wake-ups are the largest part, and only running short statements on the network thread would
remove them. Then come the iterators (8 to 15 µs) and the binary searches in the write buffers (8 µs).

## Scans

Each row made up to six JNI calls and took two locks, and a priority queue compared whole keys of 16 shards.

| Option | Outcome |
|---|---|
| Batches of up to 128 KiB, read ahead by other threads | Built. It starts after 64 rows of a shard, within a node-wide budget. Rows that exceed a batch are read directly, so large rows take no more memory than before. |
| A tournament tree on 8-byte prefixes | Built. The merge is 3 to 5% of the query's thread. |
| An unordered scan, shard by shard | Not built. It would save only that, and would need another form of range validation. |
| No digests in read-only statements | Not built. They are 6 to 8%, and a later statement of the transaction can still write. |
| Copying each row out of the batch on request | Failed: 21% of the query's thread was `arraycopy`, presumably waiting for lines that another core had written. Copying 64 rows in one loop made it 3%. |

The two built changes were not measured apart. Smaller ones came with them: `LIKE` searches for the character after `%`,
column references skip an interface call, and `COPY TO` appends whole fields. The same two commits, three alternating runs on
an idle machine, 8 cores, 1,000,000 rows, in milliseconds:

| Statement | Before | After |
|---|---|---|
| `count(*)` | 1,219, 1,335, 1,299 | 264, 275, 275 |
| `LIKE` | 2,034, 1,292, 1,644 | 444, 427, 409 |
| `GROUP BY` | 911, 919, 1,447 | 443, 341, 322 |
| Top 100 | 1,154, 1,038, 984 | 346, 410, 369 |
| Join by primary key | 2,370, 2,411, 2,599 | 908, 826, 820 |
| `COPY TO` | 4,457, 4,477, 4,959 | 3,107, 2,922, 2,746 |
| Join of 2% by secondary index | 289, 318, 338 | **387, 567, 411** |
| The checker's `GROUP BY` on 0.7 million `audit` rows, third execution | 906, 936, 998 | 541, 490, 421 |

The join by secondary index became slower. It follows two index builds, and took 125 ms when repeated later on a quiet
node, so background compaction is a suspect; that was not confirmed. `audit` gains least, probably because its rows come from one shard at a
time, so that only one thread reads ahead. The query's thread is now the limit, with decoding at 30% and nothing else large.
Only aggregating each shard in parallel would reach PostgreSQL.

## The row cache was removed

With the hash-indexed write buffer ([write-buffer.md](write-buffer.md)) I measured the cache again, on and off, side by side, once.

| | With | Without |
|---|---|---|
| `SustainedSaleBenchmark`, 180 s in real time: reading, cores | 0.116 | 0.134 |
| Drain, flush and compaction, cores | 0.161 | 0.136 |
| Three lookups in the last minute, p50 / p99, us | 3.5 / 124 | 3.5 / 181 |
| One node, sale at 4,000 txn/s: process CPU, us a transaction | 205 | 202 |
| The same node, `point-read`: process CPU, us a query | 44 | 44 |

The last two rows ran at a load average of 150, and did not sustain their rates. Nothing shows a gain from end to end, the tail that
the cache cuts is 1% of a commit, and its cost lengthened the drain's bursts by 40%. Its memory went to the block cache.

## Narrow ranges of a first key column

Ten `k BETWEEN x AND x + 5` under `OR`, as in sysbench's `select_random_ranges`, opened 160 iterators, because a range over the first
key column can have rows in every shard. Up to eight integers are now read one by one, each from its own shard. On 500,000 rows and a
three-node cluster, the node's CPU time for a query fell from 3.78, 3.98 and 3.81 ms to 1.79, 1.85 and 1.82 ms, and eight clients rose
from about 820 to 1,700 queries a second. The machine was shared (load 65 to 100), and the versions ran one after the other. PostgreSQL
ran 13,000 a second there, so 60 iterators are still the cost.

## Beside PostgreSQL

```sh
source CLUSTER_DIRECTORY/env   # or set PGHOST, PGPORT, PGUSER and PGDATABASE
benchmarks/sql/time_statements.sh 1000000
```

The 1,000,000 orders have seven columns, and are 115 bytes each as `COPY` text. There are a tenth as many customers. The
script prints a checksum of each result; they were equal on both systems.

| | Setup |
|---|---|
| Machine | 4 cores of a 32-core AMD EPYC VM, shared with other work (load average 94 to 150), so the figures are rough |
| Turnstile | Commit `729a6ae`, one node with `--memory 6GiB --insecure`, fsync on |
| PostgreSQL | Version 18, one server, `shared_buffers=1GB`, fsync on, default parallel workers |

Milliseconds: the median and range of three runs, with the systems alternating.

| Statement | Turnstile | PostgreSQL | Ratio |
|---|---|---|---|
| `COPY FROM` | 5,479 (5,200–5,982) | 3,117 (3,008–3,753) | 1.8 |
| `COPY TO` | 3,654 (3,456–3,824) | 996 (888–1,007) | 3.7 |
| `count(*)` | 333 (284–425) | 47 (44–55) | 7.1 |
| Scan with `LIKE` | 535 (392–647) | 105 (91–157) | 5.1 |
| `GROUP BY`, 200 groups | 375 (336–574) | 100 (100–113) | 3.8 |
| `ORDER BY` without index, `LIMIT 100` | 526 (424–540) | 56 (56–59) | 9.3 |
| Join of all rows by primary key | 1,398 (1,302–1,437) | 310 (302–338) | 4.5 |
| Join of all rows without index | 1,332 (1,197–1,361) | 343 (282–356) | 3.9 |
| Join of 2% by secondary index | 348 (311–637) | 77 (75–82) | 4.5 |
| `UPDATE` of 10% | 815 (619–890) | 2,144 (1,917–2,272) | 0.4 |

- Up to four background threads read ahead in the shards of a long scan, so it uses about two cores. When a node's
  read-ahead memory is in use, further scans read on their own thread and are slower.
- A `COPY FROM` above 8 MiB is [staged](../docs/transactions.md#large-transactions). Its rows are moved in the
  background, which can overlap the statements that follow in this script.
