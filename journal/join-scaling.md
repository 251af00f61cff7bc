# Scaling the join on one machine

The question was whether anything in the join grows faster than the data or the number of joiners. The machine and the
current figures are in [figures-0.2.0.md](figures-0.2.0.md). Each row here is one run.

## The relay lost its first comparison

With 12 nodes, 20 joiners, 1.5 GB logical and 14,000 writes/s, `21ba632` uploaded 1.02 copies instead of 20, yet needed
24.0 s against the baseline's 18.7 s. The relay saves the sources' links, and loopback is no bottleneck: all 20 copies
still go to one disk.

Both commits delayed writes by 14 s, and so did 100 joiners that copied only 19 MB each. Three equal figures suggested a
timeout or repeated elections. That guess was wrong: the logs of repeated runs show one term throughout. `vmstat` beside the benchmark's
time series showed two separate causes (`a65740f`):

| Variant | Time to serve | Writes/s during | Write p99 during | Machine |
|---|---|---|---|---|
| On disk, through the page cache | 41.4 s, **failed** | 3,027 | 30.8 s | from second 10, the disk writes about 400 MB/s with up to 67% I/O wait |
| On disk, direct writes | 26.4 s | 5,586 | 17.0 s | 800 to 2,200 MB/s until second 12, then about 400 MB/s |
| On tmpfs | 15.7 s | 12,703 | 2.2 s | 0 to 2% idle CPU |
| On disk, through the page cache, 4,000 writes/s | 16.6 s | 4,017 | 2.4 s | about 1,400 MB/s, with one dip |
| 100 joiners, 19 MB each, 200 writes/s | 36.6 s | 142 | 14.7 s | 0 to 1% idle CPU, no I/O wait |

1. **The disk.** It absorbs a burst, and then falls to about 400 MB/s. The voters' fsync waits in the same queue, so
   commits fall to between 400 and 2,300 a second. At that rate 20 copies of 815 MB take 41 s. The probe's 3 s often fit in
   the burst, so the reported floor is often too low: the same probe gave a single joiner 377 to 870 MB/s.
2. **The processors.** Twenty new JVMs saturate 32 cores from the second second, before they have copied anything. No
   control of the copy rate can help there.

In the failed run the longest write took 32 s, and the client refuses a write after 30 s. That is the likely reason for
the verdict, but the run's violation counts were not kept.

Rate control did not protect the disk, because its floor of 16 MiB/s applied to each source, and every uploaded byte is
written 20 times: 11 sources at the floor ask for 3.7 GB/s. Sources now slow to 2 MiB/s while commits stall
([copy-rate-control.md](copy-rate-control.md)), and direct writes became the default.

With both changes (`643aa1a`), three alternating pairs gave 36.3, 27.5 and 22.4 s against the baseline's 23.2, 27.3 and
26.3 s: no gain in time to serve. The first three of those six runs had a contended host. In the last pair, the writes kept
8,744 a second against 3,349. At 4,000 writes/s p99 stayed at 2.3 s, and the
joins took 26.5 s instead of 16.6 s. A TLS run of `17e8e68` at that rate had a p99 of 354 ms and took 29.0 s, so
single runs vary too much here to say what the lower floor gains. [shared-machine.md](shared-machine.md) has the fix.

## Size

One node and one joiner, `--memory 2GiB`, 2,000 writes/s. Small copies are dominated by the rate controller, which starts
at 48 MiB/s and holds back while commit latency is above its baseline. At `a65740f`, a 1,173 MB snapshot took 6.3 s, with
98, 190, 251, 331 and 390 MB/s of disk writes in seconds 3 to 7. A 2,345 MB snapshot took 15.3 s at `21ba632` and 16.4 s at
`dd80e68`, against a floor of 2.7 s. The 27 GB copy was 1% done after 8 s, and averaged 507 MB/s in the end.

While it loaded 50 GB, the source's peak resident size rose steadily from 1,335 to 1,893 MiB, and stayed there during the
join and `verify`. That fits a block cache that fills up: the heap and RocksDB's budget are 1,536 MiB together, before
network buffers and the JVM itself. We did not attribute the growth, so a larger load must confirm that it ends.

## Node count

With 28 nodes and 100 joiners the existing nodes uploaded 3.4 and 3.8 copies, far above the 1.0 of 20 joiners. I expected
probe timeouts that split the joiners over several sources. A source now logs each snapshot's grant count, which showed that
the larger cause was repeated grants: up to 86 for 11 chunks. Each row adds to the one before, and each figure is one run:

| Change | 16 + 70 nodes on 12 cores | 28 + 100 on 32 cores |
|---|---|---|
| None, with the joiners at low priority | 8.6 copies | |
| Regrant delay, probe timeout and sharing window grow with the joiner count | 4.6, 4.7 | |
| No regrant is requested until the peers have answered a poll | | 2.15 |
| Half of the peers are the joiners with the nearest node IDs | 1.6, 3.1 | 3.8 (contended host), 1.9, 1.6 |

The longer timeouts only treated a symptom. A download's first claim left before any peer had answered, so it called every
chunk unavailable, and the source granted any that was old enough. After that fix most chunks were still granted twice: the first
joiners to reach a shard were seldom among each other's 24 random peers. A tracker at the source would find them exactly,
but needs a new message; joiners that registered together are an estimate. Its gain alone is within the variation
between runs, and the target of 1.5 is still missed.

`bin/simulate join 1000` passed with 1.36 copies. It took 6 minutes on a busy machine, and a second attempt with a 20 GiB
heap ran out of memory in the simulated change logs. The profile's top entries are `Codec` reads and string decoding, 38%
of the samples. The likely cause of both is that each membership record holds the whole view, which every node decodes
and stores. That is cheap for one real node, and quadratic for a process that simulates all of them. It was left as it is.
