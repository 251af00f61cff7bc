# Keeping one node's memory error out of every copy

## Problem

A table file has block checksums and a SHA-256, and a batch has its chained hash. Between the two, a row had none: it stayed for up to 40 s in the write buffer and the memtable,
and for hours in the block cache, from which a compaction also takes its input. One changed byte there became a valid table file. The shard's digest did not notice, because it
covers the mutations that the shard was given. Twenty joiners then copied that file, and all of them "matched a serving node".

## Options

`RowProtectionBenchmark` with 1.2 million entries of 51 logical bytes: orders with a UUID key, and as many index entries. CPU time of all threads in ns for each entry, as the median
of five interleaved rounds. The machine had a load of about four times its cores, so the times are high, and differences under about 7% are noise.

| Option | Write and flush | Compaction | Uncached scan | Uncached get | Cached scan | Cached get | Stored bytes | Covers |
|---|---|---|---|---|---|---|---|---|
| None | 1,158 | 1,042 | 517 | 24,000 | 442 | 10,500 | 32.9 | |
| **`memtable_protection_bytes_per_key=4`** | 1,192 | 1,117 | 500 | 22,000 | 417 | 10,300 | 32.9 | The memtable |
| `block_protection_bytes_per_key=1` | 1,133 | 1,100 | 575 | 30,000 | 467 | 10,300 | 32.9 | The block cache |
| `block_protection_bytes_per_key=4` | 1,092 | 1,142 | 550 | 30,000 | 442 | 10,000 | 32.9 | The same |
| `paranoid_file_checks` | 1,325 | 1,192 | - | - | 400 | 10,000 | 32.9 | Building a block. It fills the cache, so no read was uncached |
| `paranoid_memory_checks` | 1,183 | 1,108 | 508 | 22,000 | 442 | 10,400 | 32.9 | The key order of the memtable |
| A stored CRC32C in each value | 1,183 | 1,050 | 567 | 26,000 | 425 | 10,200 | 38.2 | Everything after the origin, except a missing or stale entry |

The write buffer is Java, and no option covers it. A CRC32C in each record costs this, in ns for a row of 84 bytes (three interleaved runs, each the median of 60 buffers):

| Write buffer | Append | Get | Check and sort for the drain |
|---|---|---|---|
| Without | 115, 115, 121 | 702, 739, 835 | 134, 125, 130 |
| **With** | 138, 133, 139 | 746, 696, 911 | 139, 142, 139 |

## Decision

A checksum at each place where rows wait, and none in the files: the write buffer's records, 4 bytes in the memtable, 2 bytes in the block cache, and the hash of a cached batch before its apply.

- **A join sends no more bytes.** Stored checksums were expected to cost 5%. They cost 16%, because they do not compress and an index entry is short, and a join's time is proportional to its bytes.
  They would also leave out the rows of earlier releases.
- **Replay costs about 65 ns more for each row**, or 1% of a core at the sale's 160,000 rows a second.
- **A read that misses the block cache costs 25% more CPU**, since it hashes the whole block. That is the largest cost, and a new replica pays it while its cache is cold. The cache is also by far the largest
  and longest exposure, so it is accepted. The width makes no difference in time; 2 bytes take 4% of the cache, and miss one change in 65,536.
- `paranoid_file_checks` adds 14% to every flush and compaction for a window of microseconds, and is off.

A failed checksum in the write buffer or memtable reopens the shard, which replays the log. That does not work for the block cache: it is shared, its keys survive a reopening and even a new copy of the file,
and Java cannot evict a block. The node therefore exits, as it does for a cached batch.

## What remains

Rows are unprotected for the micro- or milliseconds in which they move from one of those places to the next, and before the sequencer hashes their batch. A changed key in the write buffer can hide its row from reads until the drain finds it.
Files that an earlier release, a bug or another program has written wrongly are still copied as they are. Only [`verify`](verify-disputes.md) finds those. Comparing contents in each join was rejected: `verify` reads and decompresses all data on two nodes, at about 100 MB/s of logical bytes for each core (the uncached scan above), where the copy moves 1,250 MB/s.
