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

## The syncs were not paced

With these changes, the sale of twelve nodes fell behind by up to 10 s. Counters in the joiners and samples of the blocked threads showed why. For 6 to 20 s at a time the disk is slow, at 150 to 450 MB/s instead of 1,000.
In one such period a file's sync took 130 ms instead of 4, but a direct write only 11 ms instead of 4. The pacer measured only the writes, so the joiners kept writing 300 MB/s. Each also ran up to eight syncs at once,
and their threads were the largest group that waited for the disk: 25 to 38 of them, at a queue length of 60.

A download's syncs now pass through the pacer like its writes. Each row is one run of `bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure --warmup 30s --skip-probe` on 32 cores.
The last column is the time for which the virtual processors waited for the host.

| Variant | Machine | Time to serve | Rate sustained | Write p99 during | Longest queue, mean of 2 or 3 s | Host wait |
|---|---|---|---|---|---|---|
| Before | A | 37.8 s | No | 10,355 ms | 62 | |
| Before | B | 46.2 s | No | 8,585 ms | 62 | 35 s |
| **Paced syncs** | B | 39.4 s | Yes | 255 ms | 25 | 9 s |
| Unpaced syncs; the queue follows their duration too, down to 0.5 | B | 39.2 s | Yes | 573 ms | 31 | 5 s |
| Paced syncs | C | No output within the run's limit of 300 s | | | | 2,213 s |
| Before | C | 26.8 s | No | 4,522 ms | 66 | 307 s |
| Paced syncs, and all compactions at 512 KiB/s | C | 56.5 s | Yes | 1,319 ms | 33 | 116 s |

The variants are properties of commit `f462b8dd`. **The evidence is thin.** Only one run of the chosen design alone finished. The host withheld a quarter of the processors in the other, which probably explains its timeout. Machine C's disk differed too much between runs to show what the pacing costs in time.

Three later runs of that design, alternating with 0.3.1, all sustained the rate: 40.7, 36.1 and 39.0 s against 48.3, 55.6 and 50.2 s, with a write p99 of 289, 746 and 537 ms against 791, 1,884 and 2,040 ms.
On another machine, 0.2.0 had taken 25.2, 23.9 and 19.1 s, alternating with `b3213cfa` at 42.6, 44.6 and 44.9 s.

**Wrong guess: the serving nodes' compactions.** They start at about the 18th second and write 100 MB/s, and the discards rise with them. But the slow periods began at the 9th, 15th, 24th or 33rd second, and the last row has two of them with hardly any compaction or discard.
That the host's own write-back or other tenants cause them is a hypothesis.

## Not shown

The rules for relays and the adaptive queue were not timed alone with twelve nodes, and the constants 60 ms and 12 are estimates. One pair with twenty joiners and three nodes on busy cores, before the two rules for relays, gave 41.8 s with a
queue of 3 and 34.8 s with the new one.

**Half of 0.3.1's time is not reached.** It needs about 1 GB/s from the fifth second on. While the disk is fast, the joiners write 600 to 850 MB/s and only one to three cores are idle.
While it is slow, the queue still holds 20 to 30 requests, many from the joiners' unpaced flushes and log syncs.
