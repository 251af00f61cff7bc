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

Two more runs of that code took 35.3 and 28.9 s, with half of the joiners serving at 27.0 and 26.2 s. Other machines were last each time: the hosts' other tenants come and go within a minute.

## Tried on half of the joiners

The third run gave the joiners four combinations of two switches, five machines each. CPU seconds of one joiner, as medians:

| Switch | On | Off | Verdict |
|---|---|---|---|
| A file connection's reader wakes once for each chunk (`49d3d4db`): its threads | 11.3; 9.8 | 11.4; 10.8 | Removed. A sixth of those threads' samples were in the scheduler, but on a busy joiner the packets already queue up between two wake-ups |
| The warm-up: compilers and statements | 11.7 | 8.1 | Kept: it is work that the first clients would wait for |

Nineteen of them served between 25.9 and 27.1 s, whatever their switches. Fast joiners upload more instead of finishing earlier, so **the twenty share one pool of processors**, and a CPU second saved on each is a third of a second.

Not built, by calculation:

- **Uploads by the existing nodes,** which have four idle cores each. A joiner that uploaded 1 GB spent 26 CPU seconds in the tunnels, and one that uploaded 8 GB spent 31: receiving is the cost. The last joiners upload nothing anyway.
- **A second pass over the changed files instead of replaying the log.** Apply is 5% of a typical joiner's CPU, and the pass would add its own fixed seconds.
- **One parse of the log for several catching-up shards.** It would save at most 5 of a slow joiner's 110 to 200 CPU seconds.

## Second account: `bc2bd24e`, one run

After [smaller rows](stored-bytes.md) and [later optimization](compiler-cost.md), on the same machines:

| | Half | 90% | Last |
|---|---|---|---|
| Process start | 1.2 | 1.6 | 2.4 |
| Copy | 21.5 | 24.5 | 37.5 |
| First read | **21.8** | 25.1 | **38.7** |

The limit was **13.1 s**, for 6,319 MB at 486 MB/s. The first eighteen were busy on 72% of their cores, lost 12% to their hosts and idled on 17%. The last used the same 66 CPU seconds as they did,
and its host withheld another 74. Write p50 was 9.6 ms and p99 494 ms, against 6.5 and 31 in the control: for five seconds all nodes were slow, while the leader's host withheld a core on average.
The run missed the offered rate after the joins, when two nodes lost 3 to 4.5 cores.

## Two hundred joiners

`bc2bd24e` again, with the same twelve nodes and sale, and joiners of **two cores**. One run each. Every history was right, no write was refused, `verify` agreed on up to 212 nodes, and the existing nodes uploaded 1.02 to 1.03 copies.

| Joiners | Snapshot | Limit | Copy ends: half, 90%, last | First read: half, 90%, last | Write p99: control, joins |
|---|---|---|---|---|---|
| 20 | 7.0 GB | 28.1 s | | 69.9, 72.5, **77.3 s** | 1,630, 475 ms |
| 64 | 6.7 GB | 27.4 s | 68.6, 77.0, 90.3 s | 73.5, 86.8, **116.0 s** | 149, 21,234 ms; the rate was missed |
| 200 | 6.5 GB | 28.1 s | 68.9, 79.1, 94.2 s | 75.8, 91.0, **116.9 s** | 31, 96 ms |

The typical joiner of 200 is 8% later than that of twenty, and the last 51%; **the target for 64 is 25%**. The first 180 were busy on 81% of their cores, lost 17% to their hosts, and idled on 2%. So the relaying scales, and two cores are too few.
The runs found two hard cases:

- **A late joiner replays more.** Groups share snapshots, so the last joiner installed shards that were 40 s old, and then caught up for 30 to 41 s at less than twice the log's rate. Flushes, compaction and the warm-up took over half of its node's CPU meanwhile.
- **[A join hid a starved leader](leader-placement.md#a-join-hid-a-starved-leader),** which is the p99 of the second row.

## The copy's constants

The typical joiner copied about 320 MB/s in every run, so I suspected a window. These are single unchecked runs of `49440d72` with properties for the constants, on another set of machines.
Each run adds 60 MB to the snapshot.

| Variant | First read: half, 90%, last | The median joiner's MB/s | Copies uploaded |
|---|---|---|---|
| As shipped: a window of 96 chunks, four shards at a time | 20.9, 21.3, 25.5 s | 323 | 1.04 |
| A window of 256 | 20.6, 21.8, 27.2 s | 331 | 1.32 |
| A window of 48 | 23.0, 23.3, 36.2 s | 306 | 1.00 |
| Eight shards at a time | 21.3, 22.1, 29.2 s | 326 | 1.12 |
| The socket and writing threads rank below the event loop and apply | 21.5, 25.9, 35.2 s | 320 | 1.03 |
| No warm-up and no prefaulting | 22.1, 23.2, 26.7 s | 317 | 1.02 |

The guess was wrong: nothing gains 5%, and work at a low priority costs the copy nothing measurable. Plain TCP sustained 470 MB/s on 2.0 busy cores, of which the tunnels took 1.7.
In mid-copy a joiner receives 346 MB/s on 3.0 busy and 0.5 stolen cores: the tunnels take 1.5, TLS and sockets 0.44, checksums and writes 0.18, the log 0.25, the compilers 0.23, and the copy's event loop 0.11.

## Third account: `852b7d5e`, two runs

These alternated with 0.3.1 on the second set of machines; that release took 37.0, 31.4 and 27.4 s, and two runs of `45143dc3` took 26.5 and 24.2 s.

| | Run 1 | Run 2 |
|---|---|---|
| Time to serve; limit | **27.8; 13.7 s** (6,728 MB at 495 MB/s) | **23.4; 14.6 s** (6,906 MB at 478 MB/s) |
| Process start ends: half, 90%, last | 1.2, 1.6, 1.8 s | 1.2, 1.5, 1.9 s |
| Copy ends | 22.2, 23.4, 27.0 s | 21.3, 22.1, 23.1 s |
| Catch-up ends | 22.5, 23.6, 27.7 s | 21.5, 22.3, 23.2 s |
| First read | 22.7, 23.6, 27.8 s | 21.6, 22.4, 23.4 s |
| Long tail | 4.2 s | 1.0 s |
| The first 18: sending and receiving (tunnels; TCP and TLS) | 33%; 10% | 33%; 11% |
| Checksums, writes and syncs | 4% | 4% |
| Computing, the benchmark included | 26% | 26% |
| Waiting for the host; for the disk; for peers | 11%; 1%; 15% | 9%; 1%; 16% |
| Why the last was last | Its host withheld 1.05 cores, against 0.42 | Its host withheld 0.75 cores, against 0.37 |
| A write during the joins: p50, p99 | 7.0, 848 ms | 11.5, 346 ms |
| The same beside plain TCP | 7.5, 4,719 ms | 7.0, 1,016 ms |

## Questions for the final runs

1. Do new replicas miss their capacity because of the prefaulter, or because of a late parent in the relay tree? Half of the joiners of one run get each variant.
2. What does PostgreSQL take on the reference machines? Its earlier figure is from machines with half the cores.
3. What do the final code and 0.3.1 take in turn, and what does a kill of the sequencer cost in mid-copy?

## Fourth account: six runs with variants

These machines were slower and steadier: plain TCP carried 325 to 356 MB/s. The builds lie between `6437dd83` and `4588feff`, with switches and a log of the read rounds. All six runs were checked, and sustained the rate.

| Snapshot | Limit | First read: half, 90%, last | Write p99: control, joins | Joiners at capacity |
|---|---|---|---|---|
| 6.3 GB | 19.7 s | 27.8, 28.1, **28.2 s** | 30, 40 ms | 0 |
| 6.5 GB | 19.2 s | 26.6, 26.8, **27.9 s** | 176, 195 ms | 1 |
| 6.6 GB | 18.9 s | 26.1, 26.6, **32.0 s** | 88, 115 ms | 3 |
| 6.8 GB | 20.3 s | 27.0, 27.4, **29.3 s** | 819, 631 ms | 0 |
| 6.9 GB | 20.4 s | 27.9, 28.2, **28.7 s** | 35, 598 ms | 1 |
| 7.1 GB | 21.1 s | 28.7, 28.9, **31.5 s** | 218, 383 ms | 1 |

The last joiner took 1.4 to 1.7 times the limit. Nearly all joiners were saturated: 3.1 cores busy, 0.45 stolen and 0.4 idle, and the slowest uploaded almost nothing. So more uploads by the existing nodes would not help the last one.
Their TCP segments were as large as those of plain TCP.

**Capacity was lost on the joiner, not in the tree.** Its first second had 1,200 seat maps, of which the read index and apply took 11 ms and the processors 40. Four changes followed, each timed on half of the joiners:

| Change | Seat maps in the first 4 s |
|---|---|
| [Prefault only what promotion needs](warm-up.md) | +13%, +32% |
| [Leave a late parent](relay-tree.md#a-parent-that-keeps-up-but-is-late) | +9%, +16%, of which at least 5% are differences between the machines. Removed |
| [Spread the deferred compaction](warm-up.md#the-compaction-that-waited) | 0, +35%, +14%, 0 |
| [Load row pages](warm-up.md#loading-row-pages) | +12% |

With all four, a joiner served 10,600 of the 13,300 that were offered; with none, about 5,400. It then has an idle core, but 64 readers at 19 ms hardly exceed the offered rate, so the backlog of those seconds stays.

## PostgreSQL on the same machines

PostgreSQL 18.6 had the same rows on the machines of the fourth account: a primary that commits on 2 of 4 standbys, seven further standbys, and `pg_basebackup` with LZ4 spread over all eleven.
It ran without TLS and at `READ COMMITTED`, with the writers on the primary's machine. All final states were right. Stolen time was not recorded.

| txn/s | Writers | On disk | Half, 90%, last joiner | Write p99 before, during |
|---|---|---|---|---|
| 4,000 | 192 | 15.0 GB | 79.7, 92.8, **98.3 s** | 9, 63 ms |
| 10,000, with a backlog | 384 | 15.0 GB | 94.8, 111.4, **134.8 s** | 181, 619 ms |
| 4,000 | 192 | 15.2 GB | 106.8, 123.0, **138.8 s** | 10, 21 ms |

Against 27.9 to 32.0 s, its best run takes 3.1 to 3.5 times as long, at a tenth of the load. Its files are 2.3 times as large. The earlier 162 to 167 s, with four cores for each source, overstated the gap.

## Final account: `00f991d8`

Three runs alternated with 0.3.1 on a fourth set of machines; links carried about 375 MB/s. The existing nodes lost one to two cores on average to their hosts, and some lost five.

| Version | Snapshot | Half, 90%, last joiner | Floor | txn/s in the joins | Write p99: control, joins | Stolen cores: worst node, joiner | Joiners at capacity | Refused writes | Peak txn/s |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 (`00f991d8`) | 6.3 GB | 26.2, 43.8, **69.8 s** | 17.0 s | 38,200 | 14.0, 30.0 s | 4.2, 1.7 | 9 | 7,911 | 43,000 |
| 0.3.1 | 7.5 GB | 28.6, 36.1, 55.5 s | 19.2 s | 40,000 | 0.8, 2.6 s | 2.3, 1.3 | 1 | 0 | 72,200 |
| 0.4.0 | 6.5 GB | 25.2, 35.3, **46.0 s** | 17.8 s | 40,500 | 6.5, 5.8 s | 1.3, 2.0 | 10 | 0 | 72,500 |
| 0.3.1 | 7.7 GB | 29.5, 43.5, 51.2 s | 20.8 s | 40,000 | 0.9, 0.9 s | 3.0, 1.7 | 1 | 0 | 58,100 |
| 0.4.0 | 6.7 GB | 24.1, 28.5, **47.3 s** | 18.2 s | 40,300 | 1.9, 3.1 s | 2.7, 1.4 | 5 | 61,365 | 38,300 |
| 0.3.1 | 7.9 GB | 35.9, 39.8, 49.5 s | 21.7 s | 37,600 | 26.6, 29.9 s | 4.8, 1.9 | 0 | 82,138 | 47,900 |

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Time to serve; limit | **69.8; 17.0 s** | **46.0; 17.8 s** | **47.3; 18.2 s** |
| Process start ends: half, 90%, last | 1.4, 2.3, 3.0 s | 1.3, 2.3, 3.5 s | 1.2, 1.6, 2.2 s |
| Copy ends | 25.9, 41.9, 68.1 s | 25.0, 34.5, 45.2 s | 23.8, 28.1, 46.5 s |
| Catch-up ends | 26.1, 43.4, 69.6 s | 25.1, 35.2, 45.9 s | 24.0, 28.4, 47.2 s |
| First read | 26.2, 43.8, 69.8 s | 25.2, 35.3, 46.0 s | 24.1, 28.5, 47.3 s |
| Why the last was last | It waited for its disk 76% of the time | Its host withheld 2.0 of four cores | It waited for its disk 65% of the time |

In run 3, the first eighteen spent 29% of their cores in the tunnels, 39% in Java, 11% waiting for the host, 2% for the disk and 19% idle, until the eighteenth served.
The typical joiner took 1.3 to 1.5 times the limit, and 8 to 33% less than with 0.3.1. **The last one shows no gain:** in all six runs it had a stalled disk or stolen cores.

**Two of the three runs refused writes,** as did one of 0.3.1. In run 1 the backlog was 9 s before the joiners started; in run 3 the timeouts began after the joins. Both times, they were on the one or two nodes that had lost four to 5.5 of their eight cores:
64 writers carry 3,333 txn/s only while a write takes under 19 ms. Whether 0.4.0 falls behind sooner than 0.3.1 on such a host is **not settled**. Its control had the higher p99 in five of six alternating pairs, here and in the third account.

## Kills in mid-copy

The sequencer was killed 11 s into the joins, on the same machines, and restarted 5 s later. Its successor was elected 0.14 s after the kill. Half of the joiners served after 26.9 s and the last after 63.1 s, and the sources uploaded 1.04 copies.
Nothing was refused, missing or repeated; 114 outcomes were unknown. The hosts had put the sale 10 s behind in the control, so the latencies say nothing about the kill.

A mistake in my script first killed **all twelve nodes** at once, 11 s into the joins, and restarted them 5 s later. All twenty joiners still finished, after 40 to 95 s, and the sources uploaded 2.4 copies.
No acknowledged write was missing or repeated on the 32 nodes. 1,244 outcomes were unknown, and 66,117 writes timed out during the joins, in the backlog.

An earlier form of the [timeout rule](failure-detection.md) gave these slowest writes on other nodes: 270 to 281 ms after a kill of the sequencer, 215 to 371 ms when it was frozen, 201 ms when cut off, and 578 ms when it received nothing.

## What stands in the way

On steady hosts the last joiner takes 1.4 to 1.7 times the limit; on overloaded ones up to four times. Against 0.3.1 the typical joiner gains **about the 15% by which the snapshot shrank**: the rate in MB/s has hardly moved.

- **Processors.** The limit leaves a joiner two of its four cores, and needs 4.2 CPU seconds for a GB. A join needs 10, of which 4.5 are the tunnels'. Even without compilers, the log and the benchmark, TLS and the writes would leave it near 1.25 times the limit.
- **Slow hosts and disks.** They make the whole tail, and a replica's work cannot move. An operator who needs twenty by a deadline can start 24.
- **Capacity.** A strict read needs a round of read indexes and the tail's hop, 10 ms here, so 64 readers have little left to drain a backlog with. 5 to 10 of twenty carried their share within the window, against 0 or 1 with 0.3.1.

## Questions for 0.4.1

One machine cannot answer these, because its joiners share a disk, processors and a loopback link with the sale. The smallest set-up that does is the reference one.

1. Upload pacing has only run between network namespaces. Does it delay twenty joins by more than 10% where the links have capacity?
2. With links of 120 Mbit/s that a copy fills for minutes, does any node's backlog grow, and what share of the spare rate does the copy get?
3. Where does the time go on the slowest node, on a new replica, and in `shop`, before and after the changes for speed?

## 0.4.1 before the changes for speed: `5b5b282c`

Four checked runs of the reference job on one set of machines, in this order, with default settings. Runs 3 and 4 had a warm-up of 20 s, and no reads or peak after the joins.
No write was refused, missing or repeated, but **only the first run sustained the rate**.

| | 1: `5b5b282c` | 2: 0.4.0 | 3: 0.4.0 | 4: `5b5b282c` |
|---|---|---|---|---|
| Time to serve; limit | **39.4; 19.4 s** | **32.0; 18.6 s** | **55.5; 19.1 s** | **48.7; 19.3 s** |
| The limit's snapshot and link, less 4 to 4.7 MB/s of log | 6,318 MB, 330 MB/s | 6,308 MB, 343 MB/s | 6,463 MB, 343 MB/s | 6,595 MB, 345 MB/s |
| Process start ends: half, 90%, last | 1.9, 2.7, 3.1 s | 1.3, 1.8, 2.0 s | 1.5, 2.6, 3.4 s | 1.3, 2.1, 3.8 s |
| Copy ends | 29.5, 36.9, 38.8 s | 25.4, 25.5, 31.1 s | 27.1, 33.5, 53.7 s | 25.4, 31.1, 45.5 s |
| Catch-up ends | 29.7, 37.7, 39.3 s | 25.5, 25.7, 32.0 s | 27.3, 35.4, 55.3 s | 25.6, 31.6, 48.3 s |
| First read | 29.8, 37.8, 39.4 s | 25.6, 25.8, 32.0 s | 27.4, 35.6, 55.5 s | 25.7, 31.7, 48.7 s |
| Cores of the first 18 until each serves: tunnels; TCP and TLS; other work | 1.2; 0.4; 1.2 | 1.3; 0.5; 1.2 | 1.2; 0.5; 1.1 | 1.3; 0.5; 1.1 |
| Waiting for the host; the disk; peers | 0.6; 0.04; 0.5 | 0.5; 0.04; 0.5 | 0.7; 0.04; 0.5 | 0.5; 0.05; 0.5 |
| Why the last was last: stolen cores of four | 1.8 | 1.8 | 2.1 | 1.7 |
| txn/s: control, joins | 40,000; 40,000 | 38,800; 40,500 | 38,100; 34,700 | 38,600; 40,300 |
| A write in the joins: p50, p99 | 9, 99 ms | 40, 16,100 ms | 4,400, 19,800 ms | 13, 2,800 ms |
| Cores of an existing node: busy; stolen; idle | 3.4; 0.7; 3.7 | 3.2; 1.3; 3.5 | 2.8; 1.4; 3.7 | 3.4; 0.9; 3.6 |
| Its statement threads: running; waiting for a core | 1.0; 0.8 | 0.9; 1.3 | 0.8; 1.3 | 0.9; 1.0 |
| Joiners at capacity; their reads' p50, p99 | 7; 1.0, 15 s | 2; 1.7, 13 s | | |
| Peak txn/s | 59,800 | 59,800 | | |

**Pacing does not measurably delay the joins.** After the first pair I suspected it: the median joiner took 1.53 times the limit, against 1.38. The second pair reversed that, with 1.33 against 1.44.
The joiners idled equally in all four runs, so the sources did not hold them back. In runs 1 and 3, five and six joiners lost over a core each, against one and three, and the others took over their uploads.

**The sale is bound by latency, not by processors.** The nodes idle on 3.5 cores even while all of them fall behind, as in run 3. Their round trip was then 7.8 ms, against 4.9 in run 1.

**A new replica's statements wait for a core.** In run 1 they ran on 0.7 to 0.8 cores, while 5.0 threads queued in the first two seconds and 1.6 in the last two, beside 0.5 to 1.3 idle cores.
Deferred compaction took 0.5 cores throughout, the compilers 0.1 to 0.3, and the readers' own JVM about 0.7.

**`shop` failed on these machines** (one run): 32,200 txn/s in the control and 26,700 in the joins, with 91,831 timeouts in the joins and 254,474 in all. The history was right.
A write took 1,640 us in the control, of which the statements took 1,020 and RocksDB's threads 250. The hosts withheld 1.1 cores, and a node read 75 MB/s from its disk.

### Links of 120 Mbit/s

One checked run of `5b5b282c` at 15,000 txn/s, with all twelve nodes capped in both directions. The figures of 0.4.0 are from other machines.

| | `5b5b282c` | 0.4.0 |
|---|---|---|
| Time to serve | 131 s | 166 s |
| txn/s: control, joins | 15,000; 15,000 | 15,100; 13,900 |
| Write p50: control, joins | 14, 19 ms | 17, 162 ms |
| Longest backlog: control, joins | 1.4, 1.2 s | 0.8, 32.7 s |
| Timeouts | 0 | 80,100 |

No node's backlog grew. A source that was uploading sent 14 to 15 MB/s, its whole link. But a group copies four shards at a time, each from one source, so only four links are in use.
The copy's 50 MB/s are 87% of the spare rate of four links, half of that of the seven nodes that do not vote, and a third of that of all twelve.

### Five minutes on narrow links

That copy was too short, so one checked run of `82ac1042` capped the seven sources at 60 Mbit/s and the voters at 120, again at 15,000 txn/s. The joins took 331 s.
No backlog grew from their first quarter to their last, no write was refused, and write p50 rose from 11 to 13 ms. An uploading source mostly sent 7.3 to 7.5 MB/s, its whole link. The copy's 22 MB/s are about 80% of the spare rate of four links, and under half of that of all seven.

**One source's writers fell 8.9 s behind, and recovered within 30 s.** Leadership moved just as that node began to upload. It then offered its link up to twice the cap, and resent up to 280 segments a second, while its file threads were nearly idle.
It lost its session four more times. So the link probably dropped packets, which pacing does not see; whether the bytes were buffered uploads or tails for joiners is not determined. Two shorter episodes had a p99 of 2 and 4 s.

## 0.4.1 after the changes for speed: `48b2511e`

These runs alternated with 0.4.0 on another set of machines, with default settings. The commit still has the move away from a late parent, which `58ffea96` removed.
A second reference set-up ran `shop` at the same time, and may have shared hosts with this one. The hosts were the most loaded so far, and **every run refused writes**. All histories were right.
The third run of 0.4.0 was stopped during its checks, when the machine time ran out, and has no report; its joins had taken about 51 s.

| | 1: `48b2511e` | 2: 0.4.0 | 3: `48b2511e` | 4: 0.4.0 | 5: `48b2511e` |
|---|---|---|---|---|---|
| Time to serve; limit | **55.0; 19.8 s** | **56.1; 21.5 s** | **43.6; 21.2 s** | **41.3; 20.8 s** | **57.2; 21.8 s** |
| The limit's snapshot and link, less 3.8 to 4.6 MB/s of log | 6,308 MB, 323 MB/s | 6,311 MB, 298 MB/s | 6,521 MB, 312 MB/s | 6,532 MB, 318 MB/s | 6,698 MB, 311 MB/s |
| Process start ends: half, 90%, last | 1.7, 2.5, 3.3 s | 1.8, 2.4, 3.5 s | 1.6, 2.1, 2.8 s | 1.6, 2.3, 3.2 s | 1.6, 2.4, 3.6 s |
| Copy ends | 30.9, 37.0, 51.7 s | 29.2, 39.6, 54.6 s | 29.9, 33.1, 42.4 s | 31.3, 36.6, 40.1 s | 33.2, 37.0, 55.1 s |
| Catch-up ends | 31.2, 37.6, 54.8 s | 29.4, 40.4, 55.9 s | 30.1, 33.5, 43.4 s | 31.7, 37.1, 41.2 s | 33.5, 37.2, 57.1 s |
| First read | 31.3, 37.8, 55.0 s | 29.5, 40.6, 56.1 s | 30.2, 33.7, 43.6 s | 31.9, 37.3, 41.3 s | 33.6, 37.4, 57.2 s |
| Cores of the first 18 until each serves: tunnels; TCP and TLS; other work | 1.3; 0.4; 1.1 | 1.3; 0.4; 1.1 | 1.3; 0.4; 1.1 | 1.3; 0.4; 1.0 | 1.3; 0.4; 1.0 |
| Waiting for the host; the disk; peers | 0.7; 0.07; 0.5 | 0.6; 0.04; 0.6 | 0.6; 0.06; 0.5 | 0.6; 0.10; 0.5 | 0.6; 0.13; 0.5 |
| Why the last was last: stolen cores of four | 1.8 | 2.1 | 1.5 | 1.0, and a task awaited its disk 40% of the time | 2.0 |
| txn/s: control, joins | 36,300; 39,300 | 40,000; 35,100 | 38,500; 36,000 | 37,500; 37,100 | 34,900; 33,100 |
| A write in the joins: p50, p99 | 15 ms, 29 s | 1.7, 30 s | 134 ms, 30 s | 25 ms, 30 s | 8.5, 30 s |
| Refused writes: in the joins, in all | 0; 28,714 | 0; 53,677 | 0; 28,381 | 7,495; 80,086 | 19,187; 104,061 |
| Cores of an existing node: busy; stolen; idle | 3.2; 2.0; 2.8 | 2.7; 2.2; 3.0 | 3.0; 2.1; 2.8 | 3.1; 2.1; 2.7 | 2.8; 2.4; 2.8 |
| Its statement threads: running; waiting for a core | 0.9; 1.6 | 0.8; 1.7 | 0.9; 1.7 | 0.9; 1.8 | 0.8; 1.8 |
| Its round trip in the joins | 9.4 ms | 11.2 ms | 9.9 ms | 11.7 ms | 10.2 ms |
| Joiners at capacity; their reads' p50, p99 | 8; 0.6, 13 s | 2; 3.8, 23 s | 2; 1.0, 12 s | 0; 2.9, 23 s | 0; 4.2, 19 s |
| A joiner's statement threads meanwhile: running; waiting | 0.8; 1.7 | 0.7; 2.0 | 0.8; 1.5 | 0.6; 2.0 | 0.7; 1.5 |
| The existing nodes' reads meanwhile: p50, p99 | 0.1, 15 s | 1.5, 11 s | 0.2, 14 s | 0.9, 14 s | 3.3, 11 s |
| Peak txn/s; stolen cores meanwhile | 49,800; 1.8 | 47,200; 2.1 | 48,100; 1.7 | 33,200; 2.2 | 50,000; 2.0 |

**The joins are unchanged:** the median joiner took 1.42 to 1.58 times the limit, against 1.37 and 1.53, and the last 2.1 to 2.8 times, against 2.0 and 2.6.
The new replicas' p99 and the peak were better in both complete pairs, but the existing nodes also lost less to their hosts in three of those four windows, so that shows no gain.

### The shop

The runs should have alternated, but I loaded 0.4.0's data under other ports, and its nodes rightly waited as moved copies in two runs. So there is one run of 0.4.0, after two of `48b2511e`. All three refused writes, and their histories were right.

| | `48b2511e` | `48b2511e` | 0.4.0 |
|---|---|---|---|
| Time to serve; limit | **41.5; 17.1 s** | **36.0; 22.0 s** | **32.1; 16.9 s** |
| First read: half, 90%, last | 38.8, 40.8, 41.5 s | 31.0, 33.0, 36.0 s | 29.5, 29.8, 32.1 s |
| Control: txn/s; us for a write; stolen cores | 27,100; 1,720; 1.8 | 26,200; 1,630; 1.5 | 30,400; 1,450; 0.9 |
| Joins: the same | 26,600; 1,720; 1.3 | 26,700; 1,770; 1.5 | 27,300; 1,660; 1.5 |
| Peak: the same | 32,400; 1,490; 1.3 | 30,200; 1,790; 1.1 | 29,500; 1,530; 1.9 |
| Cores of a node in the joins: busy; stolen; idle for the disk; idle | 4.6; 1.3; 0.5; 1.6 | 4.6; 1.5; 0.3; 1.5 | 4.6; 1.5; 0.9; 1.0 |
| Its statement threads: running; waiting for a core | 2.3; 7.4 | 2.2; 7.5 | 2.2; 10.4 |

In the joins, at equal stolen time, a write cost 3 to 6% more than with 0.4.0. One run cannot tell that from the hosts' variation. Earlier builds of 0.4.0 had done much better on other hosts:

| Version | txn/s before, during the joins | Closed-loop peak | Node CPU for a write | Stolen cores a node | Snapshot | First, last joiner | Floor |
|---|---|---|---|---|---|---|---|
| 0.4.0 (`49440d72`) | 37,700; 38,200 | 41,200 | 1.2 ms | 0.6 to 1.0 | 5.4 GB | 20.1, 22.7 s | 10.9 s |
| 0.4.0 (`8d3fafae`), without joiners | 38,200 | 46,300 | 1.1 ms | 0.4 to 0.5 | | | |

**A starved source delayed all twenty joiners in the first run.** It lost 4.4 of its eight cores and uploaded 8 to 18 MB/s, where the others reached 60 to 100, so the joiners waited about 12 s for its last shard.
Its file threads waited for a core, but it sent 77 MB/s in the last seconds with as few cores, so the pacing may have taken those waits for a queue. That is not established. In the run of 0.4.0, the joiners also waited about 5 s for one source.

## What stands in the way at 0.4.1

| Target | Result | In the way |
|---|---|---|
| 40,000 txn/s on slow hosts | Missed in four of five runs | Latency. Every node that lost over three cores in the joins had a median latency of 6.9 s or more. The nodes idle on 2.8 cores, but their round trip is 9 to 10 ms, and a write needs [one and a half of them](slow-host.md), besides its wake-ups, within 19 ms. The only run that held the rate had 4.9 ms. |
| All twenty at capacity within 5 s | 8, 2 and 0 in the whole window | [The read index](read-convoys.md) needs one and a half round trips too. The joiners idle on a core, and the existing nodes did not carry the same reads either. |
| `shop` at 40,000 txn/s and 1,000 us | 26,700 txn/s and 1,720 to 1,770 us | [Cold reads](shop-account.md). At that cost a node needs 5.8 cores for its share, and its tunnels and writers about one more. The hosts left it 6.6 on average, and under 5 in the worst case. |
| The last joiner within twice the limit | 2.0 to 2.8 times in five runs | Hosts. The first eighteen idle on only half a core, and the last lost 1.5 to 2.0 of four. A replica's work cannot move. |
