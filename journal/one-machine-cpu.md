# Twenty joins on one machine: where the CPU time goes

## Problem

`bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure` took 32 to 42 s, against a target of 16 s with a write p99
within 2 times. [deferred-sync.md](deferred-sync.md) blamed the processors, without an account of them. **Both targets are still missed.**

## The account

`benchmarks/account_cpu.py` samples every thread during the joins. One run of `7be4d6e` of 34 s, on 32 cores, in CPU seconds:

| User | Total | Cores | Largest parts |
|---|---|---|---|
| 12 existing nodes | 441 | 13.0 | SQL 155, log and commit threads 128, C2 52, apply 34, flush and compaction 37 |
| Load generator | 85 | 2.5 | Clients 62, two thirds of it in the kernel |
| Interrupts, host wait | 65 | 1.9 | |
| Idle, I/O wait | 145 | 4.3 | |
| 20 joiners | 388 | 11.4 | Below |

| One joiner | CPU s | Grows with |
|---|---|---|
| C2 | 3.5 | Spare time, up to a limit |
| Copy: sockets, scheduling, writes | 3.4 | Data |
| Apply | 2.7 | Duration |
| Flush, compaction, warming the block cache | 3.0 | Duration |
| Launcher, start, short-lived threads | 1.6 | |
| Receiving the log | 1.6 | Duration |
| C1 | 1.5 | |
| Answering the benchmark's polls; control messages | 1.2 | Duration |
| Collector, other | 0.9 | |

- **The joiners get 11 to 14 cores,** not the 19 that I had assumed. A join of 16 s allows each about 10 s, and the start, C1 and the copy alone are 6.5.
- **A profile of a joiner is flat.** The compilers have 44% of its first 15 s. No other item exceeds 3%: the largest are the extraction of RocksDB's
  library (0.2 s) and loading BoringSSL (0.1 s). The rest is cold code.
- **Memory that the guest has never used is expensive.** In a fresh machine's first run, the copy's writes took 44 s of system time instead of 8, and the collectors 12
  instead of 2. That is why [deferred-sync.md](deferred-sync.md) found first waves slow.

## Three bottlenecks, one after another

| Part of the join | Limit | Evidence |
|---|---|---|
| The first 3 to 6 s | Twenty JVM starts | No byte is copied, and the joiners use every spare core. |
| Until 65 to 80% | The wait for a processor, at each step of a chunk | A joiner's socket threads run for 0.4 s and wait for 3 to 6 s, 7 to 12 ms at each wake-up. A relayed chunk takes 350 to 600 ms and a claim 50 ms, against 7 and 3 ms later in the same run. The sources withhold chunks in under 5% of the samples. |
| The rest | The disk | The page cache is full at 9 of 16.4 GB. In 7 of 18 runs the disk had used up its burst by then, wrote 300 to 400 MB/s, and held syncs for 100 ms or more. |

At 350 MB/s the 7.4 GB that do not fit in the page cache take 21 s, so in that state no design reaches 16 s. It also decides the write p99: five of those
runs had a backlog of seconds.

## Designs

Single runs, ended when the last joiner served, in four series on fresh machines. **The host and the disk's state vary more than most changes do**, so
the table also gives the copied share after 12 s, which precedes the disk's limit. p99 is the median of the seconds.

| Series | Variant | Last serves | Copied at 12 s | Joiners' CPU | p99 | Note |
|---|---|---|---|---|---|---|
| 1 | `7be4d6e` | 37 s | 19% | 446 s | 121 ms | First run |
| 1 | `7be4d6e` | 34 s | 25% | 388 s | 80 ms | |
| 1 | C1 only | 38 s | 68% | 302 s | 182 ms | Slow disk |
| 1 | C1 only, huge pages, young generation of 32 MiB | 20 s | 59% | 225 s | 56 ms | |
| 2 | Huge pages | 40 s | 11% | 471 s | 290 ms | First run, contended host |
| 2 | The same, without the sources' rate control | 38 s | 19% | 401 s | 92 ms | Contended host |
| 2 | The same, all but the copy's threads in `SCHED_IDLE` | 39 s | 4% | 371 s | 82 ms | Contended host |
| 2 | Only the file writers outside `SCHED_IDLE`, queue length 6 | 44 s | 1% | 413 s | 54 ms | Contended host |
| 2 | As two rows above, without `AOTReplayTraining`, and 300 ms of disk credit | 31 s | 35% | 364 s | 758 ms | Slow disk |
| 3 | Huge pages, [grants by link load](relay-load.md) | 50 s | 16% | 574 s | 174 ms | First run, slow disk |
| 3 | The same, 8 shards at once, no rate control | 37 s | 30% | 443 s | 155 ms | |
| 3 | The same, write-back in idle disk time, queue length 5 | 31 s | 48% | 367 s | 836 ms | Slow disk |
| 3 | The same at queue length 3, with `SCHED_IDLE` | 30 s | 24% | 363 s | 52 ms | Slow disk from second 24 |
| 4 | Deferred apply, C2 thresholds 10 to 20 times higher | 51 s | 23% | 484 s | 185 ms | First run, slow disk |
| 4 | Deferred apply | 28 s | 37% | 318 s | 76 ms | |
| 4 | Deferred apply, higher thresholds, `SCHED_IDLE` | 49 s | 15% | 423 s | 49 ms | Contended host |
| 4 | Higher thresholds | 37 s | 46% | 377 s | 106 ms | Slow disk |
| 4 | Both, copy threads at nice 0, no rate control, `-Xms128m` | 24 s | 50% | 299 s | 146 ms | |

Series 4 had a fault of mine: each new thread of a joiner ran at the serving priority for up to 2 s.

| Design | Result | Verdict |
|---|---|---|
| No C2 during the join | The only large gain: 20 to 45% less CPU. But `TieredStopAtLevel` cannot be changed in a running JVM, and as I understand HotSpot, a method that a compiler directive excludes stays excluded (not tested). | Not usable for a node that then serves. |
| Higher C2 thresholds | C2 takes 33 to 43 s instead of about 70. It runs in idle time already, the joins were no shorter, and every serving method would wait 20 times longer for it. | Dropped. |
| No replay of the AOT cache's profiles | C1 33 s instead of 34, and C2 77 instead of 68. | Dropped. |
| Apply only when the downloads end (`f799464`) | Apply takes about 23 s instead of 33, but the copy is no faster, and the last 1% takes 4 to 6 s instead of 3. When its 30 s limit expired on a slow disk, twenty catch-ups at once raised p99 to 2.3 s. | Removed in the next commit. |
| The whole joiner in `SCHED_IDLE` | About halves the p99, to 2 to 4 times its earlier level. The start takes 2 to 5 s longer, and one join stood at 99% for 4 s. | Dropped: neither target is met. |
| No rate control on the sources | I expected this to be the limit. The sources were withholding almost nothing. | Unchanged. |
| Write-back while the disk is idle | The disk writes 800 to 1,000 MB/s early, uses up its burst, and then stalls the commits. | Dropped. |
| Huge pages for heaps from 512 MiB | 1.2 million page faults instead of 2.6. | Kept. |
| Each joiner takes only its share of the free page cache | Each had taken all of it for 200 ms. Twice the copy jumped by 20 to 27% in one second, and the write-back that followed raised p99 to 1.5 s or more. No such jump since. | Kept. |
| Claims and new copy threads are exempt from the low priority at once | A claim takes 50 ms instead of 60 to 140, in series 4 with its fault. | Kept. |

Not built: admitting the joiners in groups. A finished joiner applies the log at a higher cost than a copying one, the starts and the bytes are the same, and the
disk's limit is too.

## The full benchmark

Three runs of `1cd6ad7` took 43.9, 37.1 and 38.4 s, alternating with 78.9, 79.2 and 68.7 s for `aebbde4`
([figures](figures-0.2.0.md)). **That ratio of 2.1 is not a gain over `7be4d6e`**, which took 32 to 42 s on machines where `aebbde4` took 48 s; the two were
never alternated. All three copies slowed abruptly at 72 to 76%, to about 1% a second, as in the runs above with a slow disk.

Write p99 rose 18 to 60 times, and the slowest second had 56 to 65% of the rate. The earlier published runs had 4 to 8 times and 89 to 97%. Part of that is the disk, and part a lower p99
before the joins, but the first 15 s also had a p99 of 100 to 600 ms, so a regression is possible. The copy now reaches 65% in 13 to 15 s instead of 23, and takes more of the
processors meanwhile.

With 100 joiners on 32 cores, the existing nodes uploaded 1.90 copies, in one run. I did not find out why.

The next designs to try: pin each joiner to its own processors, since its socket threads wait while cores are idle, and lower the disk pacer's rate for all joiners when
any of them sees a stall of 100 ms.
