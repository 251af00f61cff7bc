# A sorted write buffer in front of RocksDB

All figures come from `StoreBenchmark` (docs/storage.md): 16 shards, 160,000 rows/s in batches of 320, with one thread
doing a node's share of the reads. The 32-vCPU VM was shared, at a load average of 10 to 100, so variants ran side by
side and the measure is CPU time per row. Tail latencies mostly show the other load. Runs are single unless stated.

## Problem

Every node applies every row, and a strict read waits for apply. The first store wrote each pass straight to RocksDB:
5.3 us/row on the apply thread (0.85 cores), and 1.7 ms from append to view.

Roofline for a 68-byte row, from the machine's measured rates: LZ4 decoding and three XXH64 passes take under 0.1 us,
a merge sort of 50,000 fixed-size entries about 0.15 us, and one ZSTD pass at 217 MB/s 0.3 us. So about 0.3 us to apply
and 0.6 us to reach the disk. An earlier profile had put over half of the time in skip list search. Twenty rows per
shard every 2 ms find the processor's caches cold, so the cost is cache misses, not instructions or JNI.

## Tuning the memtable does not fix it

| Change (`RANDOM`), us/row | Apply | Flush | Compaction | Sum |
|---|---|---|---|---|
| None: 21 MB memtables | 5.33 | 0.57 | 0 | 5.9 |
| Each shard's batch sorted | 5.17 | 0.66 | 0 | 5.8 |
| Sorted, in 20 ms batches | 4.63 | 0.61 | 0 | 5.2 |
| 4 MB memtables | 3.80 | 0.81 | 1.10 | 5.7 |
| 4 MB and universal compaction | 3.76 | 0.79 | 1.03 | 5.6 |

Wrong guess: that the sale's ascending keys would be cheap. `SALE` costs 4.6 us/row, because 768 writers append at 768
different positions. The vector memtable (3.7 us/row in the feasibility runs) has no index, so only a joiner could use
it, with a reopen before serving. It was not built, because the buffer below is cheaper and serves both.

## The buffer

Rows are appended to one byte array. Each write sorts its 16-byte index entries (a 13-byte key prefix and an offset)
into an immutable run, and merges runs of similar size. All access is sequential, and a snapshot is a reference to the
current runs, with no call into RocksDB. A full buffer enters RocksDB in key order, in the background.

Apply fell to 0.92-1.0 us/row in every variant. They differ in how the rows reach a table file. The commit "Prototype a
sorted write buffer, table ingestion and RocksDB variants" has the first six.

| Variant | Open old snapshots | Drain + flush, us/row |
|---|---|---|
| 4 MB buffer, `SstFileWriter` and ingestion | 0 | 0.83 |
| 4 MB buffer, one sorted write batch, 4 MB memtable | 0 | 0.91 |
| 2 MB buffer into an 8 MB memtable | 0 | 1.35 |
| The same | 80 | 2.48 |
| 2 MB buffer, 2 MB memtable | 80 | 1.90 |
| 8 MB buffer, 8 MB memtable | 80 | 1.19 |
| 4 MB buffer, drained at once, flushed after each drain | 80 | 1.46 |
| The same, **drained when the next buffer is 40% full** (chosen) | 80 | 1.10 |
| Chosen, but into a 21 MB memtable without the flush | 80 | 1.67 |
| Chosen, but one JNI call per row instead of a serialized batch | 80 | 1.48 |

- **Ingestion lost on simplicity.** It saves 0.08 us/row, but the Java writer cannot write range deletes or several
  versions of a key, so the write batch path would have been needed too.
- **Old snapshots.** If a snapshot kept its buffer, each five-minute transaction would hold up to 128 MB of heap. Spilling
  such buffers to files was considered and not built. Instead the drain stops at each open snapshot and moves it to a
  RocksDB snapshot. Each stop splits the sorted rows, which nearly doubled the cost; delaying the drain until the
  2-second transactions have ended recovers most of that. It does not at higher rates: 2.5 us/row at 320,000 rows/s.
- **JNI** costs 0.38 us/row. A serialized batch gained nothing in the feasibility runs; here the buffer already holds
  RocksDB's record format, so there is no encoding to pay for.
- **What failed: fresh arrays.** Allocating each buffer and serialized batch filled G1's old generation, and a 768 MB heap
  had an evacuation failure every second. Pooling only the buffers left some. Without a large temporary batch there were
  none in 79 pauses, so large serialized batches now borrow a pooled array too, padded with a record that RocksDB skips.
- Merging runs at a size ratio of 4 instead of 2 cost the same and read slightly faster (point read 8.9 against 10.1 us).
- Range deletes and writes larger than a buffer drain it and go straight to RocksDB, so the buffer has no range logic.

## Result

Three rounds, old and new side by side, 8 million rows each. "New" includes the settings of rocksdb-settings.md, and 80
open snapshots that "old" did not have.

| us/row | Apply | Flush | Compaction | Collector | Sum | Apply p50, ms | Scan of 4 rows, us |
|---|---|---|---|---|---|---|---|
| `SALE` old | 5.47, 5.51, 5.92 | 0.43-0.47 | 0.01-0.03 | 0.08 | 6.0-6.5 | 7.5-10.4 | 57-59 |
| `SALE` new | 0.99, 1.07, 1.09 | 0.59-0.61 | 0.02-0.03 | 0.22-0.24 | 1.85-1.94 | 0.34-0.38 | 75-77 |
| `RANDOM` old | 6.35, 6.29, 6.60 | 0.81-0.82 | 0.41-0.45 | 0.10 | 7.6-8.0 | 13.6-16.6 | 56-58 |
| `RANDOM` new | 0.99, 1.00, 1.02 | 1.07-1.20 | 0.77-0.80 | 0.25 | 3.1-3.2 | 0.32-0.37 | 77-82 |

The old apply thread was saturated under this load (50), which inflates its latency; at a load of 11 it was 1.5-1.7 ms.
The costs: short scans are a third slower, the buffers take a fifth of the heap, and the collector works more. The reading
thread's total CPU did not change, because recently written rows are found in the buffer. Apply is still three times the
roofline; its profile is flat (merging runs 28%, creating snapshots 7%, routing 5%), and it falls to 0.7 us/row with
batches of 1,280 rows.

A SQL profile then showed that three of a transaction's ten point reads are catalog rows. The RocksDB snapshot under the
buffers changes only at a drain, so it keeps 256 recent results with no invalidation: a repeated key takes 2.2 us
instead of 7.6.

## A hash index instead of sorted runs

A profile of a replica (4 processors, 74,000 rows/s, 50 s) showed storage at 0.28 of its 0.75 busy cores. The apply thread made 43% of all
garbage, half of it by merging runs and half by decoding batches into objects. Each young collection kept 12 to 24 MB. A lookup did a binary search in each of
about six runs, and on the cluster that was the top Java frame of the SQL threads.

Only scans and the drain need order. So:

- Apply reads the decompressed batch in place, appends each record, and points a pooled hash table at it. Each record links to the key's previous one,
  so a snapshot is still only an offset. The table's slots for 32 rows are loaded in one loop first, so their cache misses overlap.
- A scan sorts the keys that its table has gained since the last scan. `audit` and `orders` are sorted once, in the drain.
- The drain sorts only the newest record of each key. An index entry holds the key's length, so short keys never touch the records.
- Open snapshots are a linked list instead of a tree.

`SustainedSaleBenchmark` with lookups as SQL does them, on an idle machine, alternately, three runs each; 16 shards at twice real time. "After" also lacks the row
cache ([sql-read-path.md](sql-read-path.md)), which is the drain's whole gain: with it, the drain took as long as before.

| | Before | After |
|---|---|---|
| Apply, us/row | 0.63, 0.56, 0.62 | 0.31, 0.34, 0.30 |
| Append to view, p50, us | 355, 309, 337 | 124, 147, 133 |
| The same, p99 | 2,502, 2,089, 2,279 | 1,166, 1,638, 1,079 |
| Drain, us/row | 0.51, 0.43, 0.48 | 0.27, 0.31, 0.30 |
| Absent key, p50, us | 3.2, 2.7, 2.9 | 0.9, 0.9, 0.9 |
| Three rows, p50, us | 3.4, 3.0, 3.1 | 1.5, 1.5, 1.4 |
| Scan of 20 seats, p50, us | 114, 98, 103 | 105, 111, 102 |
| Young pauses in 60 s, ms | 408, 356, 374 | 306, 356, 288 |

Decoding in place and the hash index were not measured apart. In the profiles, at the sale's rate, decoding and routing fell from about 0.029 to 0.018 cores, and
indexing from 0.052 to 0.026. Apply is now at the roofline of 0.3 us above; a seventh of it is waking the thread, and a seventh the four hashes of a row.

**Wrong guess: that the runs were what the collector copied.** Pauses fell by only a fifth. What remains matches the change log's cache, 4.6 MB/s copied twice at 0.2 ms a MB,
which is 0.2% of the time and so below the p99. Scans now pay for sorting, which the table includes; by estimate it is 10 ms if a whole buffer of one table is new to them.

Not built:

- **Applying on the thread that appends** would save the wake-up, about 0.012 cores, but on the sequencer that thread is the commit loop.
- **Flushing every 40 s with 16 MiB buffers** would save an estimated 0.05 cores, and double the replay after a crash, past the 10 s in which a node should serve.

## Paused scans

The drain moved snapshots off their buffers, but not iterators. Six to twelve cursors that were opened at different times retained 135 to 215 MiB each, and ended a
node with `--memory 4GiB`.

| Option | Verdict |
|---|---|
| Charge the buffers to the query's budget | Refuses the third cursor instead of crashing at the sixth. |
| Copy a scan's buffered rows in portions | Frees the heap, but RocksDB's iterator still retains its memtables and every file that compaction replaces. |
| **Each drain closes the inputs of all open scans, which reopen after their last key** | Frees all three, and the read-ahead budget. It costs an uncontended lock for each row, and one seek for each drain. |

The test for it found a second case without any scan: a snapshot taken between a drain and the next write shared the base to which the next two buffers were then added.

## The log is synced first

A replica syncs its log twice a second, and a shard could be flushed in between. That looked harmless, since a shard ahead of its log waits for a peer. The simulator then killed a replica whose
shard was at position 265 and whose log was on disk through 259, and made it the only survivor. `recover` kept 259, the shard no longer matched, and nothing could replace it.

Each write to RocksDB now first makes the log durable through its position. A background drain is usually seconds behind, so only the periodic flushes, checkpoints and writes that bypass the buffer pay for a sync.
Syncing only in `flush` would have missed the memtables that RocksDB flushes by itself.

A copied shard is durable without any such write, so it could still be ahead of its joiner's log until half a second after the joiner served. `Store.setServing` now syncs the log first, at the cost of
at most one sync for each start of service. Syncing at the installation would not do, because the log may not have reached the copy's cursor by then.
