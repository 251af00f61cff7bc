# The figures of release 0.4.0

Most targets had figures only from a busy machine, where timings vary twofold. These runs used fresh, otherwise idle VMs with 32 AMD EPYC cores and one disk, with fsync on.
Runs are in their order, and versions alternated unless stated. 0.3.1 is `21cfe462`, and PostgreSQL is 18.6. "Stolen" is the CPU seconds that the host withheld during a whole run.
[Benchmarks](../docs/benchmarks.md#on-one-machine) compares the medians with the targets.

## Twenty joins

`bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure --warmup 30s --skip-probe`, with 1.5 GB of logical data. All six runs sustained the rate and passed their checks, and none had a backlog before the joins.

| Version | Snapshot | Time to serve, s | Write p99 before, ms | During, ms | Slowest second, share of the rate | Uploaded copies | Stolen |
|---|---|---|---|---|---|---|---|
| 0.3.1 | 870 MB | 57.8, 40.8, 54.5 | 28, 11, 12 | 1,294, 440, 1,106 | 0.45, 0.63, 0.46 | 1.02, 1.11, 1.01 | 88, 2, 6 |
| `4783bc49` | 740 MB | 37.5, 24.8, 32.4 | 15, 14, 15 | 243, 132, 235 | 0.82, 0.97, 0.85 | 1.22, 1.02, 1.12 | 17, 2, 3 |

The pairs' ratios are 0.65, 0.61 and 0.59. The snapshot's size accounts for 0.85. I did not keep the time to capacity of these runs.

A second series, against the baseline `aff74a2`, got a busy host and ended after three runs. **It gives no comparison:** the stolen times differ tenfold, and my summary script does not exist in the baseline, so I lost its times to serve.

| Version | Stolen | Time to serve | Write p99, during over before | Slowest second | Refused writes | Missing or repeated |
|---|---|---|---|---|---|---|
| `aff74a2` | 875 | Not kept | 313 | 0.00 | 0 | 0 |
| `4783bc49`; **failed** | 2,221, or 28% | 62.4 s | 183 (30.3 s over 166 ms) | 0.34 | 105,762 | 0 |
| `aff74a2` | 205 | Not kept | 405 | 0.02 | 0 | 0 |

In the failed run the sale made 8,600 txn/s during the joins and 10,800 after them, and its backlog reached the timeout of 30 s. Its median latency was already 48 ms before the joins, against 5 ms above.

## CPU for a transaction

`benchmarks/transaction_cpu.py --warmup-seconds 40 --seconds 20`: twelve nodes, TLS, closed loop, checked. `interactive` had 35 and 15 s.

| Mix | Version | txn/s | CPU, us | p99, ms | Stolen |
|---|---|---|---|---|---|
| `sale` | 0.3.1 | 46,728, 52,266, 52,654 | 499, 440, 430 | 59, 51, 50 | 25, 7, 16 |
| | `11934053` | 45,242, 40,241, 47,193 | 510, 504, 475 | 49, 68, 47 | 11, 113, 16 |
| `sale`, on another VM | 0.3.1 | 49,727, 52,228, 50,218 | 479, 455, 467 | 57, 54, 56 | 2, 1, 2 |
| | `4783bc49` | 48,843, 51,797, 53,213 | 456, 439, 425 | 43, 41, 39 | 12, 1, 2 |
| `interactive` | 0.3.1 | 13,085, 14,610, 14,802 | 1,690, 1,493, 1,493 | 176, 162, 162 | 20, 18, 6 |
| | `11934053` | 14,164, 13,193, 13,150 | 1,470, 1,521, 1,578 | 143, 156, 159 | 4, 44, 76 |

The first series showed a regression that pairs of single nodes had hidden. The store's background threads explained most of it, and three changes to the store followed. Medians in us:

| Threads | 0.3.1, second series | `11934053` | `4783bc49` |
|---|---|---|---|
| Compaction | 26 | 34 | 13 |
| Flush (`rocksdb:high` and `shard-flush`) | 29 | 50 | 32 |
| Statements | 236 | 234 | 212 |
| Peer log and commit | 94 | 105 | 107 |

A run lasts a minute, so compaction that is only postponed counts as saved. `interactive` was not repeated after these changes.

## The other mixes

`benchmarks/measure_mixes.py --warmup-seconds 3 --seconds 4`: three nodes, TLS, 256 MiB (which fits in memory), closed loop, checked, and 0.4.0's clients for both versions.
**This host was busy:** it withheld 863, 133 and 138 s from 0.3.1, and 197, 199 and 34 s from 0.4.0. With windows of 4 s (8 s for the shop), a difference of 5% cannot be resolved.

| txn/s | 0.3.1 | `fe8643f9` |
|---|---|---|
| `shop` | 26,125, 28,283, 20,936 | 36,327, 25,990, 37,260 |
| `shop-covered` | Has no `INCLUDE` | 37,092, 32,677, 39,642 |
| `random-update` | 3,185, 30,190, 33,538 | 15,385, 34,442, 44,153 |
| `hot-event` | 2,891, 23,127, 24,686 | 17,606, 28,488, 34,026 |
| `hot-counter` | 1,156, 2,692, 2,826 | 6,686, 7,054, 9,184 |
| `hot-read-update` | 145, 404, 353 | 334, 338, 445 |
| `hot-lock-update` | 118, 470, 448 | 369, 344, 446 |
| `seat-map` | 11,137, 62,396, 64,895 | 38,976, 63,819, 84,440 |
| `point-read` | 56,847, 71,503, 91,116 | 98,914, 63,509, 139,495 |

## Against PostgreSQL

`benchmarks/compare_reads.py --warmup-seconds 15 --seconds 4` at `88b47712`: three nodes or one PostgreSQL on the same six cores, TLS, 0.4 s stolen. pgbench does not check the rows.

| Reads a second | Strict | 500 ms stale | PostgreSQL |
|---|---|---|---|
| Seat map | 27,835, 33,830, 34,742 | 46,825, 48,047, 47,622 | 36,277, 35,850, 39,449 |
| Point read | 68,725, 66,063, 74,452 | 99,847, 97,452, 102,460 | 76,307, 80,816, 80,218 |

`benchmarks/compare_contention.py --seconds 5 --warmup-seconds 25` at `fe8643f9`: both commit on two of three servers, with TLS, at `SERIALIZABLE`; 10 s stolen. Only the row count is checked.

| sysbench, txn/s | 1 client | 8 | 32 |
|---|---|---|---|
| Turnstile | 129, 128, 132 | 126, 135, 125 | 123, 120, 137 |
| PostgreSQL | 197, 196, 180 | 183, 187, 172 | 147, 130, 141 |

## Connections

`benchmarks/compare_connections.sh bin/turnstile` at `06dfc0fb`: one node with 16 GiB on eight cores, TLS, 9 s stolen. My timeout ended the third run with 10,000 connections.

| Checked sale, closed loop | txn/s | p99, ms | Slowest, ms |
|---|---|---|---|
| 64 writers | 26,365, 28,350, 28,673 | 5.4, 5.2, 5.0 | 27, 18, 18 |
| 1,950 writers | 40,753, 35,549, 32,809 | 179, 183, 187 | 598, 4,948, 1,679 |

| 3,300 txn/s; two windows of 8 s a run | p99, ms | p99.9, ms |
|---|---|---|
| 64 connections | 3.5, 4.2; 5.3, 4.3; 4.0, 3.8 | 7 to 12 |
| 10,000 connections | 4.6, 5.0; 4.3, 4.2 | 10 to 23 |

## An empty and a returning replica

`benchmarks/replay.sh DIRECTORY GIB empty stale empty stale empty stale` at `ed68231d`: `shop`, no load, no TLS. The disk wrote 2.2 and 1.6 GB/s.

| Logical data | Snapshot | Empty, s | Missed log | Returning, s | Stolen | `verify` |
|---|---|---|---|---|---|---|
| 1 GiB | 0.6 GB | 4.24, 4.21, 4.19 | 34 MB | 1.25, 1.25, 1.32 | 1 | Agreed |
| 10 GiB | 5.9 GB | 5.17, 4.92, 5.22 | 333 MB | 5.09, 5.55, 5.63 | 14 | Did not end within my timeout of 60 s |

**With this disk, replaying 2% more orders is no faster than copying everything.** The replay applies about 70 MB of log a second. 0.3.0 took 2.1 to 2.4 s at 8 GiB, against 7.4 to 8.0 s for an empty join,
but on another VM and before the [shop changed](stationary-shop.md). I did not find out whether the replay has become slower. A fixed cost dominates the smaller empty join, so these sizes give no projection.

## Joins without a limit of link or disk

Three joiners with eight cores each copied from one source over loopback with TLS, on a tmpfs, without load or checks. Each row is three consecutive joins to one source, so the versions did not alternate.

| Version | Snapshot | Copy, GB/s | Time to serve, s | The last joiner's CPU s for a GB | Stolen |
|---|---|---|---|---|---|
| 0.3.1 | 3.7 GB | 0.63, 1.17, 1.01 | 6.1, 3.4, 3.9 | 11.4, 5.8, 5.6 | 18 |
| `ed68231d` | 3.1 GB | 1.35, 1.50, 1.54 | 2.5, 2.3, 2.3 | 5.8, 5.9, 5.7 | 3 |
| `ed68231d` | 0.3 GB | 0.32, 0.47, 0.44 | 1.3, 0.9, 1.0 | 28.5, 29.4, 31.3 | 0 |

That is about 9 CPU seconds at the smaller size and 18 at the larger, or 3.2 for each further GB.

## Not measured

The time ran out before 50 GB of `shop`, `rejoin.sh`, and the change feed against PostgreSQL. My timeout of 85 s ended all six runs of `migration.py` before their result, so the gain of the
[subscriber's read-ahead](subscriptions.md) remains unproven. The feed's cost without a publication was not isolated: it is part of the sale's figures above.
