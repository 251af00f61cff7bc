# What a loaded row costs

## Problem

A load of `shop` by `COPY` should be as fast as PostgreSQL's on the same cores, and a migration's copy as fast as `pg_dump | psql`. On a busy machine they took
[13 to 19 s against 7 to 9](copy-key-checks.md), and [20.6 against 13.8 s](subscriptions.md#speed).

I expected a serial stage, and found none. For 512 MiB on eight cores the node takes 36 to 42 processor seconds and the generator 10, which keeps six to seven cores busy. The busiest single
threads, the sequencer's and the origin's, are in use for a third of the time. **The limit is therefore 46 / 8 = 5.8 s, and PostgreSQL's 4.5 s would need a node that takes 26 s.**
The compilers take 6 s of that, and 8 s at three times the size.

At 1.5 GiB, 26% of the node's samples were the store's lookups for the three key checks. Two causes were mistakes:

- **The narrow family's memtable had no filter,** because [narrow rows are flushed after each drain](column-families.md). That is false beside wide rows, whose size then decides the flush. Each unique check searched a skip list of many drains.
- **A [row page](row-pages.md) of a table with a one-column key had two rows.** Its 32 adjacent keys are spread over 16 shards. The foreign key check searched eight times as many pages as intended, and still reached RocksDB for most rows.

## Options

Samples of one 1.5 GiB load each, on a saturated machine. They are scaled so that the unchanged `TableWriter.putRow` is equal; the whole node had 36,000 before.

| Option | Samples | Share of the node | Verdict |
|---|---|---|---|
| **A filter in the narrow memtable** | The unique check's reads: 4,130 to 2,340 | 5% | Kept. Its cost in the sale's drain was not measured. |
| **A page's group grows with the shard count, up to 256 keys** | The foreign key check: 5,290 to 2,280 | 8% | Kept. A table that exceeds the page cache gains less. |
| A fixed group of 256 keys | The same | | With few shards it exceeds a page, and every fifth lookup would scan it again. |
| A commit's buffer sized ahead | The origin's thread: 1,910 to 1,710 | Under 1% | Built in 231ab2702, and reverted. |
| A hash table in the write set, which sorts only for a scan or the commit | The tree has 2,000 | About 3% by estimate | Not built |
| A hash table in front of the pages' skip list | It has 1,000 | About 2% by estimate | Not built |
| Faster token packing and number parsing | They have 1,500 | About 2% by estimate | Not built |

Three alternating loads of 1 GiB, at a load average of 120 to 230, as the node's processor seconds over the generator's. They agree only roughly:

| Neither | The filter, with the sized buffer | Also the groups |
|---|---|---|
| 5.1, 5.5, 5.3 | 5.1, 4.4, 5.2 | 5.3, 4.5, 4.5 |

## Result

`benchmarks/sql/index_builds.sh` and `benchmarks/postgres/time_bulk_work.sh` with 512 MiB, alternating, on eight cores of an AMD EPYC VM with under 0.5 s stolen. One node, with TLS and fsync.
A migration benchmark ran on eight other cores and the same disk. PostgreSQL was also faster in the second row's runs, so part of the difference is noise.

| | Seconds | The node's processor seconds | PostgreSQL 18, seconds |
|---|---|---|---|
| 2b17aaaf2 | 8.5, 7.7, 8.6 | 41.9, 36.6, 41.2 | 6.7, 5.1, 5.7 |
| faf527f22 | 7.5, 7.2, 7.4 | 35.5, 34.0, 34.5 | 5.5, 4.5, 5.3 |

**The target is missed: the load takes 1.4 to 1.6 times PostgreSQL's time.** The rest of the profile is flat. A row of 750 bytes allocates 20 KB, in about twenty copies between the socket and the write buffer,
of which none is over 8%. Equal speed needs a load that does not pass each row through the write set and the log.

A migration's copy checks no foreign key, so it gains only the filter. Before these changes, one run at a load average of about 40 took 6.9 s and 34 processor seconds for 587 MB, against 6.8 and 8 for `pg_dump | psql`.
It is thus equal only with about six free cores. On saturated cores it took twice as long.

## Two sizes

`workload init --load-connections 16` at `5b5b282c`, once each, into one node with `--memory 4GiB` on 16 cores, without TLS. Another load ran on the other 16 cores and the same disk. Written bytes are the kernel's `write_bytes`, 6 s after the load.

| Mix | Logical GB | Seconds | The node's CPU seconds for a GB | Written for a logical byte |
|---|---|---|---|---|
| `sale` | 0.89 | 7.6 | 68 | 0.89 |
| | 8.6 | 52 | 50 | 1.05 |
| `shop` | 0.89 | 9.2 | 103 | 1.06 |
| | 8.6 | 103 | 131 | 1.60 |

`sale` is linear. In `shop` a GB costs 27% more CPU time at ten times the size. On a busy machine, the growth was in the statement threads and in compaction; the likely cause is that its two random indexes gain a level, which each key check searches and compaction rewrites.
Nothing was changed. [Staged loads](staged-load-bytes.md) write far more.
