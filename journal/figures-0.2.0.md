# The figures of release 0.2.0

These pages of its manual hold its measurements, and the verdicts on its targets.

## Join benchmarks

Twenty replicas join twelve nodes during the ticket sale, each on its own machine. Measured at `93e39b1`. See also the
figures on one machine, rejoins and write performance.

- **Machines:** AMD EPYC VMs with 4 cores and 16 GiB, on hosts shared with other work. Their speed differs by a factor of 2 or
  more, and changes within minutes. Traffic passes through user-space tunnels that use the machines' cores.
- **Nodes:** default settings (TLS, fsync, 8 GiB), as root, after `turnstile prepare`. The twelve have `--log-retention 1GiB`, to fit their disks.
- **Data:** 12.9 GB logical, and what earlier runs added to `audit`. The log grows by about 4.3 MB/s.
- **Load:** 40,000 txn/s from 64 writers a node, on six 4-core generators. Latencies are those of the one that runs
  `bench join`, which checks its transactions on all 32 nodes. The others check theirs on two joiners each.
- **Time to serve** runs from the start of the processes until a joiner answers a strict read.

```sh
turnstile workload init --urls db{0..11}:5432 --data-size 12GiB
# Five generators, with 625 txn/s for each of their 10 or 11 writers a node:
turnstile workload run --urls db{0..11}:5432 --rate 6875 --clients-per-node 11 --warmup 25s --duration 72s --history run.history
turnstile bench join --urls db{0..11}:5432 --endpoints db{0..11}:8432 --rate 6250 --clients-per-node 10 \
  --joiner-urls replica{0..19}:5432 --joiner-endpoints replica{0..19}:8432 --probes replica{0..19}:7600 \
  --join-at $T --warmup 26s --before 20s --time-series run.jsonl
```

workload.md shows how to start the probes and the joiners, and defines the floor.

### Twenty joins at 40,000 txn/s

Two sets of twelve nodes served the same twenty joiner machines. One node of set A lost up to a third of its processor time to its host.

| Set | Achieved txn/s | Snapshot | Last joiner | Median | Probed link, disk | Floor | Uploaded copies | Write p99 before, during | Slowest second | New replica's p99, old node's |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 37,100 | 8.0 GB | **53.7 s** ‡ | 53.1 s | 177, 820 MB/s | 46.1 s | 1.13 | 1.1, 6.9 s † | 55% | 250, 35 ms |
| A | 33,900 | 8.2 GB | **44.4 s** | 43.6 s | 222, 801 MB/s | 37.7 s | 1.00 | 3.5, 11.9 s † | 60% | 87, 48 ms |
| B | 39,500 | 7.4 GB | **44.1 s** | 42.3 s | 207, 806 MB/s | 36.8 s | 1.00 | 0.9, 3.7 s † | 80% | 56, 63 ms |
| B | 40,000 | 7.6 GB | **44.8 s** | 42.4 s | 215, 683 MB/s | 35.9 s | 1.01 | 112, 1,565 ms | 77% | 61, 61 ms |

† The load had a backlog before the joins, so these latencies give no ratio.
‡ Another benchmark ran on other VMs, and the driving script stopped the joiners during `verify`.

No write was refused, unknown, missing or repeated, and `verify` agreed in the other three runs. [The journal](relay-load.md#the-checked-runs) has the runs of variants, and
those that the driving script spoiled.

![Join progress, write latency and write rate of the two runs of set B](join.png)

The latency and the rate are those of one generator, which has 6,250 of the 40,000 txn/s.

- **The joiners' processors and tunnels bound the copy.** They are about 10% idle, and half of their busy time is the network's. All twenty finish within 3 s of each other in the
  last three runs, because fast machines upload for slow ones.
- **The sale has no headroom on these machines**, so any disturbance becomes a backlog, which sets the p99. It is worst on the generator that also polls the joiners.
- **Release 0.1.0 takes as long, under less load.** In three unchecked waves on set A, at 29,000 to 34,000 txn/s and 7.1 to 7.4 GB, its last joiner served after 41.3, 44.9 and 43.5 s.
- The warm-up lengthens a join by about 5%.

### Beside PostgreSQL

PostgreSQL 18 was measured with the same rows on other VMs of this size, without TLS, so the comparison is rough. It has twelve machines: a
primary that commits on 2 of 4 standbys, and 7 further standbys. `pg_basebackup` with LZ4 is spread over all 11, at `READ COMMITTED`.
It gets a twentieth of the load, because it built a backlog at 3,000 txn/s.

| Run | On disk | Offered and achieved txn/s | Last joiner; median | Write p99 before, during |
|---|---|---|---|---|
| 1 | 14.9 GB | 2,000 | 161.8 s; 112.9 s | 40, 52 ms |
| 2 | 15.0 GB | 2,000 | 167.4 s; 107.2 s | 18, 30 ms |
| 3 | 15.0 GB | 2,000 | 166.8 s; 115.2 s | 43, 40 ms |

About half of the difference is size: Turnstile's files are compressed.

### Targets

| Target | Result | Met |
|---|---|---|
| Nothing lost or refused | None | Yes |
| 40,000 txn/s sustained | Within 2% on set B; not on set A | Two runs of four |
| Within 1.2 times the floor | 1.16, 1.18, 1.20 and 1.25 | Three runs of four |
| 5 times as fast as PostgreSQL | 3.7 times on set B; 2.7 for the median joiner | No |
| Write p99 within 1.5 times | 14 times in the one valid run | No |
| No second below 95% of the rate | 55 to 80% | No |
| A new replica's p99 within 1.5 times an old node's, in its first 5 s | 7.1, 1.8, 0.9 and 1.0 | Two runs of four |

## Write performance

Measured at `93e39b1`, beside release 0.1.0.

- **Machines:** AMD EPYC VMs with 4 cores and 16 GiB, one for each of twelve nodes and six generators. The round trip is 2 to 4 ms, through
  user-space tunnels that use the machines' cores. Their hosts have other work, which changes their speed by 25% within minutes.
- **Nodes:** default settings (TLS, fsync, 8 GiB) but for `--log-retention 1GiB`, as root, with 6.5 GB of logical data. Both versions ran on the same machines, one idle
  while the other was measured, and each chose its own sequencer. The join benchmark ran on other VMs meanwhile.
- A percentile is the worst generator's. workload.md defines the sale and its checks.

### The sale

Each generator has 10 or 11 of a node's 64 writers.

```sh
turnstile workload run --urls db{0..11}:5432 --clients-per-node 11 --closed-loop --warmup 15s --duration 15s --history run.history --skip-check
turnstile workload check --urls db0:5432,db1:5432 --history run.history
```

| Closed loop, four alternating runs | txn/s | Write p99, ms | Purchase p99, ms |
|---|---|---|---|
| Release 0.1.0, 64 writers on each node | 34,500; 44,300; 39,000; 44,300 | 73; 48; 52; 43 | 58; 36; 36; 29 |
| 64 writers on each node | 36,800; 45,300; 38,900; 47,600 | 55; 47; 51; 38 | 45; 39; 42; 31 |
| 770 writers, none on the sequencer, as the load balancer arranges | 44,100; 46,900; 47,600; 53,300 | 50; 49; 43; 45 | 41; 39; 33; 32 |

Each generator's history was checked on two nodes, and none had a missing or repeated transaction. Some checks of the last two rows could not reach a
node or were cut short; see [the journal](commit-path.md#runs-with-early-replies-and-placement).

**40,000 txn/s has little or no headroom on these machines** with 64 writers on each node. Under an open loop the same twelve held it for a minute, and
another twelve, one of which lost a third of its processor time to its host, carried 34,000 to 38,000. No ten-minute run has held it.

**The limit is latency, not processor time.** 768 writers reach 40,000 txn/s only while a transaction averages under 19.2 ms. It has 1.1 client
messages, and each takes five network hops, an fsync and about 2.5 ms of batching. More connections raise the peak, and so does a
sequencer without clients. [The journal](origin-quorum.md) has the time of each step.

A lone client's median commit took 6.2 and 7.1 ms, against 9.2 and 9.3 ms for 0.1.0, at a round trip of 2.3 ms. The target assumes an fsync of 0.6 ms, which was measured earlier on such VMs
(`--mix hot-counter --closed-loop --clients-per-node 1` on a replica, 4 s).

PostgreSQL 18, committing on 2 of 4 standbys on five such VMs, peaked at 8,016 purchases a second of `benchmarks/pgbench/purchase.sql`, without TLS.

### Few clients on one machine

The cases of `benchmarks/loopback.sh LAUNCHER 15432 2` at `4af4d69`: five servers on one 32-core AMD EPYC VM, without TLS. All systems kept running, and were
measured in turn. Each cell is the range of three runs of 2 s, in txn/s. The host delayed the VM's processors by 204 s in all, in a run of six minutes.

| Transaction | Clients | Turnstile | Release 0.1.0 | PostgreSQL 15 |
|---|---|---|---|---|
| Purchase | 1 | 547-737 | 364-516 | 717-785 |
| | 8 | 4,610-5,111 | 1,982-2,551 | 4,117-4,373 |
| | 64 | 29,591-31,813 | 11,412-13,769 | 16,288-18,423 |
| Interactive purchase | 1 | 393-494 | 213-305 | 468-528 |
| | 8 | 2,840-3,209 | 1,213-1,483 | 3,120-3,501 |
| | 64 | 15,189-16,483 | 6,824-7,438 | 12,371-13,052 |
| Strict point read | 1 | 1,935-2,245 | 812-1,083 | 5,227-5,614 |
| | 8 | 14,875-16,296 | 5,219-6,122 | 46,127-47,678 |
| | 64 | 69,471-75,544 | 36,500-37,502 | 105,697-117,889 |

| Target, by medians | 1 client | 8 | 64 | Met |
|---|---|---|---|---|
| Purchases at 70%, 70% and 100% of PostgreSQL's rate | 87% | 112% | 166% | Yes |
| Interactive purchases, likewise | 88% | 93% | 125% | Yes |
| Strict reads at 3 times 0.1.0's rate | 1.9 | 2.7 | 2.0 | No |
| The same with polling, which is not the default | 3.9 | 6.1 | 2.9 | Up to 8 clients |

A strict read is limited by the wake-ups of idle cores, six for each read; see [the journal](strict-reads.md).

With 16 clients on one row and no retries (`benchmarks/pgbench/compare_hot_row.sh`, six runs each), a plain `SELECT` and its `UPDATE` commit 563 to 673 times a
second, and 610 to 676 with `FOR UPDATE`. The means' ratio is 97%, just below the target of 100%. Of the attempts, 0.2% failed, all in the first run; the target is 2%.

### Failover

During the closed-loop command above, with `--warmup 10s --duration 125s`, the sequencer got `SIGKILL` three times, 40 s apart. That was on the slower twelve, at 32,000 to 35,000 txn/s. Its successor was elected after 0.9, 0.6 and 0.65 s, and the slowest writes
took 0.8 to 1.0 s. The rate was back at 90% about 2, 4 and 3 s after the kill. All 4.5 million transactions passed the checks.

### Targets

| Target | Result | Met |
|---|---|---|
| Peak of 1.5 times 0.1.0's | 1.07, 1.02, 1.00 and 1.08 | No |
| 1.8 times with no clients on the sequencer | 1.28, 1.06, 1.22 and 1.20 | No |
| 40,000 txn/s for ten minutes, with a purchase p99 of 25 ms | Not held | No |
| A lone client within 1.1 times three round trips and an fsync | 0.83 and 0.95 | Yes |
| Strict reads at 3 times 0.1.0's rate | 1.9 to 2.7 | No |
| Sequencer killed: writes resume in 0.5 s | 0.6 to 0.9 s | No |
| The full rate within 2 s | 2 to 4 s | No |

## Benchmarks on one machine

All nodes and the load generator share one otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Java 25, loopback,
fsync on, `--insecure`. Its one disk absorbs bursts of over 1,000 MB/s and then writes 300 to 400 MB/s. "Current" is commit `1cd6ad7`.
These joins have not been timed with TLS.

The joiners take the voters' processors and disk, so these runs do not predict write latency on separate machines.
workload.md defines each figure. `benchmarks/summarize_join.py` prints them from a saved output,
`benchmarks/sample_machine.py` shows the CPU use and the disk's queue during a run, and `benchmarks/account_cpu.py` each thread's CPU time.

### Twenty joins

```sh
turnstile bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure
```

A replica holds 1,501 MB of logical data, in a snapshot of 818 MB (831 MB in 0.1.0, and 1,057 MB in the tag `baseline`, which has no relay and no pacing).
The runs are in their order, as root, which lets joiners run at a low priority. The last column is the time for which the virtual
processors waited for their host.

| Version | Time to serve | Floor | Probed disk rate per joiner | Uploaded copies | Slowest second | Write p99 before, during | New replica's p99, old node's | Host wait |
|---|---|---|---|---|---|---|---|---|
| Current | 43.9 s | 7.7 s | 107 MB/s | 1.12 | 56% | 16, 950 ms | 549, 216 ms | 52 s |
| 0.1.0 | 78.9 s | 10.0 s | 85 MB/s | 1.12 | 72% | 35, 358 ms | | 109 s |
| Current | 37.1 s | 13.6 s | 62 MB/s | 1.33 | 65% | 20, 373 ms | 381, 173 ms | 52 s |
| 0.1.0 | 79.2 s | 9.5 s | 89 MB/s | 1.01 | 30% | 25, 852 ms | | 28 s |
| Current | 38.4 s | 9.8 s | 85 MB/s | 1.11 | 59% | 14, 485 ms | 249, 242 ms | 8 s |
| 0.1.0 | 68.7 s | 8.5 s | 100 MB/s | 1.00 | 83% | 24, 220 ms | | 11 s |
| `baseline` | 18.5 s | 9.3 s | 114 MB/s | 20.0 | 2% | 33, 13,631 ms | | 9 s |

In every run, no write was refused, unknown, missing or repeated, and `verify` agreed on all 32 nodes. All but `baseline`, which committed 4,360 writes/s
during its joins, sustained their rate.

| Target | Result | Verdict |
|---|---|---|
| 3 times faster than 0.1.0, and faster than `baseline` | 2.1 times by the medians; 2.1 times slower than `baseline` | Missed |
| Within 2 times the floor | 2.7 to 5.7 times | Missed |
| Write p99 within 2 times | 18 to 60 times | Missed |
| No second below 90% | 56 to 65% | Missed |
| A new replica's p99 within 1.5 times an old node's | 1.0 to 2.5 times, while the copies are written back | Missed in two of three runs |

The first three quarters of the copy take 15 s, and are limited by the processors: the nodes and the generator use half of them. The page cache is then full,
and the last quarter takes 23 to 28 s at the disk's sustained rate. The floor assumes idle processors and the disk's burst rate. Times therefore
depend on how much of its burst the disk has left, for every version.

### A hundred joins

```sh
turnstile bench join --nodes 12 --joiners 100 --data-size 200MiB --rate 1000 --insecure --skip-probe --after 1s
```

In one run, with a snapshot of 119 MB, the first joiner served after 15 s and the last after 65.6 s. The existing nodes uploaded 1.90 copies, which misses the target
of 1.3. Write p99 rose from 11 to 1,155 ms, and the slowest second had 19% of the rate. All checks passed on the 112 nodes, and no write was refused.

Storage states what 2 TB needs.

## Rejoining from an old disk

One serving node, one replica and the load generator share a virtual machine with 32 AMD EPYC cores and 125 GiB: `--memory 4GiB`, `--insecure`, fsync on,
and a sale of 10,000 txn/s. Joining describes the mechanism. Times run from the start of the replica's process to its first
strict read. Every run below passed the checks and `verify`, unless it is marked.

```sh
ABSENCE_SECONDS=45 benchmarks/rejoin.sh /var/tmp/rejoin 50GiB empty stale unshared
POSTGRES_BIN=/opt/postgres18/bin ABSENCE_SECONDS=45 benchmarks/postgres/refresh_standby.sh /var/tmp/refresh 20GiB 3
```

A *stale* replica has missed 45 s of the sale, and its log is purged. An *unshared* one has all rows, in files that its source does not have.

### On an idle machine

| Replica | Logical data | Files | Time to serve | Fetched |
|---|---|---|---|---|
| Empty | 5.4 GB | 2.9 GB | 5.3, 4.7, 5.4 s | All |
| Unshared | 5.4 GB | 2.9 GB | 5.8, 4.9, 6.3 s | All |
| Stale | 5.4 GB | 3.0 GB | 1.9 s (one run) | 47 MB |
| Empty | 53.7 GB | 29.3 GB | 60, 49, 53 s | All |
| Stale | 53.7 GB | 29.3 GB | About 2 s (one run, stopped before its checks ended; by its log, it served 1.6 s after it began to listen) | Not recorded |
| PostgreSQL 18.6, incremental `pg_basebackup` and `pg_combinebackup --link` | 21.5 GB | 25.0 GB | 4.9, 2.9, 2.2 s | 224 to 240 MB |

- A rejoin takes about as long as PostgreSQL's refresh. That needs a base backup that has never been started, and the WAL summaries since; a standby's directory does not qualify.
  Two PostgreSQL copies of 50 GB did not fit on the disk. Its runs have only the final check of the sale.
- A replica that can reuse nothing takes 5 to 17% longer than an empty one. Its directory, sampled twice a second, stayed within 1% of one copy.
- The empty joins at 53.7 GB share the disk with the serving node, and raised write p99 from 3 ms to 387, 44 and 61 ms. The first began right after the load, and its slowest second had 65% of the rate.

### On a busy machine

Both sizes ran side by side, at a load average of 80 to 140 from other work.

| Logical data | Empty | Stale | Fetched, MB | Files that the source wrote during the absence, MB | Reused |
|---|---|---|---|---|---|
| 5.4 GB | 14.4 s | 7.2, 6.5, 4.8, 5.2 s | 147, 163, 53, 66 | 104, 35, 50, 59 | 95 to 98% |
| 21.5 GB | 42.6 s | 5.3, 8.0, 6.9, 7.3 s | 201, 117, 64, 49 | 135, 28, 40, 49 | 98 to 99.6% |

A replica fetches every file that its source has written since the replica's last *copy*, which includes the time for which it served afterwards. The first runs
also fetch the end of the bulk load, which compaction rewrites once.

At 40,000 txn/s, a model of the store with 20 GB replaces about 0.7 GB of files in the sale's first five minutes, and 1.5 GB in
five minutes after twenty.

## Short transactions

CPU time of the SQL threads (`ForkJoinPool-*` in `/proc/PID/task/*/schedstat`) for one transaction at 3,300 a second. It
includes the protocol messages and the threads' wake-ups, but not socket I/O, the sequencer or apply.

| Load | µs: median and range of three runs |
|---|---|
| `turnstile workload run`, after 1.4 million transactions | 124 (113–128) |
| `benchmarks/pgbench/purchase.sql` | 133 (129–148) |
| `benchmarks/pgbench/seat_map.sql`, 50 rows | 232 (224–248) |

One node with `--memory 2GiB --insecure` on 4 cores of a 32-core AMD EPYC VM without other users, at commit `4f65b77`.
