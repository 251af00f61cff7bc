# Where the main job's time goes on separate machines

## Questions

On one machine, twenty joiners share one disk and 32 cores with the sale, so it cannot show these:

1. With a link and a disk of its own, what keeps a joiner from the floor?
2. Do twelve 8-core nodes carry `shop` at 40,000 txn/s, and what is the sale's peak?
3. Do twenty replicas serve twenty times the reads of one, and do 64 joiners take longer than twenty?

## Method

`bench cluster` on the [reference set-up](../docs/benchmarks.md#the-reference-set-up): twelve 8-core nodes with their writers, twenty 4-core joiners, TLS, 40,000 txn/s, and 12.9 GB of `sale`.
**The user's 2 TB do not fit:** each machine had 24 GB of free disk. `benchmarks/sample_node.py` reads the kernel's counters on each machine twice a second, and `benchmarks/account_time.py` makes the table.

The limit is the floor of [the workload's manual](../docs/workload.md#the-join-benchmark): the snapshot's bytes over the mean rate at which the twenty exchanged plain TCP just before, less the log's rate.
It leaves no processor time for TLS, the disk, the log or the JVM, and it assumes that every machine is as fast as the mean.

## First account: `8d3fafae`, one run

| | |
|---|---|
| Time to serve | **46.2 s** |
| Limit | **17.1 s**: 7,456 MB at 441 MB/s, less 4.5 MB/s of log. The disks wrote 1,788 MB/s |
| A write during the joins | p50 7.4 ms, p99 44 ms; beside plain TCP 10.0 and 62 ms. None refused, missing or repeated |
| A strict seat map just after the joins | On the joiners p50 492 ms, p99 13 s; on the existing nodes 9.9 and 37 ms |

| Phase ends, s | Half | 90% | Last |
|---|---|---|---|
| Process start | 1.4 | 1.8 | 3.5 |
| Register, start the tail | 1.5 | 2.0 | 3.8 |
| Copy | 26.8 | 27.7 | 44.4 |
| Catch up | 27.0 | 28.0 | 46.0 |
| Compare digests, first read | 27.1 | 28.1 | 46.2 |

| Share of a machine's cores | The first 18 joiners, to 28.1 s | The last joiner, to 46.2 s | Existing nodes, to 28.1 s |
|---|---|---|---|
| Sending and receiving: the tunnels and the kernel's workers | 32% | 17% | 11% |
| Sending and receiving: the node's TCP and TLS | 10% | 4% | Under 1% |
| Checksums, writes and syncs of the copy | 5% | 3% | |
| Computing: compilers and warm-up | 12% | 10% | 1% |
| Computing: the tail, apply, flush and compaction | 7% | 10% | 7% |
| Computing: the rest of the node | 6% | 8% | 16% |
| The benchmark and the sampler | 4% | 6% | 6% |
| Waiting for the host (stolen) | 13% | 49% | 9% |
| Waiting for the disk, idle | 0.5% | 1% | 1% |
| Waiting for peers or for work, idle | 11% | 9% | 52% |

The threads' clocks keep running while the host withholds a core, so the last joiner's column exceeds 100%. Some task waited for a core in 68% of the first joiners' time, and for the disk in 6%.

**The joiners are busy, and the long tail is 18 s.** The last two were on slower hosts, which withheld 1.5 and 2.0 of their four cores. The others had relieved them of uploads (0.3 GB each, against a mean of 7.5),
and they never waited for a peer. Being late also gave them more work: they replayed the log from the same snapshots, with 7 CPU seconds of catch-up against 2.
A joiner must hold every byte, so a slow one's work cannot move to another. Each needs less to do: of a fast joiner's 83 CPU seconds, 31 are not the copy.

**The replicas then wait.** A strict read takes 16 to 18 ms on a new replica, at a round trip of 3 ms, so its 64 readers fall behind 3,333 reads a second with idle cores.
