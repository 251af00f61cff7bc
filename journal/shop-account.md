# Where a write of `shop` spends its time

## The account

Commit `8d3fafae` on the reference set-up: twelve 8-core nodes with their writers, 8.6 GB of logical data, `--memory 4GiB` and 1.6 GB of page cache. One run; CPU time of all nodes for one write while 40,000 txn/s were offered.
Thread totals are the kernel's, and the statements' shares are from profiles of two nodes.

| Part | Measured, us | Least, us | How the least is counted |
|---|---|---|---|
| Reading 3.1 orders | 340 | 110 | 13 us for a block from the page cache, and 45 more for the half that no cache holds |
| The customer's index range, key checks, seats and holds | 145 | 40 | One cached block for each of about four reads |
| Executor, protocol and TLS | 275 | 275 | Not storage |
| Commit path | 148 | 148 | Not storage |
| Apply and drain, on twelve nodes | 88 | 50 | 1 us for each of four mutations |
| Flush and compaction, on twelve nodes | 229 | 140 | One flush, and the rewrites that keep dead rows at an eighth |
| Statistics and scrub | 47 | 10 | One hash of each new file |
| Compiler and others | 48 | 0 | |
| **Sum** | **1,320** | **770** | |

The closed-loop peak was 46,300 txn/s at 1,136 us, but the offered 40,000 was **missed** (38,200). Each node must carry its twelfth, and the slowest, with 1.6 of its cores stolen, peaked at 2,700 of 3,333.
So that node needs a fifth less CPU for a write. The others had two idle cores.

Within the statements, the kernel's file reads are 17%, thread handoffs 8%, `malloc` 4% and decompression 6%; no other function reaches 2%. Compression and decompression were half of flush and compaction.

## Changes

| Change | Effect by itself |
|---|---|
| [Packed tokens and a dictionary](stored-bytes.md) | An order takes 15% less of the block cache and 18% less of the page cache. A lookup from the page cache takes 13 us instead of 21. Compaction is about a fifth cheaper. |
| **LZ4 above the last level**, once a shard's wide rows are written at scattered keys | RocksDB's threads took 34.3 us for a write instead of 40.4, which is 73 us on twelve nodes, or 6% of the peak's write. The files were 614 MB against 612. |

The second row is two nodes of 1 GiB side by side for 150 s, each with 1 GB of `shop` at 2,500 txn/s, once. A real order takes 2.0 us and 365 bytes with LZ4, and 5.2 us and 331 bytes with ZSTD and the dictionary.

`ShopModelBenchmark` at the reference size, side by side, for 800 s at 40,000 txn/s:

| Variant | Background CPU on one node, us | Verdict |
|---|---|---|
| ZSTD with the dictionary in all levels | 17.0 | Stays for appended rows |
| LZ4 above the last level, in all families | 13.7 | Narrow rows gained nothing: their larger files fill each level sooner |
| ZSTD at level -1 above the last level | 12.8 | RocksDB moves a file to the last level unless the algorithm differs, so loaded rows would never get the dictionary |
| Tiered compaction at this size (another run) | 19.6 against 18.2 | It also replaced nearly all files |
| A base level of 128 MiB for wide rows (another run) | 2 us less of 22 | It only postpones the last level: 18% of the bytes were dead instead of 9 |

LZ4 is not for all wide rows, because a fifth of a loaded table stays in the upper levels. By calculation that would add 2% to the sale's snapshot, and 6% for JSON documents.

## What stands in the way

The ten earlier orders are in ten blocks, and a refund rewrites 330 bytes to change one. Two designs would remove that. Neither was built; the figures are calculations.

| Design | Gain | Cost |
|---|---|---|
| Store long text under a second key, as TOAST does | The narrow parts of all orders fit in the caches, and text is never compacted again: about 220 us | A second key adds 3 to 5% to every snapshot, and reading a whole cold row takes two disk reads |
| Log and store an update as a patch, with RocksDB's appending merge operator | About 80 us, and no dead rows | A fourth kind of mutation in the log, the digest, the write set and the write buffers |

## Second account: 0.4.1

**The target of 1,000 us is missed, and nothing below was kept.** On the reference set-up, `5b5b282c` took 1,640 us for a write in one run, and reached 32,200 of 40,000 txn/s. Its hosts withheld 1.1 cores of a node, which the threads' clocks include.
Statements took 1,020 us, and flush and compaction 250. On the steadiest node, statements took 880 us, against 290 in `sale`: **cold reads are about 590 us of a write.**

One node with the same data and memory shows their parts. A script dropped 65% of its table files from the page cache each second. Shares of the statement threads, in one profile on a busy machine:

| Part | Share |
|---|---|
| A lookup's data block: the kernel's read, with the wait's context switch | 12% |
| Its allocation, decompression, checksums and the block cache | 13% |
| The filters and indexes of the sorted runs above and around it | 17% |
| The exception that reports a cache-only miss, in C++ and Java | 6% |
| The rest of the lookups | 10% |
| Range scans | 13% |
| Executor, protocol and scheduler | 29% |

Five such nodes then ran side by side on an idle 32-core machine, each with its generator on five cores, at 3,333 txn/s without TLS or a history check. The variants changed cores in each of three rounds, and the machine lost 32, 8 and 5 CPU seconds to its host.
The baseline had a backlog in the first round. Each cell is the statement threads' us for a write, over 25 s:

| Variant | Rounds | Median | Share of a write of 1,320 us |
|---|---|---|---|
| `5b5b282c` | 775, 777, 768 | | |
| After consecutive misses in a relation, up to 63 lookups hand off without the cache-only attempt | 734, 734, 714 | -5% | 3% |
| Huge pages for `malloc` | 735, 734, 687 | -5% | 3% |
| Whole filters, indexes and dictionaries pinned in the cache | 761, 767, 746 | -2% | 1% |
| All three | 695, 663, 682 | -12% | 7% |

The first two together then ran on half of the twelve reference nodes, in two checked runs at 28,000 txn/s with the halves swapped. Each node was compared with itself, except for two starved ones: **statements took 6% less by the median, and the whole node 4% less.**
That is under the 5% that a mechanism must show by itself.

- The backoff is in the commit "Back off from cache-only lookups after misses".
- Huge pages need `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864`, and took about 150 MB more memory. Without the second setting they gained nothing in the model, probably because glibc 2.36 advises only the first part of an arena's heap.
- Pinning would also keep a small node from evicting the filters of a large node's files.

Background work, in `ShopModelBenchmark` at 4.4 GB, side by side, once. Each cell is one node's us for a write, in the first and the second 300 s:

| Variant | Drain, flush and compaction |
|---|---|
| Unchanged | 12.5, 19.1 |
| Narrow files end at each relation | 11.7, 18.6 |
| ZSTD at level -1 for narrow rows above the last level | 12.2, 18.8 |

Of the 19.1 us, the wide rows take 8.9, of which 5.2 are the last level's rewrites, and the narrow ones 9.7. No level of the narrow ones exceeds 3.5.

So the cost is the number of blocks that a purchase reads, and no part of reading one is large. Only the two designs above, which change the format, or a covering index (the mix `shop-covered`) reduce that number.
