# Mechanisms of the join: verdicts

A mechanism for speed stays only if it shows 5% on a target. Most of these had been tuned for twenty joins on one machine. `daa5eab` has the code of all of them.

| Mechanism | Evidence | Verdict |
|---|---|---|
| Serving before the sync; overflow into the page cache | No established gain, and it reached membership and voting. On separate machines a joiner still serves 0.35 s after its last shard. | Deleted |
| Join nice; the compiler in `SCHED_IDLE` | Without them no write was refused on one machine. | Deleted |
| Upload rate controller | Without it the typical write p99 was 22.1 ms before twenty joins and 22.4 ms during them. Sources with a saturated disk or link were not tried. | Deleted; one ceiling can be changed while running |
| Relay selection | See [chunk-distribution.md](chunk-distribution.md). | The queue of grants and one rule are deleted; two rules stay |
| `BusyPolling` | Off by default. | Deleted |
| `sendfile`, and receiving in place | Only without TLS. `sendfile` also reads through the page cache. | Deleted |
| Warm-up cluster | It took processors from the copy. | Kept, on idle processors only, and also after a restart. A joiner that is short of CPU now starts colder; that cost was not measured. |
| Disk pacing | Below. | Deleted, and restored in a smaller form |

## Disk pacing: a wrong deletion

I deleted it with the overflow. `bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure` on an idle machine then served after 31.5 s and refused nothing, but
commits took up to 16 s and the slowest second had 1% of the offered rate (one run). [shared-machine.md](shared-machine.md) had predicted that. The pacer is back, for direct writes only.
With it, one run at `cacc0c68` passed in 43.9 s with a write p99 of 447 ms. Earlier runs on other machines took 29 to 38 s for 0.2.0, and 56 s for 0.1.0.

## Fast hardware

Three joiners on a tmpfs, eight cores each, TLS, 2.3 GB; six joins of each build, in alternating pairs on an idle machine:

| | GB/s | CPU s/GB |
|---|---|---|
| `daa5eab` | 0.45 to 1.00, median 0.91 | 7.2 to 15.6, median 8.3 |
| After these changes | 0.82 to 1.06, median 0.94 | 5.8 to 7.6, median 6.6 |

**Twice the rate at half the CPU is missed.** Of the 6.6, the transport takes 1.8, the compilers 1.4 and the writes 0.9; much of the rest is start-up, which so small a copy inflates. What limits the rate was not found.

## Many files

A rejoin with 107,910 files took 9.5 s on a busy machine, under a profiler. Shards with old files are now prepared eight at a time, with fewer system calls for each file. That was not timed.
