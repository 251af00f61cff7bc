# Spilling queries to disk

## Problem

A sort, an aggregate or a hash join beyond the query memory failed with `53200`. So ordinary reports over two million orders did not run at `--memory 1536MiB`.
The targets were that six such reports finish, within twice PostgreSQL's time, and that they at most double the write p99 of a sale on the same node.

## Design

An operator has three stages (`SpillLimits`): rows as objects up to 4 MiB, encoded rows up to an eighth of the query memory, and a temporary file.
Encoded rows cost the collector nothing, and its pauses are shared with the sale.

| Operator | Beyond its memory | Not built |
|---|---|---|
| Sort, window | `EntrySorter` of the [index build](sorted-index-build.md), with keys that compare as bytes, and now a stable merge in several passes | A second sorter with comparators |
| Aggregate | The groups in the hash table stay there. Rows of other groups are sorted. | Recursive partitioning: more code, and one large group defeats it |
| `DISTINCT` | A sort by value, and a second one that restores the input's order | |
| Hash join, `IN`, set operations | Rows sorted by hash in blocks of 1 KiB, which a probe reads at random | A Grace join. It would be faster beyond the page cache, but changes the order of the outer rows, which plans rely on. |
| `WITH`, buffered results, held cursors | Blocks that are written once | |

**Files have no name** once they are open, so the kernel removes them after a crash. A statement closes those of its operators at its end, whatever the cause.
A start removes a file whose process died between its creation and its unlinking.

**Beyond 512 open files, operators share them.** That count was first an error. Idle cursors fill half of the query memory, each further cursor then spills after 64 KiB,
and one client's 990 small cursors failed every other user's report with `53400`. A quota for each session would only need more sessions. Each operator now writes
extents of 256 KiB in the file with the fewest users. A single file for the node would need no count, but one old cursor at its end would retain all of its space.

**Cursors have a share.** Spilling does not bound idle cursors: on a node with 1 GiB, 271 that had each sorted 2,000 rows filled the query memory, and the sorts of all other sessions failed.
Cursors and suspended portals are now limited to three quarters of it. They can still fail each other, and a result that its client does not read is not counted as one.
The first version missed that very case: `EntrySorter` charged the encoded rows directly to the node's pool, and the test's 60 rows stayed objects. A query's sorter now charges its statement.

**The log comes first.** The files of a node take at most half of the free space above the log's reserve. In the first test run, a test of the memory limit with
100 million rows kept spilling instead of failing, which is why `temp_file_limit` exists too.

**A large join leaves its index.** [The executor](sql-executor.md) had rejected a switch to a hash join, because that puts the inner table in the read set.
`AdaptiveLookup` switches only after 4,096 reads, and at least one for eight rows of the table. By then the transaction conflicts with many of its writers anyway.

## Measurements

`benchmarks/sql/compare_reports.sh bin/turnstile 15432` runs six reports over 2,000,000 orders on one node with `--memory 1536MiB`, where they
[spill to disk](../docs/sql.md#temporary-files), and on PostgreSQL 15 with parallel workers. A statement runs on one thread.
Seconds, as the median and range of three alternating runs on a VM shared with other work (load average 40 to 70), so the figures are rough:

| Report | Turnstile | PostgreSQL | Ratio |
|---|---|---|---|
| Revenue by day | 2.1 (1.1–2.3) | 1.1 (0.9–1.8) | 1.9 |
| Distinct buyers | 2.3 (1.5–2.5) | 1.1 (0.9–1.2) | 2.1 |
| Repeat purchases | 3.1 (2.6–3.6) | 3.3 (2.4–4.0) | 0.9 |
| Running total | 4.1 (4.1–4.1) | 2.8 (2.2–2.8) | 1.5 |
| Sorted export | 7.5 (6.8–7.6) | 3.1 (2.1–3.4) | 2.5 |
| Revenue by customer | 7.6 (6.6–9.2) | 3.1 (2.2–4.1) | 2.4 |

Beside them, the write p99 of a sale at 2,000 transactions/s rose from 6.0 to 14.5 ms, in one run.

All six reports finish, with PostgreSQL's results.
**Both other targets were missed:** three reports take 2.1 to 2.5 times PostgreSQL's time, and the write p99 rose 2.4 times.
Earlier builds, at load averages up to 110, gave ratios of 1.5 to 4.0, and a p99 of 11 and 14 ms alone against 35 and 81 ms beside the reports.

The six reports took 2,716 samples of the statement's thread in the first version, and 2,405 after tuning. The scan's share fell from 31% to 23%:
a small node had read ahead in only some of its 16 shards. Faster decoding of rows and small decimals was measured only together with that fix.
Sorting and writing runs are 11%, and merging 8%. So sorting in the background cannot close the gap: PostgreSQL scans and aggregates in three processes.

During the reports, the collector paused 117 times in 27 s, for 1.6% of the time and at most 23 ms. Three collections were started by a sort buffer of exactly 2 MiB,
which G1 allocates as a humongous object. It is now 2,000 KiB.

## Tests

`differential/spilling.sql` runs with 16 MiB of query memory; without spilling, 17 of its statements fail with `53200`.
`-Dturnstile.spillEarly=true` lowers the limits for every test of the `sql` module.
