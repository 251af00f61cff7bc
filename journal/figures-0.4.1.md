# The figures of release 0.4.1

These runs check what the fixes cost on one machine. Each section used a fresh, otherwise idle VM with 32 AMD EPYC cores and one disk, with fsync on.
Runs are in their order, and versions alternated. 0.4.0 is `2305b3e8`. "Stolen" is the CPU seconds that the host withheld during a whole run.

## The mixes

Three nodes with TLS and `--memory 4GiB`, 256 MiB of data, 64 closed-loop clients a node, and the clients of `fed15ab3` for both versions. Every run passed its checks.
Each run called `measure_mix` of `benchmarks/measure_mixes.py` on one cluster, in the order and with the windows below, and loaded the data again for each of the shop's mixes.
Stolen: 9, 8 and 23 for 0.4.0, and 4, 3 and 10 for `fed15ab3`.

| Mix | Warm-up, window, s | 0.4.0, txn/s | `fed15ab3`, txn/s | Ratio of medians | 0.4.0, p99 in ms | `fed15ab3`, p99 in ms |
|---|---|---|---|---|---|---|
| `sale` | 20, 8 | 50,472; 53,512; 48,257 | 53,918; 52,391; 51,557 | 1.04 | 9.7, 7.8, 8.9 | 7.5, 7.7, 7.8 |
| `hot-event` | 7, 8 | 34,814; 34,098; 31,423 | 20,049; 19,226; 18,312 | **0.56** | 12.9, 12.8, 14.2 | 29.4, 25.9, 28.7 |
| `random-update` | 3, 4 | 39,132; 41,214; 40,606 | 40,688; 42,261; 40,326 | 1.00 | 12.4, 9.7, 10.0 | 9.8, 9.3, 9.5 |
| `hot-counter` | 2, 4 | 9,876; 8,929; 7,856 | 8,752; 9,060; 8,214 | 0.98 | 26.5, 31.2, 33.5 | 29.3, 30.0, 33.3 |
| `hot-read-update` | 2, 4 | 456; 358; 356 | 364; 399; 364 | 1.02 | 6,062; 619; 696 | 692; 5,603; 692 |
| `hot-lock-update` | 2, 4 | 513; 445; 398 | 419; 470; 417 | 0.94 | 414, 610, 623 | 549, 508, 619 |
| `seat-map` | 3, 4 | 101,251; 93,396; 93,165 | 105,403; 113,307; 113,743 | 1.21 | 4.0, 4.3, 4.2 | 4.9, 4.8, 4.8 |
| `point-read` | 3, 4 | 145,212; 131,401; 138,229 | 148,314; 161,384; 157,708 | 1.14 | 2.5, 2.9, 2.5 | 3.3, 2.8, 3.1 |
| `shop` | 8, 6 | 40,612; 40,389; 41,174 | 40,438; 41,898; 40,631 | 1.00 | 11.9, 11.9, 12.0 | 12.2, 10.7, 11.3 |
| `shop-covered` | 5, 6 | 43,596; 42,641; 42,895 | 43,643; 45,572; 43,771 | 1.02 | 10.9, 10.9, 10.6 | 10.2, 9.7, 10.6 |

- **`hot-event` loses 44%,** the cost of [validating an ordered `SKIP LOCKED`](skip-locked-latency.md).
- `hot-lock-update` loses 6% by the medians, but its pairs' ratios are 0.82, 1.06 and 1.05. The three mixes on one row vary by up to a quarter between runs of 0.4.0, so these runs cannot resolve 5% there.
- The reads' peaks rise, and so do their p99s, by 14% and 24%.

## Twenty joins, against the baseline

`bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure --warmup 30s --skip-probe`, with 1.5 GB of logical data. Each version used its own benchmark.
No write was refused, unknown, missing or repeated, `verify` agreed, and no run had a backlog before the joins.

| | `aff74a2` | `aeaa9134` |
|---|---|---|
| Snapshot, MB | 1,070 | 739 |
| First joiner, s | 23.6, 30.6, 27.8 | 12.3, 28.9, 19.3 |
| Last joiner, s | 26.5, 31.3, 29.2 | 35.2, 38.5, 34.3 |
| txn/s in the joins | 5,481; 2,952; 3,235 | 14,000; 13,988; 14,002 |
| Slowest second, share of the rate | 0.00, 0.03, 0.01 | **0.00**, 0.89, 0.89 |
| Write p99 before, ms | 26, 21, 19 | 16, 14, 20 |
| Write p50 in the joins, ms | 10,289; 18,743; 20,054 | 31, 25, 24 |
| Write p99 in the joins, ms | 17,433; 26,214; 24,117 | **3,097**; 218; 141 |
| Longest backlog, s | 17.3, 26.1, 23.9 | 2.9, 0.11, 0.09 |
| Copies that the existing nodes uploaded | 19.75, 20, 20 | 1.00, 1.06, 1.00 |
| Time to capacity, s | Not reported | 39, 40, 36 |
| Stolen | 20, 4, 3 | 5, 6, 2 |

**The joins take 1.2 times as long as the baseline's,** which serves only 21 to 39% of the sale meanwhile.
**The first run of `aeaa9134` stalled.** I kept no logs, and [the cause is unknown](suspected-join-faults.md).
0.4.0 did not run here. On another VM it [took 24.8 to 37.5 s](figures-0.4.0.md#twenty-joins), so these runs neither show nor exclude a loss of 10% against it.

## Twenty joins on saturated processors

The same command at `aeaa9134` under `taskset -c 0-15`, with `--rate 12000 --warmup 40s --capacity 0s --timeout 5m`. `setpriv --bounding-set -sys_nice --inh-caps -sys_nice` removed the right to raise a priority.
**There are two runs of each, not three,** for lack of time. All sustained the rate and passed their checks, and no write was refused or unknown.

| Right to raise a priority | Time to serve, s | txn/s in the joins | Write p99 before, ms | During, ms | Slowest second | Longest backlog, s | Stolen |
|---|---|---|---|---|---|---|---|
| No | 125.6, 94.7 | 11,986; 12,005 | 32, 47 | 885, 498 | 0.69, 0.71 | 0.97, 0.45 | 1, 1 |
| Yes | 75.3, 111.0 | 11,973; 11,995 | 22, 21 | 154, 205 | 0.91, 0.81 | 0.04, 0.16 | 0, 0 |

One earlier run each of `f2efc064`, on another VM and before the threads' priorities changed, took 127 and 120 s, with p99s of 375 and 293 ms.

## Not measured

The change feed, backups, `interactive`, and the comparisons with PostgreSQL were not repeated for this release.
