# Scans over deleted rows

## Problem

A queue is read from its oldest row, and everything before that row is tombstones until compaction brings them to the last level.
Deleting 1,000,000 rows, oldest first and 1,000 at a time, took 77 s against 1 s for 100,000. Under steady expiry of 2,000 holds a
second, reading the oldest took 17 to 52 ms, where PostgreSQL takes 0.8.

## Options

| Option | Verdict |
|---|---|
| Compact files that are dense with deletes | Not built. The write buffer holds up to 20 s of deletes, 40,000 here, which no compaction reaches. The sale's refunds would also trigger it at every flush. |
| RocksDB's conversion of tombstone runs to range deletes | Not built, for the first of those reasons. |
| **Remember the ranges in which a scan found only deletes** | Built. It covers the buffer and the files alike, and costs nothing where no scan meets deletes. |

A scan reports the range between two live rows if it passed at least 48 deletes there, by the buffer's count and RocksDB's per-thread
counter. Later scans open one iterator for each part between such ranges. My first design only moved the start of a scan, and one
stuck row at the head of the queue would have defeated it.

A range is valid from the snapshot that found it. The puts since that snapshot are subtracted when it is added, by reading them
from the active buffer, and each later put narrows it before any snapshot can see that put. A shard keeps 32 ranges. A new range
replaces those inside it except the newest, because a concurrent consumer with a slightly older snapshot would otherwise pay for the
whole scan.

## Limits

- Ranges are not stored. After a restart or a join, the first scan passes all tombstones once.
- RocksDB's deletes are counted only in the first 64 rows that a scan reads from a shard; read-ahead takes over from there.
- A put near the start of a range shortens it to that put, and the next scan pays once.

## Result

One node on four idle cores, through `psql` and `pgbench`, alternately, three runs each.

| | Before | After |
|---|---|---|
| Drain 100,000 rows, 1,000 at a time, s | 1.8, 1.4, 1.5 | 1.2, 1.3, 1.2 |
| Drain 1,000,000, s | Stopped after 45 | 13.7, 13.8, 12.3 |
| `ORDER BY id LIMIT 1` afterwards, third time, ms | 138, 125, 120 | 1.2, 0.9, 0.8 |
| The oldest row while 2,000 a second expire, mean, ms | 18.3, 17.5, 15.7 | 1.6, 1.6, 1.4 |

The old code did not keep up with the expiry. The new figure is twice the 0.8 ms that was measured earlier for PostgreSQL, and is presumably the seeks in 16 shards.

## The cost of 16 shards

"Twice PostgreSQL's time" above compared two machines, and was wrong. Side by side, with an index on the expiry time, the oldest row
took 2.13 to 2.48 ms on a follower of three nodes and 0.33 to 0.37 ms on PostgreSQL. In a profile, about 60% of the scan created, positioned
and freed 16 RocksDB iterators, and most of the rest looked up deleted rows in the write buffers.

| Option | Verdict |
|---|---|
| Keep a pool of iterators | Saves creating and freeing them, 27% of the scan, but not the seeks. Not built. |
| Remember that RocksDB has nothing in the range | Helps only while the whole queue fits the write buffer, as this benchmark's 5 s do and a 10-minute hold does not. |
| Cache a page ahead of the head | Reading ahead can pass any number of tombstones that the query would not have met. |
| **Remember the keys that the last scan read from RocksDB** | Built. That snapshot never changes, so nothing is invalidated, and a shard is opened again only when its head has moved. RocksDB's part of the scan fell from about 60% to 14%. |
| **Extend the range before the head after 12 deletes instead of 48** | Built, with four predecessors so that an older snapshot is covered as long as before. A read passes 6.4 deleted rows in a shard instead of 23.9. |

Both apply only to forward scans of all shards that already skip a range, so no scan within one event takes them. They were timed only together:

| One node, mean ms, three alternating runs | Before | After | PostgreSQL |
|---|---|---|---|
| The oldest row | 1.32, 1.52, 1.68 | 0.91, 0.92, 0.77 | 0.36, 0.30, 0.33 |
| A read by key | 0.61, 0.71, 0.67 | 0.60, 0.64, 0.57 | 0.28, 0.24, 0.27 |

The scan now adds 0.3 ms to a read instead of 0.8. On a follower, a read by key alone takes 1.0 ms, so no faster scan reaches three times PostgreSQL there.
The benchmark's queue fits the write buffer; a longer one is tested for correctness, but not timed.

## The remembered keys were removed

They served only a forward scan of all shards behind a known empty range. No benchmark with a target has such a scan, so they could not gain the 5% that a
mechanism needs to stay, and their 138 lines were deleted without a new measurement. By the profile above, reading the head of such a queue costs up to 0.5 ms more.

## Beside PostgreSQL

Scans skip the deleted rows that an earlier scan has passed, so draining a queue takes linear time. Reading its oldest row takes
2.8 times PostgreSQL's time on one node. On a follower of three it takes 4.3 times, which **misses** the target of 3: any strict read
there already takes three times as long as PostgreSQL's read of the oldest row.

```sh
benchmarks/sql/queue.sh "$PWD/bin/turnstile" 3 15432 20    # launcher, nodes, base port, seconds of expiry
benchmarks/sql/queue.sh postgres 1 15432 20
```

The table has an index on its expiry time. The drain deletes the 1,000 oldest rows in each statement. Under steady expiry, 2,000 holds a
second arrive and live 5 s, one statement deletes the expired ones 20 times a second, and each read runs 100 times a second. Its
mean latency counts from the intended start, over the last 10 s. The figures are the median and range of three alternating runs.

| | PostgreSQL 15, one server | One node | A follower of three nodes |
|---|---|---|---|
| Drain 100,000 rows, s | 0.35 (0.23–0.37) | | 1.02 (0.98–1.12) |
| Drain 300,000, s | 0.93 (0.74–1.02) | | 2.71 (2.65–3.02) |
| Drain 1,000,000, s | 4.28 (3.78–4.94) | | 8.83 (8.59–10.24) |
| `ORDER BY expires_at LIMIT 1`, ms | 0.33 (0.30–0.36) | 0.91 (0.77–0.92) | 1.40 (1.26–1.41) |
| A read by key at the same time, ms | 0.27 (0.24–0.28) | 0.60 (0.57–0.64) | 1.02 (0.98–1.03) |

All processes shared a 32-core AMD EPYC VM without other users, with fsync on. Turnstile ran commit `d6a8162` with TLS and `--memory 4GiB`;
PostgreSQL ran without TLS, and its drains are from an earlier series on such a VM. Round by round, the ratio on one node was 2.6, 3.0 and 2.3.
