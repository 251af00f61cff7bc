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

Pages now expire only while the cache is nearly full.
