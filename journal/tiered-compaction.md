# Wide rows at 2 TB: blob files, leveled, universal or tiered

## Problem

At 2 TB, `shop` compacted 4.1 KB for each write on every node, and replaced 6% of the files in an hour. The targets were 1.5 KB and 3%. Keeping wide rows in blob files was proposed, at the price of more bytes for each joiner.

## Roofline

A transaction flushes 112 bytes of appended orders, 112 of refunded ones at random keys, and about 50 of narrow entries. Appends need one rewrite at most. **The refunds are the cost**, not the appends, as I had first assumed.
Whatever the layout, removing dead rows at a share *d* of the place where they lie rewrites 1/*d* times their bytes. A sweep meets twice the mean share, so a mean of 11% costs about 5 x 112 bytes, or 80 GB of the oldest files an hour.
So no design keeps 97% of its files in a steady state without doubling the dead rows that every joiner copies. It can only do so until the dead rows have built up, which takes 14 hours at 40,000 txn/s.
Above that last merge, each of three levels costs about six rewrites, and a tier costs one.

## Options

`ShopModelBenchmark` ([docs/storage.md](../docs/storage.md#benchmarks)): one shard with everything divided by 256, which starts fully compacted. One run each; these are byte counts, and a projection. Each cell has the bytes compacted for a write, and the bytes in files that
survive an hour. "Later" is hours 15 to 24, to 36 with garbage collection, and to 60 for the last row. Blob rows are 379 random bytes, the size that a trained dictionary gave for real rows; compression at the origin was not built.

| Layout | Hours 8 to 12 | Later | Size at 0, 12 and 24 hours, MB | To fetch after an hour, in hours 8 to 12, MB |
|---|---|---|---|---|
| One family, a flush for each 256 MiB of log (before) | 4,080, 93.9% | 5,180, 90.9% | 468, 579, 653 | 43 |
| [Families](column-families.md), a flush for each 2 GiB | 2,190, 95.2% | 3,170, 91.3% | 468, 578, 655 | 36 |
| And universal compaction of wide rows | 1,690, 94.9% | 3,310, 86.5% | 467, 578, 607 | 37 |
| Or blob files, never collected | 830, 98.5% | 1,020, 98.0% | 530, 656, 781 | 20 |
| Or blob files, the oldest quarter collected | 930, 97.8% | 1,280, 96.2% | 530, 654, 749 | 24 |
| **Or tiered** | **1,220, 97.6%** | **1,930, 94.2%** | 467, 579, 650 | 23 |

Universal compaction rewrote the whole family in hour 22, which left 12% of the files.

At 5.3 GB, where rows are leveled, three intervals of 200 s, side by side:

| Layout | Size at the start and the end, MB | Compacted, bytes | Background CPU, us | Reads, us | To fetch after 200 s, MB |
|---|---|---|---|---|---|
| **Table files** | 315, 608 | 920 | 24 | 136 | 269 |
| Blob files, never collected | 360, 795 | 250 | 14 | 104 | 194 |
| Blob files, the oldest tenth collected | 360, 738 | 380 | 15 | 108 | 256 |

The blob rows' reads omit their decompression, and the origin's 8 us to compress a row. With collection, 16% of the bytes were still dead, against 10% in table files.

## Decision

**Tiered table files.** Time to serve is bytes over the link's rate. At 2 TB and 10 Gbit/s, in hour 12, an empty join would take 32 minutes with table files and 36 with blob files that are never collected. A node that missed an hour would fetch for 75 s and 66 s.
Blob files would win only if returning nodes outnumbered empty ones thirty to one, and with collection they fetch no less. At 5.3 GB an empty join copies 14 to 31% more.
**The price is throughput:** blob files would save a quarter of the reads and 40% of the background work there. The benchmark of commit 8d3fafae has them as options; the product's inventory does not know them.

Commit 8b6d8212 has the first version. Below 8 GiB in a shard there are too few levels for tiers to gain, by calculation, so RocksDB's leveled compaction stays there. It also takes over if level 0 overflows, because only it can stall writes.

The cost is about ten sorted runs instead of seven, or three more filter probes in a lookup; that was not timed. Nothing has run on a real shard of that size.

## The later hours

With [packed rows](stored-bytes.md) an order has 332 bytes instead of 400. `-Dstatistics=true` then showed that **the narrow family was nearly half of the compacted bytes**, and two thirds of the CPU time: 50 flushed bytes became 780.
Each row is one run with the same trigger for level 0, in bytes compacted for a write.

| Variant | Hours 15 to 60 | Hours 15 to 85 | Files that survive an hour, 15 to 60 |
|---|---|---|---|
| Packed rows alone | 1,780 | 1,730 | 94.7% |
| And 32 levels, a sweep that keeps its position, and for narrow rows a base level of 128 MiB and a multiplier of 8 | 1,540 | 1,600 | 95.0% |
| The same with a base level of 512 MiB | 1,660 | 1,700 | 95.0% |
| With 128 MiB, and sparse slices skipped (and LZ4 in the runs) | 1,520 | 1,510 | 95.2% |
| **The same with the multiplier of 10** | 1,550 | 1,510 | 95.0% |

Three runs of the final code, whose triggers differ as those of shards do, gave 1,470, 1,550 and 1,570. At a scale of 64, where a file's metadata matters less, one gave 1,505. **So 1.5 KB is met only in part, and 97% is missed**, for the reason in the roofline.

- **The base level** of 32 MiB was a third of the six flushes that enter it, so every row passed through it and merged with a level ten times as large. It now grows with the family. The multiplier stays, because a smaller one leaves more dead rows for joiners to copy.
- **The runs ascend.** A new run lies above all older ones, and no file can be moved down, so each final run uses up a level. With 20 levels one run reached level 1 after 50 hours, and then merged its five newest runs again and again: up to 1,950 bytes a write for those merges alone.
  All runs are now merged into the deepest level at that point, and 32 levels make it rare. The sweep keeps its position across that merge.
- **Sparse slices.** The file that spans from the last refunded order to the newest appended one cost up to 6,500 bytes a write in its hour. A slice must now hold half of the runs' mean share, and the skipped files are merged with each other.
- A larger `max_compaction_bytes` for narrow rows (1,490 bytes instead of 800) and `kOldestSmallestSeqFirst` (no change) did not help. Tiers for narrow rows would halve their bytes by calculation, but double the seeks of every index scan.

## Wrong guesses

- **Trivial moves.** Leveled compaction already moves appended rows after one rewrite. The Java binding cannot move a chosen file, so tiers rewrite them twice, and still win.
- **Slices of one file** of the oldest run cost 2,550 bytes in the later hours: the files of the other runs end elsewhere, so each slice rewrote its neighbors too. Slices of 16 files of a quarter of the size cost 1,900 to 2,000.
- I took a spike of 6 KB for a slice across a gap. It was one file with the last refunded order and the first appended one, which spans all orders in between. `compactFiles` cannot end a file there, so that part of a table is rewritten once or twice in each sweep.
  Wide files now end at relation boundaries, so that a static table between two busy ones is not.
