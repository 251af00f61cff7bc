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
