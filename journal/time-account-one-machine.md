# Where the time goes: twenty joins on one machine

`benchmarks/account_cpu.py --unchecked LAUNCHER bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure --warmup 30s --skip-probe`, on an otherwise idle VM with 32 AMD EPYC cores and one disk.
[time-account.md](time-account.md) has separate machines.

## The limit

Twenty snapshots of 870 MB are 17.4 GB, and each is synced before its joiner serves.

| Resource | How it was counted | Least time |
|---|---|---|
| Disk | A script wrote 16.8 GB directly on the idle machine, three times: 24.4 s with 8 writers and a sync for each 4 MiB, 23.0 s without any sync, 28.0 s with 3 writers | **26 s** for 17.4 GB |
| Disk, with the sale | The twelve nodes write 55 MB/s, and 150 while they compact; twenty copies of the log are about 35 MB/s | About 33 s, by estimate |
| Processors | The sale takes 10 to 12 cores. The start and the copy's own threads take 3.5 CPU seconds a joiner | 4 s |

**The disk has two rates.** It writes 1,650 MiB/s for 8 to 9 GB, then 400 MiB/s for 25 to 30 s, and repeats that, with or without syncs. Once it is slow, each further GB costs 2.4 s, whoever writes it.
That explains the slow periods of [shared-disk.md](shared-disk.md); what in the host causes them is unknown.

## At `8d3fafae`

Seconds from the joiners' start until 50%, 90% and all of them had ended each phase. Run 1 was the machine's first, and lost 304 CPU seconds to the host; run 2 lost 138.

| Phase ends | Run 1 | Run 2 | On a tmpfs |
|---|---|---|---|
| Listening | 4.2, 5.3, 6.5 | 2.4, 3.5, 3.8 | 2.4, 3.0, 3.5 |
| Registered; the copy begins | 5.8, 7.0, 9.7 | 3.5, 4.5, 4.8 | 3.1, 4.1, 5.2 |
| First shard | 14.1, 15.7, 16.2 | 9.1, 10.3, 11.4 | 7.3, 8.6, 8.9 |
| Last shard | 54.3, 55.5, 57.5 | 49.0, 50.3, 51.3 | 29.2, 35.5, 36.9 |
| Caught up | 57.1, 59.3, 61.0 | 51.5, 53.2, 55.0 | 31.0, 37.8, 39.3 |
| **Serving** | 57.7, 60.4, **61.5** | 52.0, 54.0, **55.3** | 31.4, 37.9, **39.5** |
| Time to serve over the limit of 26 s | 2.4 | 2.1 | |
| The disk is slow | 27 to 48 s | 20 to 44 s | |
| Write p99 of the median, the worst 3 s | 174, 1,114 ms | 199, 455 ms | 63, 469 ms (2 s) |

The state of each joiner's threads was sampled four times a second in run 2. The compilers, the warm-up and compaction do not count, because a join does not wait for them.

| From | Computing | Sending | Waiting for a processor | On disk | Waiting for the pacer or peers |
|---|---|---|---|---|---|
| The start | 18% | 0% | 76% | 1% | 5% |
| The copy's beginning | 6% | 1% | 49% | 34% | 11% |
| The last shard | 12% | 0% | 72% | 5% | 11% |

- **The disk wrote 26 GB for a copy of 17.4.** While it was slow, 145 of its 340 MB/s were the copy. A joiner's flushes and its log were each blocked as long as its copy: 6.3, 6.3 and 6.2 s.
- **A joiner took 23.8 CPU seconds, of which the copy is 1.8.** The compilers took 7.5, compaction 3.1, apply and flushes 4.2, the warm-up and the benchmark's polls 2.0, and the tail 1.2. Without a disk, that alone takes 39.5 s.
- **The tail is short, 1.3 s.** The last three joiners had the same shares as the others. They installed their last shard among the last, and then waited 2 to 4 s for processors while they caught up.
  On the tmpfs the spread is 8 s, because the joiners that serve outrank the others.

## At `99bc6d3a`

Three checked runs with [later optimization](compiler-cost.md#later-optimization-of-trained-methods) and [a shorter warm-up](warm-up.md#a-shorter-warm-up-at-its-own-priority). Between them, 0.3.1 took 45.7, 46.0 and 44.3 s without the profiler.

| Phase ends | Run 1, which lost 139 CPU seconds | Run 2 | Run 3 |
|---|---|---|---|
| Listening | 2.5, 3.6, 3.7 | 1.9, 3.2, 3.4 | 2.3, 2.9, 3.8 |
| Registered; the copy begins | 3.9, 5.2, 6.6 | 2.7, 4.4, 4.7 | 3.3, 4.5, 5.4 |
| First shard | 10.3, 12.7, 17.2 | 7.4, 9.4, 11.8 | 12.7, 14.9, 23.5 |
| Last shard | 38.3, 44.6, 46.7 | 37.1, 40.6, 42.9 | 50.6, 54.0, 54.5 |
| **Serving** | 39.2, 46.4, **48.7** | 39.5, 42.4, **43.6** | 51.2, 54.5, **55.1** |
| Time to serve over the limit | 1.9 | 1.7 | 2.1 |
| The disk is slow | From 28 s | 14 to 28 s | Until 27 s, and from 37 s |
| In the copy: computing, sending, processor, disk, pacer or peers | 5, 1, 57, 29, 9% | 5, 1, 52, 27, 15% | 6, 1, 30, 41, 23% |
| A joiner's CPU seconds | 17.3 | 15.5 | 16.0 |
| Write p99 | 1,778 ms | 659 ms | 1,327 ms |

The last three joiners again had the others' shares. The very last of run 1 had also been the last to register.

**A joiner needs a third less CPU, and on a tmpfs the joins took 30.3 s instead of 39.5** (one run each, on different machines, before the shorter warm-up). **On the disk no gain shows**, and the write p99 was higher than 0.3.1's in all three pairs.
I did not find out whether that is the disk's state or a regression. At `0d9937e0`, on another machine, three pairs had given 0.78 of 0.3.1's time and a lower p99.

## At `45356db4`

The serving nodes [no longer rewrite the static table](compaction.md#static-rows-that-were-compacted-during-the-joins) during the joins. Two alternating, unchecked pairs under the profiler compare that change alone:

| Commit | A node's compaction into the last level, CPU seconds | A joiner's | Time to serve | Stolen CPU seconds |
|---|---|---|---|---|
| Before, `863b2cc7` | 7.5, 5.7 | 2.5, 2.4 | 46.4, 45.0 s | 49, 4 |
| After, `cb204a61` | 3.7, 2.1 | 3.0, 1.7 | 47.6, 32.7 s | 119, 3 |

The work is gone, but two such pairs do not establish a gain in time. Three alternating, checked pairs followed on another machine, both versions without the profiler:

| Version | Time to serve | The median joiner | Write p99 during | Lowest throughput of a second | Stolen CPU seconds in the whole run |
|---|---|---|---|---|---|
| 0.3.1 | 62.7, 51.9, 59.0 s | 60, 50, 58 s | 2,654, 1,622, 10,486 ms | 38, 20, 1% | 443, 117, 463 |
| `45356db4` | 46.8, 41.4, 25.7 s | 40, 39, 24 s | 2,638, 963, 506 ms | 2, 44, 53% | 66, 128, 23 |

All were correct; the third run of 0.3.1 did not sustain the rate. The ratios are 0.75, 0.80 and 0.44, **but only the second pair lost equally much to the host**, and 0.3.1 had taken 44 to 46 s on a quieter one.

**A correction.** The snapshot has 740 MB since [rows are packed](stored-bytes.md); 870 MB is that of 0.3.1 and `8d3fafae`. So the disk's limit for the copy is about 22 s, by proportion, and the ratios to the limit at `99bc6d3a` are 15% too low.

## Tried without a gain

Single unchecked runs; each group shared a machine. The slow periods lasted from 6 to 26 s, so **these runs cannot resolve 10%**.

| Variant | Commit | Time to serve | Other evidence |
|---|---|---|---|
| None | `6be9594d` | 47.5 s | |
| Joiners defer their flushes, and sync their log every 3 s instead of 0.5 | | 49.0 s | The log is blocked for 1.1 s instead of 3.7; 15.5 CPU seconds instead of 16.7. The disk's rate is unchanged |
| The same, with twice the disk queue | | 47.4 s | The slow disk writes no more, and the write p99 rises from 250 to 1,350 ms |
| None | `6ca9d10f` | 51.5 s | |
| Time slices of 12 ms for background threads (`sched_setattr`) | | 65.1 s | |
| Also 0.3 ms for the copy and the commit path | | 56.0 s | The socket threads wait half as long for a processor, and the others as long as before |
| Also unpaced syncs while writes are fast | | 53.3 s | A write p99 of 3 s from the start of the slow period |
| None | `64698607` | 40.7, 29.2 s | Flushes and compaction take 0.085 and 0.073 cores a joiner |
| No flush after a drain until the shard serves | | 45.2, 49.5 s | 0.070 and 0.072 cores: inserting into a fuller memtable costs what the flush did. The second also had the shorter warm-up |

**Wrong guesses.** I took a joiner's 3.1 s of compaction for a failure of its wait. A log of the pacer showed 12 MB in a copy of 33 s, so most of it probably follows the start of serving.
I expected the syncs, about 1,200 a joiner by `strace`, to limit the disk, but it writes as much with them as without. And the start is not slow by itself: alone, a joiner begins to copy after 0.56 s and 1.15 CPU seconds.

## What stands in the way

Half of 0.3.1's time on a quiet host is 23 s, and this disk needs about 22 s for the copy's bytes alone. While it is slow, the nodes' compaction and the logs take about half of it.
While it is fast, the processors limit the copy to 600 to 1,100 MB/s of its 1,700. A joiner's largest remaining costs are compaction (2.9 s), C1 (2.2), C2 (1.3), the tail (1.0) and catch-up (1.0).
