# The bytes of a snapshot

## Problem

Twenty joiners are limited by the snapshot's bytes over the link's or the disk's rate. 12.9 GB of the sale's rows were 7.7 GB of files, and an
[earlier search](rocksdb-settings.md#stronger-compression-of-the-last-level) of ZSTD's settings had found 5% at most.

## The floor

The entropy of a row, counted from its generator:

| Part | Past order of the sale, bits | Order of `shop`, bits |
|---|---|---|
| 3.5 tickets, each with a UUID and a barcode as text; the first seat | 1,492 | 1,492 |
| Payment token | 360 | 360 |
| UUID columns | 122 | 196 |
| Name, email address, postal address | 98 | |
| User agent and numbers | 45 | 59 |
| **Sum, bytes** | **265** | **263** |
| Stored before, bytes | 437 | 404, and 59 for two index entries and the share of a customer |

So 12.9 GB cannot take less than 4.4 GB. Nine tenths of the entropy is random bits written as hexadecimal or Base64 text. Filters and block indexes are 3 bytes of a row, sequence numbers
2 to 3 until its first compaction into the last level, and the sale replaces no past order. Under `shop`, replaced orders are 9 to 11% of the files.

## Options

`CompressionBenchmark` wrote 64 MiB of loaded rows again with each setting. Bytes are exact. Times are CPU microseconds for a row at a load average of 25 to 110, and the range of up to three runs;
a lookup finds its block in the page cache. "Packages" is real data: Debian's package index, one JSON document a row. Blocks are 8 KiB and ZSTD's level is 1 unless stated.

| Variant | Sale, bytes | `shop`, bytes | Packages, bytes | Sale: compaction | Sale: lookup |
|---|---|---|---|---|---|
| Before | 437 | 404 | 275 | 6.6 | 24 |
| Packed tokens | 402 | 353 | 262 | 4.3 to 6.8 | 14 to 20 |
| And LZ4 instead | 412 | 362 | 294 | 6.3 | 15 |
| And level -1 | 403 | 353 | 281 | 4.3 | 15 |
| And level 3 | 391 | 347 | 254 | 7.3 | 15 |
| And level 6 | 388 | 342 | 243 | 14 | 14 |
| And level 19 | 381 | 339 | 240 | 200 | 19 |
| And blocks of 16 KiB | 384 | 339 | 234 | 5.1 | 23 |
| **And a dictionary of 8 KiB from each file's first 256 KiB** | **372** | **331** | **237** | 5.8 | 14 |
| The same with 32 KiB | 374 | 330 | 231 | 6.6 | 16 |
| A dictionary of 8 KiB from the whole file, level 3 | 364 | 327 | 225 | 10 | 16 |
| The same, trained | 361 | 324 | 218 | 12 | 27 |
| The same untrained, with blocks of 4 KiB | 372 | 334 | 252 | 12 | 13 |

**Packing** (`TokenPacker`) stores a text's UUIDs and random hexadecimal and Base64 tokens as bits. It runs once, at the origin, so the log, the write buffers and the block cache shrink too:
an uncompressed order of `shop` from 719 to 609 bytes. A column is unpacked only if a statement needs it. ZSTD then finds no gain in coding the literals, which is why compaction and lookups get cheaper.

**The dictionary** spends that gain in compaction again. It is for the wide family only; narrow relations changed by -6 to +1%. RocksDB keeps it in the block cache. A compaction or an uncached scan of a file whose dictionary has been evicted
reads it again for each block, which took 1 us a row more. It does not affect the reuse of files.

Other real data, in bytes a row:

| Rows | Before | Packed | And the dictionary, where the rows are wide |
|---|---|---|---|
| Git commits with their file hashes | 802 | 743 | 718 |
| `md5sums` of Debian packages | 34.9 | 33.4 | |
| `RECORD` lines of Python packages | 47.5 | 47.1 | |
| Paragraphs of Java source | 129.8 | 129.8 | 126.7 |
| Paragraphs of Markdown | 123.6 | 123.6 | |

## Wrong guesses

- I expected packing alone to reach 345 bytes in the sale. Its tokens do shrink to 253, but the other 149 are now stored without entropy coding: one code table cannot serve both random bytes and names.
- The first rule took any word with both cases for Base64. It cost source code and prose 0.5 to 0.9%, because a few such words enlarge each block's code table. A token must now contain a digit.

## What stands in the way

372 bytes are 1.4 times the floor. The rest needs a model for each column, applied to each row alone, which by calculation gives about 315. It was not built: the generator's rows are independent, which is the best case for it,
while real neighbors resemble each other (larger blocks save the packages 11%, and the sale 4%), and a coded row hides that from the block compression. Every reader of a row, the log's included, would also need the model.

Level 3 with the dictionary saves another 2% for twice the compaction. A setting for the last level alone misses loaded files, which move there without a rewrite.
