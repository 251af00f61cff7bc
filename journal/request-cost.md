# Where a transaction's CPU time goes

## Problem

On twelve nodes of one machine the sale cost about 0.9 of 0.3.1's CPU time at its peak, against a target of 0.65, and `interactive` 1.08, against 0.7. At 14,000 txn/s a transaction cost more than twice
as much as at the peak, and that is the rate at which the serving nodes compete with twenty joiners.

## The account

Samples of all nodes' threads, by async-profiler with kernel stacks, before the changes below. Each sample has one cause. The first two columns are twelve nodes of 1 GiB on eight shared cores; the third is three of
the twelve 8-core VMs, the sequencer among them. The last is an estimate for warm code, a batch of 25 transactions, and rows that are written once on each node.

| Cause, us for a `sale` transaction | 5,000 txn/s, 460 batches/s | Closed loop, 17,000 txn/s | Twelve VMs, 40,000 txn/s | Least |
|---|---|---|---|---|
| Flushes, compactions, scrubbing | 134 | 81 | 66 | 24: 2 on each node |
| Apply | 55 | 20 | 21 | 14: four rows at 0.3 on each node |
| Reads in the store | 65 | 43 | 44 | 3: six hash lookups |
| Sleeping and waking: futex, epoll, eventfd | 80 | 20 | 101 | 8: one wake-up, and the batch's 40 at 2 |
| Sending and receiving | 59 | 25 | 64 | 17: the client's two calls, and the batch's 35 messages at 7 |
| Netty and the transport | 86 | 27 | 35 | 2 |
| TLS | 46 | 17 | 25 | 4 |
| Encoding of messages | 46 | 17 | 24 | 2 |
| The log's writes and fsyncs, and the voter mark | 38 | 15 | 21 | 6: five at 30 for a batch |
| Protocol, session, executor | 90 | 40 | 59 | 10 |
| Transaction, sequencer, consensus, log | 69 | 32 | 60 | 8 |
| Compilers | 47 | 14 | 14 | 0 |
| Collector | 18 | 12 | 1 | 1 |
| Streams, inflated monitors, other | 67 | 17 | 25 | 0 |
| **All** | **900** | **380** | **560** | **about 100** |

| By thread | `sql` | `peer-commit` | `peer-log` | Log writer | Apply | Watchdog |
|---|---|---|---|---|---|---|
| 5,000 txn/s, 2,200 batches/s: us; context switches | 206; 3.3 | 125; 2.6 | 395; 7.3 | 133; 7.0 | 140; 4.1 | 9; 0.9 |
| Closed loop | 130; 0.7 | 41; 0.6 | 57; 0.8 | 18; 0.8 | 20; 0.2 | 2; 0.2 |

- **Below the peak, the cost is for each wake-up.** The same statements take twice the time at 5,000 txn/s, and no Java method exceeds 1% there. Interface calls alone are 4%. That fits cold caches; these machines have no counters to prove it.
- **At the peak, the store is 38%.** Everything else is flat.
- A batch costs the cluster about 1.3 ms, so at 2,200 batches a second they took three cores.

## Method

Variants were switched in the running nodes every 0.5 to 2 s, and the figures are medians of paired windows, for the threads of the second table. Other work on the host changed the speed of a core twofold between windows.
In a closed loop I therefore also divided by the statements' time, which pacing does not affect. The loads were not checked.

## Pacing by think time

| Batch interval, twelve nodes, open loop at 5,000 txn/s | Batches/s | CPU (range) | Switches | Commit, ms |
|---|---|---|---|---|
| 0.6 ms, as before | 2,226 | 1 | 25 | 1.7 |
| 1.2 ms | 1,526 | 0.93 (0.83 to 1.08) | 22 | 2.1 |
| **1.8 ms** | 691 | 0.67 (0.62 to 0.83) | 15 | 3.0 |
| 2.4 ms | 424 | 0.63 (0.55 to 0.74) | 12 | 3.9 |

A fixed longer interval is wrong for clients that commit back to back. In simulated time, with hops of 0.15 ms and twelve origins (`PacingTest`'s load), commits and batches in 100 ms:

| Writers; mean think time | 0.6 ms | 1.8 ms | **A twelfth of the think time, up to 1.8 ms** |
|---|---|---|---|
| 12; 0.15 ms | 1,267; 659 | 660; 55 | 1,267; 659 |
| 48; 0.15 ms | 2,771; 168 | 1,439; 55 | 2,771; 168 |
| 768; 0.15 ms | 28,532; 166 | 18,197; 55 | 28,532; 166 |
| 192; 30 ms | 595; 458 | 572; 64 | 605; 60 |

So each call reports the mean time between two waits of its origin's clients. A delay then costs a closed-loop client about a tenth of its rate at most. **The price is 1.2 ms of commit latency** for a lightly loaded cluster of twelve on a fast network, and 0.1 ms for each busy node of a smaller one.
On the reference network the commit latency already sets a longer interval.

- **My first definition was wrong**: from a commit to the request for the next. It counts a wait for a lock as thinking, so a queue for a hot row would have delayed its holder's calls.
- The interval used to shrink after a small batch, to protect few clients. Think time now does that, so this part no longer shrinks. At 2,500 txn/s on five nodes with the intervals of twelve, the CPU time was 0.88 (0.85 to 0.93) of the old rule's with the shrinking, and 0.65 (0.63 to 0.72) without.
- Not built: following the node's run queue. The serving nodes outrank the joiners, so they would never see that the machine is short of CPU.

### At the peak

Twelve 8-core VMs with 64 closed-loop writers each, TLS, and a round trip of 4.8 ms. The sequencer switched every 0.7 s, and counted the records of the last 0.5 s; eleven samples each. The think time was 1.3 ms.

| Batch, call interval, ms | Batches/s | 1,000 txn/s (range) |
|---|---|---|
| **1.2, 1.8** | 690 | 74.6 (67 to 85) |
| 1.3, 0.6 | 670 | 78.4 (70 to 87) |
| 0.6, 0.9 | 1,080 | 75.4 (65 to 83) |
| 0.6, 0.45 | 1,040 | 76.2 (61 to 83) |

More calls gain 5%, in seven of eleven pairs, which is barely established. More batches lengthen the quorum's round trip instead. I then made the call interval half of the think time, between the first two rows' values.
In simulated time, writers that lock 25 hot rows lost 12% by it, and increments of one row 14%; I did not find out why. **So the intervals are unchanged.** The rule is the commit "Send calls more often for clients that commit back to back".

## Other changes

`interactive` ran in a closed loop on five nodes, with the intervals of twelve.

| Change | Result | Verdict |
|---|---|---|
| A block's read index leaves with its lock request, so the statements of one call share a round | `interactive`: 0.94 of the CPU time; `peer-commit` wakes 2.5 times instead of 3.3 | Kept |
| Spare empty calls, so that a reply needs no replacement and calls can be rarer than batches (`d0084f5b`) | `sale`: 1.03. `interactive`, together with the unshrunk interval: 1.00 | Removed. A timer's wake-up costs what the call saved |
| No prediction of handoffs | Rate 0.97, 0.95 and 1.00 in three series; `shop` had shown 1.00 | The predictor is deleted |
| No runners beyond the processors | Rate 1.01, 0.97 and 0.98 | Those are deleted |
| Nor do threads that return from a handoff take such slots | Rate 0.78, CPU 1.25 (1.10 to 1.35), three nodes | Those slots stay |
| A runner for 1 ms of queue instead of 0.2; a watchdog at 20 ms instead of 2 | Under 2% each | Unchanged |
| The JVM's default inlining | 0.94, 0.91, 1.01 and 0.97, side by side on one node | Unchanged: [it more than doubles the compiler's time](compiler-cost.md) |
| No compact object headers, whose inflated monitors take a slow path; huge pages for `malloc` | 0.92 to 1.07; 0.90 to 1.06 | Unchanged |

I expected the handoffs for lock waits to be the cost of `interactive`. They are 6% of its statements' time. Beside 0.3.1 at the same rate, the statements cost the same, and the differences were the tagged messages (3% of all time), the voter mark and the collector (1.3% each).
Reflection is a third of those messages' time. Generated codecs could save about 3%, and would lengthen a joiner's start, so I did not build them.

## 10,000 connections

pgbench scans all its sockets for each event, so I wrote `benchmarks/connection_latency.c`. With it the median is the same for 64 and 10,000 connections. The p99 was the collector's: each connection that has run since the last young collection
has about ten dirty cards and its last objects alive. G1 missed its pause goal, and shrank the young generation to its minimum, which made the pauses frequent and hardly shorter.
One node of 6 GiB on four cores, TLS, 3,300 txn/s, one run each; p99 in windows of 5 or 10 s:

| Build | Young pauses | Share of the time | p99, ms | With 64 connections |
|---|---|---|---|---|
| Before | 12 ms every 0.8 s | 1.5% | 7.8 to 12.2 | 2.0 to 4.7 |
| A client's [own commits](round-trips.md) are released once applied | 11 ms every 1.0 s | 1.1% | 6.1 to 8.7 | 4.7 to 41 |
| And a young generation of at least 640 MiB | 15 ms every 5.1 s | 0.3% | 2.9 to 12.2 | 4.5 to 7.8 |

Other work's writes delayed the fsyncs in the last two runs, so the share is the firmer figure: below 1%, the pauses no longer set the p99. The product's minimum is a quarter of a heap of 1 GiB or more, up to 512 MiB.

## Against 0.3.1 and PostgreSQL

One node of each build ran at the same time, each on two cores of its own, with TLS and 64 closed-loop writers. The cores were swapped before the last one or two of these unchecked windows of 6 s.

| Mix | Build | txn/s | CPU of the request threads, us | Context switches |
|---|---|---|---|---|
| `sale` | 0.3.1 | 7,900, 6,700, 7,200 | 208, 225, 221 | 7 |
| | `8729912b` | 12,500, 11,800, 11,200 | 142, 146, 147 | 2.6 |
| `interactive` | 0.3.1 | 3,990, 3,520, 3,850, 4,120 | 441, 502, 468, 450 | 20 |
| | `8729912b` | 4,790, 4,840, 4,430, 4,420 | 368, 376, 396, 409 | 7 |

So `interactive` is 7 to 37% faster on two busy cores, where it [had been slower](statement-scheduler.md#results). That is not all due to these changes: the earlier cores also ran other processes.
Beside such a load, 0.3.1 still committed twice as much in one pair of runs, with this build still compiling, presumably because the kernel shares the cores by thread and it has 64 runnable ones.

Twelve nodes on an idle 32-core machine ran one checked pair at 14,000 txn/s (`benchmarks/transaction_cpu.py --warmup-seconds 40 --seconds 15 -- --rate=14000`). **Their closed loops, which the targets name, were not repeated.**

| Build | CPU, us | `sql` | `peer-commit` | `peer-log` | Log writer | Apply | C2 | Switches | p50, p99 in ms |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.1 | 1,098 | 319 | 183 | 216 | 87 | 104 | 98 | 10.0 | 3.4, 9.7 |
| `99bc6d3a` | 928 | 374 | 150 | 144 | 49 | 69 | 43 | 6.6 | 5.3, 12.9 |

That is 0.85 of the CPU time, for **a median 1.9 ms longer**, because blocks also wait for the calls. The statements cost 17% more than in 0.3.1; less inlining explains about a third of that, and I do not know the rest.

`benchmarks/compare_reads.py` with three nodes and PostgreSQL 18.6 on the same three cores, TLS and 96 clients; three alternating, unchecked runs of 3 s, in 1,000 reads a second:

| | PostgreSQL | Strict | Bounded-stale |
|---|---|---|---|
| Point read | 56, 64, 58 | 57, 54, 57 | 94, 102, 105 |
| Seat map | 24, 27, 26 | 19, 22, 22 | 25, 34, 29 |

**Only the strict point read is near its target.** Encoding the rows was a fifth of a seat map, so integers now go into the output without a string: 0.93 of the statements' CPU time (0.87 to 0.97, seven pairs), which that table does not include.
Another 44% is the scan, which passes each row through seven iterators.

## What stands in the way

- **The sale's peak on one machine** needs the store's 38% to halve. Outside the store no cause exceeds 11%, and none has a method above 1%.
- **The peak of twelve VMs** is 76,000 txn/s with half of the cores idle. 768 writers reach 100,000 only at a mean of 7.7 ms. At the measured round trip of 4.1 ms, three hops, an fsync and the statement take 7.3 ms, and the blocks' further
  round trips 0.4, before any pacing. The hosts also withheld 0.6 to 1.1 cores of each VM. The gain of the sequencer's separate socket thread at the peak has not been timed.
- **`interactive`** has 8.7 exchanges with its client and 2.6 lock requests, whose system calls, wake-ups and TLS are a third of its time.
- A sequencer's own origin reaches it through a socket, with TLS. A direct call would save an estimated tenth on one node and 2% on twelve. It was not built, because a copy of a process must reach the original to be fenced.
