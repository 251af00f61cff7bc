# Reads of a table that exceeds memory

## Problem

A transaction that reads its customer's ten orders through an index, and inserts one with two UUID keys, reached 17,000 txn/s on twelve 8-core VMs: 51 million rows in 7.5 GB,
`--memory 4GiB`, and 2 GB of page cache. The target was 50,000. **It was missed: the same set-up, on other VMs, reached 29,000 to 31,000.** That includes the
[thread for each connection](connection-threads.md). The figures are windows of 10 s without a history check, and the final thread priorities were not run there.

Unless a VM is named, figures are CPU time on a shared machine at a load average of 20 to 70. Variants ran side by side, once. `IndexedOrdersBenchmark` ran one shard of 3.2 million orders with a sixteenth of the cache.

## Roofline

50,000 txn/s leave a transaction 1.6 ms of CPU, the client and the kernel included, at the 6.6 busy cores that these VMs reach.

| Part | Count | Each, us | Sum, us |
|---|---|---|---|
| Disk reads. The ten rows are in ten blocks, and both caches together hold 38% of the blocks. | 7 | 51 | 360 |
| Lookups: a filter of each of five sorted runs (11 us), then one block to read and decompress | 10 | 32 | 320 |
| The customer's index entries, and two uniqueness checks | | | 130 |
| Drain, flush and compaction of all nodes' orders | 12 | 29 | 350 |
| Protocol and commit, as in the sale | | | 400 |

That is 1.56 ms with the measured processor and no client. The VMs' processors differ by a factor of two: the fastest node ran 4,300 txn/s, which is its share of the target, and the slowest 1,700.
The first two rows follow from the schema. Only an index that holds the columns would remove them, and as a default it would double the bytes that a joiner copies.

## Prefix filters

The entry of a unique index ends with the primary key, so its check was a scan that read a block of every sorted run. The filters now also hold the first 19 bytes of each longer key.

| Option | Verdict |
|---|---|
| Store the primary key in the entry's value | A lookup of 11 us, but a second key format, and a rewrite of every unique index. Not built. |
| The relation and first column as the prefix | Would cover integers too. It needs a C++ class, or a call into Java for each compacted key. Not built. |
| **A fixed length** | From 91 to 43 us, and no disk read. What remains is mostly the construction of iterators. It serves UUIDs and text from 15 characters. Old files are scanned as before. |

## Block size

Files of real rows were written again with each setting. A lookup finds its block in the page cache. "Disk" is the CPU time of an uncached read of that size, by `fio`; its repetitions varied by half.

| Block | Bytes of a 104-byte row | Lookup, us | Bytes of a 719-byte row | Write, us | Lookup, us | Disk, us |
|---|---|---|---|---|---|---|
| 16 KiB, ZSTD (before) | 83.2 | 28, 35 | 387 | 3.8, 4.1 | 28, 26 | 68 |
| **8 KiB** | 84.2 | 23 | 404 | 4.5 | 17 | 51 |
| 4 KiB | 86.5 | 23 | 433 | 4.8 | 18 | 38 |
| 2 KiB | 89.5 | 16 | 474 | 6.4 | 14 | |
| 4 KiB, 2 KiB dictionary | 84.6 | 22 | 390 | 8.1 | 23 | |
| 4 KiB, LZ4 | 113.7 | 11 | 533 | 2.6 | 12 | |

**The cost is 1 to 4% more bytes for each joiner**, which includes leaving index blocks uncompressed. I expected a dictionary's entropy tables to make small blocks both small and fast. They made them small, and doubled the cost of compaction.

## The block cache

Every miss entered both caches, so the block cache mostly repeated the page cache. A full cache now admits one lookup in eight. On the VMs it was switched during one run, in which each customer's orders grew by 4%:

| Admitted | txn/s | Disk reads a transaction |
|---|---|---|
| One in eight | 30,700 | 7.0 |
| All, 15 s after the switch | 28,000 | 8.4 |
| One in eight, 18 s after the switch, and faster compaction | 29,000 | 8.0 |

| Tried and not kept | Result |
|---|---|
| One in 32 | No difference on the VMs |
| 40% of the block cache, and the rest as page cache | The same disk reads. I expected compressed pages to hold more, but a block of 5.6 KB occupies 2.4 pages. So the division of `--memory` stays. |
| `HyperClockCache` | 7 and 9% of the reads' CPU, and nothing that the VMs showed. It has no separate pool for filters and indexes. |
| Huge pages for `malloc` | 5% of the reads' CPU, twice |
| A larger thread cache for `malloc` | None |
| Whole filters and indexes, with `HyperClockCache` | An absent key takes 7 us instead of 12, but a miss then reads a whole filter. |
| `multiGet` | 0.3 of 2.2 us for each absent key and sorted run, with 62 keys a shard: under 5% of a bulk insert. A customer's ten rows are in about eight shards, and the library is built without `io_uring`. |

## Two sizes

The same cache of 40 MiB, without the page cache's help in the counts. Each cell is the block reads and the CPU time of one transaction's reads.

| Orders | Release 0.2.0 | Now |
|---|---|---|
| 1 million | 10.8; 0.54 ms | 10.2; 0.44 ms |
| 10 million, with `OpenFileBudget` raised sixteenfold | 17.1; 0.88 ms | 16.3; 0.70 ms |
| 10 million, with the budget of that small cache | 54; 2.4 ms | **71; 2.9 ms** |

In the last row the shard has more files than it may keep open, and each opening reads the file's filters and indexes, which are larger now. A node gets there only with fewer descriptors
than twice its files, or under 128 KiB of RocksDB's memory for each file.

## Compaction

On the saturated VMs, the two threads for the last level waited for a core three times as long as they ran, and the debt grew from 3.3 to 4.3 GB within 35 s. Nice 12 had been chosen by reasoning.
Without thread priorities the debt fell from 2.9 to 0.9 GB in a minute, at the same throughput. Compaction now has the priority of statements, and twice the threads for the last level. Raising the rate limit did little.

| Shape | Compaction, us an order | Reads, us an order | Reusable files after 5, 10, 15 and 20% more orders |
|---|---|---|---|
| **Leveled, multiplier 10** | 26 | 44 | 57, 45, 28, 16% |
| Multiplier 4 | 25 | 47 | 70, 57, 48, 37% |
| First level of 64 MiB instead of 17 | 26 | 42 | 50, 36, 22, 12% |
| Round-robin choice of files | 23 | 42 | 59, 39, 21, 4% |
| Universal (another run, where leveled took 29 and 48) | 17 | 53 | 0% after 19% |

The optimum is flat: one more sorted run costs a node's reads what one less rewrite saves. A multiplier of 4 keeps more files, but lets replaced rows add up to a third to every empty join instead of a ninth.
So **reuse under random keys is unchanged**. Blob files would keep wide rows in place, but compress each row alone, which by the table above adds over 22%. They were not run.
