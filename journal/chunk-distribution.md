# Distributing chunks: claims, chains or trees

## Problem

Twenty joiners got 60% of what plain TCP carries among their machines. The suspects were the claims, which looked too intricate to be fast, and the pipeline of TLS, copies and writes.

## Method

Twelve 8-core nodes with 64 writers each on their own machine, 40,000 txn/s of `sale`, twenty 4-core joiners, TLS, 12.9 GB logical. Traffic passes through tunnels that use the
machines' processors. Plain TCP among the joiners carried 236 to 425 MB/s each, 348 on average, with no sale running. Each row is one run, in this order, without the history check.

## Fixed routes

`benchmarks/CopyModel.java` is the least work of a copy: blocking BoringSSL, CRC32C, a direct write and a push to the next machine. It has no failure handling, log or start-up, and its sources
read no disk. It moved 2 GB with no sale running; the rates include the handshakes.

| Distribution, with one stripe for each joiner | Slowest joiner | CPU s/GB |
|---|---|---|
| Trees: a stripe's owner sends to all others | 158 MB/s | 1.7 to 3.3 |
| Chains, in a different order for each stripe | 163 MB/s | 1.8 to 3.6 |

Both make every machine upload one copy, so the slowest sets the pace. I had expected the model to be the ceiling. It is slower than the release under load, so repair of routes was not built.

## Claims

| Build | Last serves | Snapshot | MB/s | Typical write p99 before, during |
|---|---|---|---|---|
| New, about `20fa1c43` | 30.5 s | 7.05 GB | 231 | 22.1, 22.4 ms |
| `daa5eab` | 38.2 s | 7.05 GB | 185 | 20.1, 17.9 ms |
| New, without the last three rules below | 31.1 s | 7.12 GB | 229 | 29.3, 27.4 ms |
| New, without the optimizing compiler | 29.8 s | 7.19 GB | 241 | |
| As the third, with twice the windows | 31.5 s | 7.26 GB | 230 | 23.8, 35.3 ms |
| `daa5eab` | 35.2 s | 7.13 GB | 202 | 27.1, 24.2 ms |
| As the third; a source and two joiners killed after 14 s | 33.9 s | 7.32 GB | 216 | |

That is 1.5 times the floor of 20.3 s; **the target of 1.2 is missed**. The changes were not timed one by one. By the threads' CPU time, most of the gain is the warm-up, which now waits for idle
processors. The others are the deleted rate controller, requests at the time of the grant instead of from a queue, aligned buffers, and one write at a time for each file.

### Where a joiner's four cores go, at 250 MB/s

| | Cores |
|---|---|
| Tunnels, kernel threads and the measurement | 1.56 |
| TLS, sockets, checksum and write | 0.74, or 3.0 s/GB against the model's median of 2.2 |
| Withheld by the host | 0.45 |
| Idle | 0.44 |
| Compilers | 0.42 |
| Claims | 0.10 |
| Tail, apply, collector, sync | 0.27 |

So the pipeline is 0.2 cores from the model, and the claims cost 0.1. Plain TCP has all four cores for its tunnels, which no joiner that also applies the log can have. Removing the compiler gains 4%,
and the JVM cannot turn it on again later. The provider is already BoringSSL, and no function of the transport exceeds 2% of the machine.

## Which rules matter

`ChunkDistributionTest` models twenty joiners of unequal speed. Time as a multiple of the floor, for three seeds:

| Variant | Start together | Nineteen start late | A source and two relays fail | Verdict |
|---|---|---|---|---|
| The earlier claims (`9ec885e`) | 1.14 to 1.29 | 1.19 to 1.28 | 1.13 to 1.77 | |
| All rules | 1.16 to 1.18 | 1.26 to 1.32 | 1.13 to 1.16 | |
| A joiner that is behind gets new chunks too | 1.31 to 1.33 | 1.31 to 1.32 | 1.34 to 1.57 | Rule kept |
| "Behind" counted for each shard alone | 1.24 to 1.30 | 1.24 to 1.26 | 1.23 to 1.37 | Rule kept |
| Random order instead of the rarest chunk first | 1.14 to 1.17 | 1.26 to 1.28 | 1.09 to 1.17 | Rule deleted |
| Holders that lag are not spared | 1.16 to 1.21 | 1.31 to 1.32 | 1.12 to 1.28 | Rule deleted |
| A joiner that others wait for gets new chunks too | 1.12 to 1.13 | 1.29 to 1.32 | 1.09 to 1.23 | Rule kept |

The last rule gains nothing here or on the machines. But if one joiner can send only 100 chunks a second, the joins take 1.22 to 1.24 with it and 1.28 to 1.39 without, and the sources upload 1.02 copies instead of 1.78.

## What failed

- **Treating a busy holder like the source,** so that it sends each chunk once: 1.23 to 2.01. Whenever its queue drained it counted as free, and all joiners fetched the same chunks from it.
- **Blaming the choice of chunks.** In some seeds one joiner ran far ahead and became the only holder of whole shards. I built the rarest-first order for that, and the outliers stayed. The joiner had
  seen only some of the first four snapshots open, and so began its cycle at another shard. They ended when I fixed that, and gave a sole holder a full window although it reads its disk.
- With eight shards instead of sixteen, the failures gave 1.51: a lost shard is then an eighth of the copy.
- **Numbering only the live sources.** When one was declared down, the sources of all later shards shifted. Two joiners that opened them a moment later got other snapshots than the rest, and took 1.38. A failed source now keeps its index.
