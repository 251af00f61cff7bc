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
