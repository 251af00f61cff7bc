# Row pages: often read ranges without RocksDB

## Problem

RocksDB took 42% of a seat map's connection thread, and 22% of a point read's, with all data in the block cache. A seat map creates an iterator, seeks in every
sorted run, and makes several JNI calls for each of its 50 rows.

## Options

| Option | Verdict |
|---|---|
| A hash table of rows that the drain writes through | [Built and removed earlier](sql-read-path.md#the-row-cache-was-removed): it cost the drain as much as the reads gained, and served no range |
| Results for each applied position, as for [`SKIP LOCKED`](hot-rows.md) | Not built. During a sale the position changes every 2 ms |
| A cache above the write buffers | Not built. Apply would look up every row of every node's writes, and entries would need versions |
| **Ranges of RocksDB's own contents, below the write buffers** | Chosen. Those change only in a drain, every few seconds, whose rows are sorted: two binary searches find a page's changes |

- A page has all rows of a key range in one array of at most 8 KiB, so the collector sees five objects instead of a hundred. It also proves which keys are absent.
- A drain rewrites a changed page only if a read has used it since the last change, and otherwise drops it. Its work is thus bounded by the reads, which the old cache's was not.
- A scan is recorded at its second miss, as far as its caller reads. Reading a whole page ahead would make `LIMIT 1` pass any number of tombstones.
- Five lookups among 32 adjacent keys load those keys, which costs about as much as the five lookups did.
- A new page yields to those that it partly overlaps. Otherwise the groups of 32 and the sections of 50 would evict each other.
- Each use checks a CRC32C, [as everywhere that rows wait](row-protection.md). `verify` reads past the pages.

Reverse scans are not cached. A range deletion or a write that exceeds a buffer drops all pages of its shard.

## Result

**My first version expired every page after 10 s without a read.** The sale has 19,200 sections, so at 2,000 seat maps a second most reads still reached RocksDB. One node on
saturated cores, open loop, both builds side by side, process CPU time without the compilers in three windows, in us:

| | Without pages | With expiring pages |
|---|---|---|
| Seat map, 2,000 a second | 389, 366, 376 | 351, 331, 335 |
| Point read, 3,000 a second | 195, 207, 193 | 183, 195, 179 |

Pages now expire only while the cache is nearly full. `benchmarks/compare_reads.py --nodes 1`, with a temporary switch in the running node: 2 million rows, TLS, 96 closed-loop pgbench clients,
three cores for the servers and three for pgbench, partly shared with other work. Three alternating windows of 3 s, in 1,000 strict reads a second, with the node's CPU time in us.
pgbench does not check the answers.

| | Without pages | With pages | PostgreSQL 15 |
|---|---|---|---|
| Seat map | 4.1 (392), 6.2 (239), 9.4 (202) | 12.4 (147), 10.9 (139), 12.6 (135) | 11.6, 10.4, 13.4 |
| Point read | 53.4 (56), 58.2 (52), 51.5 (49) | 54.8 (55), 49.1 (50), 55.4 (52) | 33.1, 35.9, 40.4 |

Seat maps take a third less CPU time than in the best window without pages; the first two of those were probably still compiling. They reach PostgreSQL's rate on one node, where a read index needs no
network. Three nodes, PostgreSQL 18, and reads beside the sale were not measured. With all 200,000 rows of a smaller table in pages, storage is 10% of a seat map's thread, and encoding the rows 14%.

**Point reads gained nothing here**, and 6% in the first comparison. They are spread over 62,500 groups, which do not all fit in the cache's 64 MiB; I did not measure the hit ratio.
