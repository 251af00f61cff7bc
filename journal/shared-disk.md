# Twenty joiners on one disk

## Problem

With [cheaper compilation](compiler-cost.md) and [priorities](thread-priorities.md), a joiner took 11.8 CPU seconds instead of 26, and twenty joins still took 42.5 s. Up to 13 cores were idle, and the disk
wrote 300 to 900 MB/s. `daa5eab` took 19 to 25 s for the same 16 GB. It kept half of them in the page cache and served before their sync, which [was deleted](join-deletions.md): **that is the regression**,
together with what the deletion uncovered below. My first suspect, the log's segment index, costs a joiner about 0.1 CPU seconds.

## The disk also read most of the copy

The account had no row for reads. Once it had one, it showed half as many bytes read as written, and each thread's `/proc` counters named the relays. Twelve joiners and three nodes, 5.5 GB written, on a busy machine:

| Variant | Read back by relays, MB |
|---|---|
| Before | 3,296 |
| A joiner that the disk limits takes a chunk from a cached holder only, if there is one | 1,879; 3,094 |
| A joiner caches its first 128 chunks from a source, if there are other joiners | 1,298 |
| **Both** | 567; 76 |

I built the first rule first, and it was the smaller cause. Counting the grants showed that half of the source's chunks were not seeds. The first joiner to open a shard is alone in its tracker, gets a window of 32 chunks,
and wrote them directly. A shard here has 30 to 50 chunks, so nineteen others read most of it from that disk, unpaced. At 2 TB the effect is negligible.

## The queue was too short for a fast disk

A script wrote files of 4 MiB directly and synced each, beside a loop of 4 KiB appends with `fdatasync`. One run each, on a shared disk:

| Writers | MB/s in each second | Slowest sync |
|---|---|---|
| 3 | 515 to 730 for five seconds, then 1,330 and 1,650 | 42 ms |
| 8 | 1,480 to 1,890 | 21 ms |

The pacer's queue length was a constant 3, because 4 had once cost a write p99 of 901 ms on a throttled disk. It is now 60 ms divided by the mean duration of a write, between 3 and 12.
On a disk of B MiB/s that settles at the square root of 0.06 B: 4.6 at 350, and 9.5 at 1,500.

## Not shown

None of these three changes has been timed with twelve nodes on an idle machine, and the constants 60 ms and 12 are estimates. One pair with twenty joiners and three nodes on busy cores, before the two rules for relays, gave 41.8 s with a
queue of 3 and 34.8 s with the new one. Half of 0.3.1's time needs about 1 GB/s from the fifth second on, beside the 140 MB/s that 32 nodes write anyway.
