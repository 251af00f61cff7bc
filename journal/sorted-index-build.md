# Parallel, sorted, resumable index builds

## Problem

The [first online build](sql-index-build.md) reached about 85,000 rows/s on 1.7 cores, and a third of that on 11 million rows. One thread read every row only to find
batch boundaries. Each batch wrote random keys, so compaction rewrote the index again and again, and it conflicted with any update of its rows.
A crash left an invalid index. The target was 500,000 rows/s on eight cores, or 16 us a row, at any size.

Roofline for a row of 750 bytes: 2 to 3 us to read and decompress it, 1 us to sort, and 2 to 3 us to commit, apply and flush its entry.

## Design

1. Read-only transactions scan the table. They cannot conflict. A thread that sees an idle one gives it the upper half of its remaining key space, so nothing is read twice.
2. `EntrySorter` sorts in a quarter of the query memory, and beyond it in one unlinked file with checksums.
3. Transactions of about 4,096 entries write the result in key order, four at a time.

An entry can be hours old when it is written. Writers therefore record each entry that they remove or change in a *deletion log*, and a chunk skips those.
Inserts record nothing. Because a chunk is a narrow range of the index, it reads that range of the log, and for a unique index that of the index, with one
seek each. That replaces a lookup for each row and the final scan for duplicates. After a conflict it reads its keys one by one, so other keys' writers cannot starve it.

No snapshot is held, and no step depends on which node ran an earlier one. The node stores a heartbeat and the first unwritten key each second. After 10 s without one,
another node scans again and writes from that key on. Two builds of one index are safe, so there is no lease.

| Option | Verdict |
|---|---|
| Parallel batches in table order, without the boundary scan | Kept for constraints and primary keys (`RowBackfill`), which have no order to gain. For an index it leaves the random writes, and needs a lookup for each unique key. |
| Sort only what fits in memory, and write it in passes | Not built. At 2 TB it makes about a hundred overlapping runs, and each pass's uniqueness check reads the whole index. |
| Scan each shard by itself | Not built. Read sets are key ranges, and a skewed first column fills few shards. |
| Ingest sorted files on each node | Not built. It bypasses the log and the digests, and a join needs another path. |
| Progress in the table's definition | Every heartbeat would abort every writer of the table. |

**What a takeover loses:** the scan and the sort, which are local. Only written entries are kept.

**The statement's outcome.** A paused statement can find its index published by another node. It must not report `42P07`, so that node leaves the progress record, and
the statement that deletes it reports success. Conversely, a canceled statement whose removal is not confirmed can no longer say "not done", and gives `40003`.

A build in a transaction block is still one thread in one transaction.

## Measurements

`benchmarks/sql/index_builds.sh` on one node with TLS and fsync; `verify` passed after each run. The six cores were shared with other work, at a load average of 80 to 120, so only the
processor times compare. Each cell is wall seconds / the node's processor seconds, for the second build of each kind in a process. The two versions alternated, twice.

| | Orders | `CREATE INDEX` | `CREATE UNIQUE INDEX` |
|---|---|---|---|
| Release 0.3.1 | 712,030 | 2.9 / 5.8; 2.7 / 5.9 | 4.9 / 7.3; 3.3 / 7.4 |
| This build | 712,030 | 1.5 / 4.2; 1.5 / 3.8 | 1.3 / 4.2; 1.7 / 4.6 |
| PostgreSQL 15, wall only | 712,030 | 0.8; 0.4 | 0.5; 0.5 |
| This build, once | 356,015 | 1.3 / 2.9 | 1.6 / 3.2 |
| This build, once | 3,560,151 | 8.3 / 27.2 | 14.5 / 37.1 |

A row costs 5 to 10 us, within the 16 us of the target, and the cost at ten times the rows is 0.94 and 1.16 times as much. The gain is mostly parallelism; the parts were not measured apart.
Beside repeated builds of the largest table, the p99 of 1,000 writes a second rose from 12 to 36 ms (once, none refused), which **misses** the target of twice.
On eight idle cores, the second builds of an intermediate commit took 0.68 and 0.74 s for 356,015 rows, and 6.6 and 7.1 s for 3,560,151, or 480,000 to 540,000 rows/s. Beside its repeated builds, the p99 of 2,000 writes a second rose from 4.9 to 191 ms. Most of that was [the `DROP INDEX` between them](deferred-deletions.md).
On three nodes, another node took over 10 s after a `SIGKILL` of the builder, and published an index of 600,000 rows 10 s later.

## The write p99 beside a build

I expected the scan's priority to be the cause, because a new thread keeps the statements' nice value for up to a second. The experiment 06dfc0fb4 ran variants in turn beside one load of 2,000 txn/s, on 712,030 rows and eight idle cores.
Each cell has three runs. The p99 is the median of about six one-second values.

| Variant | Seconds of a build and its `DROP` | Pauses in 6 to 7 s | p99, ms |
|---|---|---|---|
| No build | | 0 to 2 | 5.2, 5.0, 5.7 |
| Only the schema changes, once a second | | 0 to 1 | 6.3, 6.4, 6.1 |
| 8 threads | 1.16, 1.08, 1.17 | 16 to 20 | 18, 16, 20 |
| 8 threads at nice 12 from their start | 1.12, 1.00, 1.10 | 16 to 18 | 19, 20, 14 |
| The same, only the scan | 0.43, 0.39, 0.44 | 28 to 35 | 17, 19, 20 |
| 4 threads, like all below at nice 12 | 1.16, 1.04, 1.12 | 15 to 17 | 14, 16, 14 |
| **2 threads, and three chunks at a time** | 1.23, 1.21, 1.26 | 13 to 15 | 9.2, 11, 9.5 |
| The same, only the scan | 0.52, 0.48, 0.50 | 23 to 24 | 13, 12, 13 |
| 2 threads, and one chunk of 64 KiB at a time | 2.0, 2.2, 1.8 | 8 to 11 | 8.1, 10, 7.4 |
| 1 thread, and one chunk at a time | 2.5, 2.5, 2.1 | 9 to 10 | 8.6, 7.8, 8.4 |

Priority does nothing. Two threads are nearly as fast as eight, because four others read ahead for them, and the chunks take most of the time.

- `ScanThrottle` lets a quarter of the cores scan while the log advances, and all of them on an idle cluster. A costly index expression or a cold disk makes a throttled scan up to four times slower.
- A long scan reuses its read-ahead arrays. Eight builds without other writes then caused 11 collections instead of 14, and took 19.6 processor seconds instead of 21.1 (once each). Its share of the p99 was not measured apart.

`benchmarks/sql/index_builds.sh` with 512 MiB and 2,000 txn/s, in [these alternating runs](load-cost.md#result). No write was refused, and `verify` passed.

| | p99 alone, ms | Beside builds | Ratio | Seconds of a build: alone; beside the writes |
|---|---|---|---|---|
| 2b17aaaf2 | 9.2, 8.1, 8.9 | 21.9, 19.5, 24.6 | 2.4, 2.4, 2.8 | 1.2, 1.1, 1.1; 1.3, 1.1, 1.4 |
| faf527f22 | 8.3, 8.6, 7.9 | 18.7, 16.5, 19.1 | 2.3, 1.9, 2.4 | 1.0, 1.0, 1.2; 1.5, 1.4, 1.3 |

**The target of twice is still missed in two of three runs.** About two collections a second remain, of 5 ms each, which alone reach 1% of the requests. Slower builds meet it, at half the rate.
