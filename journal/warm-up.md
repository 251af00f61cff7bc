# Warming a joiner

## Problem

Twenty new replicas answered with up to 3.7 s of latency for their first 8 s. A joiner has an empty block cache, a page cache that its copy bypassed, and
no compiled SQL code. The goal was a p99 within 1.5 times an old node's in the first 5 s. **That is not shown.**

## Blocks

| Option | Verdict |
|---|---|
| The source names its most-read files | Files are 4 to 64 MiB, far more than their busy blocks, and it needs a protocol. |
| Read the newest files | A seat's first sale reads the last level, which those are not. |
| **Look up a sample of the keys that the tail writes** | Built. What the cluster writes is what its clients have just read. It opens the right files and loads their indexes, filters and rows. |

It takes 48 keys a shard each second, which by estimate is 0.03 cores. The sale's seats are 3,600 blocks, so a copy of a minute covers them, and one
of ten seconds the busy ones. Rows that are only read are not warmed. A test shows that it loads the blocks; its effect on latency was not measured, because
that needs data larger than the page cache.

## Code

`bench join` with 2 nodes, 1 joiner, 6,000 txn/s and a copy of 13 s, with the AOT cache. Each cluster and its clients had 8 cores. The new replica's p99 in ms, and its ratio to an old node's:

| During the copy | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Nothing | 93 (1.17) | 102 (1.39) | 134 (1.78) |
| Initialize all classes of `transaction`, `sql` and `pgwire` | 108 (1.44) | 110 (1.52) | 200 (3.11) |
| The same with `-XX:+AOTCompileEagerly`, which then compiles them from the cache's profiles | 83 (1.10) | 89 (1.12) | 79 (1.11) |

The ratios flatter all three: the joiner's compilation took the shared cores, and the old node's p99 was 64 to 79 ms too.

Initializing classes alone gained nothing, so it was dropped. Eager compilation helps a little, but the option is experimental in JDK 25, and it also compiles every other class
at start, where twenty joiners on one machine are short of CPU. It is the first thing to try when the option becomes a product feature.

Not built: a private one-node cluster inside the joiner, running a synthetic sale, would warm all code. But it takes 10 to 20 s of CPU from the copy, and a
second node in the process can halt the first. Replaying real statements needs all shards, which puts it on the critical path. Plans are not
warmed either; each statement is planned once, on first use.

## A temporary cluster inside the joiner

The estimate above of 10 to 20 s was wrong, and a second node need not be able to halt the first. `CodeWarmer` runs the production `NodeCore`, `PgServer` and
SQL engine on one thread with its own `Environment`, two shards and a network without sockets, and drives them through pgjdbc.

| Option | Verdict |
|---|---|
| The cluster's recent statements on the real shards, rolled back | Needs every shard, so it delays serving. It would also take real locks and sequence values, and never reaches the commit code. |
| Sessions on an in-memory transaction manager | Leaves the protocol, transaction and storage code cold, and trains the compiler on classes that are never used again. |
| The benchmark's sale as the mix | Would improve the benchmark more than an application. |
| **A generic mix on a temporary cluster** | Built. 1,000 rounds of a range read, a data-modifying `WITH` and an explicit transaction take the code past C1's threshold. |

**The probe was measuring its own connections.** The first pair of runs gave a p99 of 73 ms without the warm-up and 72 ms with it, and ratios of 1.83 and 1.23 that
came from the old node's side alone. Arrivals began while the clients connected, and up to 50 ms of that backlog counted on both nodes. The clients now connect in the second before
their load. The earlier ratios on this page have that fault.

Five alternating pairs with the corrected probe: 3 nodes, 1 joiner, TLS, `--memory 2GiB`, 5,000 txn/s of which the probe adds a quarter, and a copy limited to 15 MiB/s. The machine
had a load average of 49 to 126 from other work, so only the direction counts.

| Pair | Without: new replica's p50, p99 (ratio to an old node's) | With | Rounds | Time to serve without, with |
|---|---|---|---|---|
| 1 | 412, 852 ms (5.2) | 17, 651 ms (3.5) | 468 | 21.0, 17.7 s |
| 2 | 7, 120 ms (1.2) | 3, 40 ms (1.9) | 1,000 | 17.6, 17.3 s |
| 3 | 18, 528 ms (6.0) | 5, 32 ms (1.3) | 930 | 16.9, 18.0 s |
| 4 | 819, 1,270 ms (3.5) | 15, 104 ms (1.0) | 588 | 21.8, 18.6 s |
| 5 | 97, 827 ms (4.6) | 25, 330 ms (2.1) | 134 | 21.1, 21.1 s |

The p99 is lower in every pair, and the median ratio falls from 4.6 to 1.9, **which still misses 1.5**. On separate 4-core machines, in one run each, the p99 fell from 469 to 250 ms
(10.3 and 7.1 times an old node's), and the time to serve rose from 36.8 to 38.6 s; the joiners reached 500 to 900 rounds. It stays on for that price. The likely bottleneck is the compiler: the
rounds reach only C1's code with profiling, and C2 needs 5,000 calls and processors that the copy and then the clients use. Joiners that share a machine skip the warm-up; its cost there was not measured.

## Why a new replica stalled for three seconds

A new replica's write p99 in its first 5 s was 2.2 to 4.5 s. I gave one joiner the benchmark's probe (440 writes and 1,167 seat maps a second, 128 connections) from a generator that was already warm, and profiled it.
The machine was busy with other work, so the shares count and the times do not.

| Samples of the statements' threads, without a warm-up | First 2 s | Seconds 5 and 6 |
|---|---|---|
| Interpreted | 43% | 8% |
| Planning, in any tier | 29% | 2% |
| Reading blocks and opening table files | 4% | 2% |
| Loading and linking classes | 2% | 0% |

The write p99 was 3.2 to 3.4 s in four of five runs, whatever else the machine did, and in one of them the statements used only 1.2 CPU seconds in the first 2 s. That pointed to a timer, not to slow code.

| Cause | Change |
|---|---|
| **The pacing of long statements.** A statement was long after 5 ms of elapsed time, and was then charged up to 50 ms of its wait in the run queue. 128 cold statements, at 0.85 of two processors, are 3.8 s of pauses. Any node on a busy machine could get there. | Only processor time makes a statement long. The longest write of a cold replica fell from 3.3 to 1.5 s, in one run each. |
| Every connection planned the same statements at once, in the interpreter. | One plans, and the others wait for at most 500 ms. Alone it left the 3.3 s. |
| C1 had the priority of each of those 128 threads, and got 0.4 of the first 2 s. | It outranks them. Not measured alone. |
| The warm-up did not run: a machine that joins is above 60% of load, and any idle connection ended it. | It runs at nice 16, without syncs, until real transactions arrive. With 200 rounds the write p99 of the first three seconds was 545, 65 and 54 ms, beside an old node's 147, 55 and 40. |

The warm-up has 300 rounds instead of 1,000. They take about 1.5 CPU seconds, and 0.8 more in C1; further rounds only feed C2, whose code is 16% cheaper. `/readyz` waits for it, for at most 5 s.
`turnstile prepare` now records a copy during a sale and the warm-up, which leaves 830 classes outside the cache instead of 1,220. Of those, over 300 are lambda forms, and picocli's class files are too old to be cached.

| Tried or considered | Verdict |
|---|---|
| Loading the source's hottest blocks first | Not built. Block reads are 4% of the first seconds. That may differ for a hot set of gigabytes. |
| Sending the source's statements, to plan them early | Not built. With one planner for each statement, a dozen plans remain. |
| Compiling at 16 calls instead of 128 (`Tier0InvokeNotifyFreqLog=4`) | 0.5 CPU seconds more in the join, and no shorter stall. |
| Compiling at 512 calls | C1 saves 0.2 s in the join. Within the noise of the total. |
| `ArchiveRelocationMode=0` | 1.64 CPU seconds to the first claim instead of 1.67. |

## A shorter warm-up at its own priority

The temporary cluster's statements ran on threads named `sql-N`, and so at the copy's priority instead of nice 16. They now have the warm-up's name; that was not timed alone.
On 2 of 200 saturated joiners the warm-up lost its row locks and ended, so a serialization failure now ends only its round.

With an AOT cache, C1 compiles a trained method at its first notification, so that period decides how many rounds are needed. CPU seconds of joiners that ran side by side, in two waves:

| Calls until compilation, rounds | The warm-up's threads | C1 | Statements, in the first wave's first 6 s of the sale |
|---|---|---|---|
| 128, 300 | 1.57, 1.65, 2.11, 2.14 | 2.12 to 2.34 | 1.87, 1.92 |
| **32, 100** | 0.83, 0.86, 1.15, 1.07 | 2.23 to 2.42 | 1.90, 2.08 |
| 16, 50 | 0.68, 0.79 | 2.22, 2.26 | 1.83 |

The last would save 0.2 s more, but 50 rounds leave no margin for a method that runs in every fourth. Without a cache the JVM needs 200 calls, and the 300 rounds stay.

## A cold cache under the shop

A replica joined one node with 2 GiB of `shop` (1.1 GB on disk, `--memory 2GiB`), and both then got 1,500 txn/s. In alternate runs its files were first read into the page cache, which bounds what loading hot blocks could gain.
The machine was busy, and the generator was cold too. The latencies are of both nodes together.

| Page cache | p99 of the first three seconds, ms | p99 of the fourth to sixth | The replica's reads |
|---|---|---|---|
| Cold | 137, 305, 13 | 8, 6, 7 | 54 MB/s, falling to 20 in 12 s |
| Filled | 549, 635, 6 | 91, 5, 4 | Under 5 MB/s |
| Cold | 251, 12, 10 | 11, 8, 7 | 55 MB/s, falling to 24 |
| Filled | 168, 7, 6 | 7, 9, 6 | Under 5 MB/s |

**A cold cache causes no stall here, so loading the source's hottest blocks is not built.** The first second is as slow with every file cached, and the shop's reads are too even for a short list of blocks.
A disk with a high latency or a low limit on reads was not tried.

## The first seconds of seat maps

On separate 4-core machines, offered 3,333 strict seat maps a second, the median joiner served 1,550, 1,970, 2,840 and 3,450 in its first four seconds. The guess was interpreted code.
**That guess was mostly wrong: the machine is short of processors, and statements get a quarter of them.** Cores, as the mean of twenty joiners' machines in one run:

| Second of the reads | Before | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|---|
| Statements (and their threads in a run queue) | 0.12 | 0.93 (6.5) | 0.83 (4.6) | 0.95 (3.5) | 0.94 (2.3) | 0.93 (1.3) |
| C2 | Under 0.1 | 0.61 | 0.49 | 0.41 | 0.39 | 0.11 |
| Prefaulting the heap | 0.37 | 0.24 | 0.30 | 0.37 | 0.40 | 0.07 |
| User time at nice 0 or below, which includes the readers' JVM | 1.64 | 1.28 | 0.91 | 0.69 | 0.55 | 0.52 |
| Idle | 0.75 | 0.28 | 0.52 | 0.79 | 1.02 | 1.73 |

In a local profile of the first two seconds, 6% of the statements' samples were in the interpreter, against 2% later. RocksDB's iterators took 18% instead of 6%, because row pages and blocks are
empty. With the changes below, logins and planning were 2% each, and the process logged 99 deoptimizations in all.

| Change | Reason |
|---|---|
| `turnstile prepare` also runs seat maps in a closed loop | Its sale had about a hundred reads, too few for a profile of the read path. |
| Each round of the warm-up reads 400 rows in two ranges | 100 rounds take the methods for each row past C2's 32,768 calls, while C2 has idle priority. |
| The prefaulter pauses for 100 ms instead of 5 once the node has clients | At nice 16 it still took 6 to 10% of the machine, beside waiting statements. **Its effect on latency is not measured.** A heap of 2.8 GiB then takes 77 s instead of 12, and collections can fault for that long. **Removed** (it is `9bfc2dfa`): in two runs on separate machines the existing nodes were still faulting in their heaps during the joins, and two of them fell seconds behind the sale, though their hosts were busy too. **The removal may have been wrong for joiners:** 14 of 20 reached capacity in both of those runs, and 6 and 7 in the two runs after it. It now [follows the old generation](process-start.md#only-the-pages-that-promotion-needs) instead. |

Three joiners ran side by side on twelve busy cores, with TLS and an AOT cache. Each then got 2,500 seat maps and 440 writes a second from a warm generator. Their heaps were too small to be prefaulted.
The first two waves read 500 rows a round, and the first lost C2's time. Two more waves are omitted: the machine was saturated, and no variant sustained the rate.

| Four waves | Statements, CPU s in the first 3 s | C2 in those | CPU s before the load | p99 of the first second, ms | Of the second |
|---|---|---|---|---|---|
| Before | 3.51, 3.26, 3.48, 2.92 | 1.73, 2.07, 1.71 | 6.8, 5.1, 6.3, 6.0 | 126, 80, 50, 63 | 27, 13, 52, 10 |
| Training with seat maps | 3.39, 2.94, 3.41, 2.93 | 1.70, 1.77, 1.59 | 6.8, 5.4, 6.5, 5.9 | 180, 146, 165, 64 | 25, 12, 17, 10 |
| **Also the longer reads** | 3.14, 2.85, 3.28, 2.71 | 1.26, 1.40, 1.19 | 7.5, 6.4, 7.3, 6.4 | 130, 101, 199, 55 | 36, 9, 16, 10 |

Statements and C2 together take 16 to 18% less in the first 3 s, of which the training alone gives 2 to 7%. The price is 0.4 to 1.3 CPU seconds in the join, about half of them C2's.
**The p99 did not improve here**, and the first second's was higher in three waves. Every variant sustained the rate at once, so this set-up does not reproduce the miss, and cannot show that it is gone.

A fifth wave with `--memory 8GiB` gave 3.75 and 2.13 s for statements and C2 before, and 3.42 and 1.16 after. It says nothing about the prefaulter, which had finished before the load.

Not tried: a cache miss without two exceptions (2% of the first seconds), and finding why the readers' JVM is busy again after its own warm-up.

## Loading row pages

A seat map cost a new replica 650 to 800 us in its first second and 330 later, against 240 on an old node. I had blamed the compilers. A profile of the first 6,000 reads, less one of 6,000 later ones, put **half of the excess in RocksDB**.
The sale has 19,200 sections, and each missed the [row pages](row-pages.md) twice, at about 220 us for the iterator, the seeks in all sorted runs, and often a block that the sampled lookups had not loaded.
One long scan reads all 960,000 seats in 0.7 CPU seconds, a tenth of that for each row.

| Option | Verdict |
|---|---|
| A lower priority for C2 and compaction once there are clients | 8,900 seat maps in the first 4 s instead of 9,200, on half of the joiners of one run. Half a core was idle anyway. |
| Admit a range at its first miss | Not built. It saves at most half of the misses, and would make pages of every writer's scans. |
| Seek instead of looking up the sampled keys | Not built. It loads the blocks of all sorted runs, which by the profile are under half of the misses' cost. |
| Load pages throughout the copy | Not built. A drain drops a changed page that nobody has read, so a long join would load them again every few seconds. |
| **For the first 20 s of serving, load the rest of the partition of each sampled key that updates a small row** | Chosen. It runs once a second at nice 16, and stops at a loaded page, after 3 MiB in a shard, or when the cache is seven eighths full. |

Two joiners with `--memory 8GiB` ran side by side on a busy machine, and each got 1,500 seat maps a second. CPU ms of their statements, and of RocksDB's scans within those:

| Pair | First 4 s: off | On | Seconds 20 to 24: off | On |
|---|---|---|---|---|
| 1 | 2,985 (999) | 1,566 (48) | 1,609 (384) | 1,162 (5) |
| 2 | 3,088 (1,164) | 1,762 (117) | 1,482 (324) | 1,082 (3) |
| 3 | 2,517 (899) | 1,353 (60) | 1,295 (292) | 968 (11) |

On the reference set-up, ten joiners with it served **10,300 seat maps in their first four seconds, against 9,300** for the other ten, on 0.78 instead of 1.15 cores. That is one run, and only 1 of its 20 joiners reached capacity:
the read index and apply took 10 ms on those machines, and 64 readers then hardly exceed the offered rate.
A typical joiner loaded for 2 s, with 1.0 CPU second, and then took 0.1 cores to replace dropped pages. The slowest one gave the loader only 0.2 cores, and was still loading when its readers began.

With `--memory 1GiB` the pages hold about a fifth of the seats, and the one complete pair showed no gain: 1,346 ms against 1,267, on a saturated machine. Tables that are only read, and keys of a single column, are not loaded. `shop` was not measured.

## The compaction that waited

A joiner holds compaction at 512 KiB/s. On the reference set-up, it then ran on 1.4 cores for the first seconds of serving, and statements got 0.9. The pacer saw a backlog of 3.1 GB and allowed 90 MB/s, although only 300 MB were read.

I first blamed the triggers for level 0, which depend on the directory's path, and made them equal on all nodes (`6ffd0b8c`, reverted). The backlog stayed at 3.1 GB.
The levels showed the cause. The wide rows' base level follows `--memory`: 70 MB on the sources and 35 on the joiners. So each joiner reshaped a static table, and RocksDB's estimate counts the whole next level for that.

| Option | Verdict |
|---|---|
| A base level that does not depend on memory | Not built. Each compaction of level 0 rewrites it, so small nodes would pay under `shop` |
| Keep the source's base level until the family is written | Not built. It needs another rewrite of the options in each shard, and leaves the 150 MB of narrow rows that really waited |
| **The backlog at the end of the wait counts gradually, over a minute** | Chosen. Any growth of the backlog, and all beyond eight times the minimum rate, counts at once |

The runs had its prototype, a fixed 12 MB/s for that minute, on ten of the twenty joiners. Seat maps in the first four seconds:

| The last joiner is later than the first by | With the limit | Without |
|---|---|---|
| 1.1 s | 8,800 | 7,700 |
| 2.5 s | 9,300 | 6,900 |
| 3.0 s | 9,800 | 9,800 |
| 6.2 s | 9,000 | 9,000 |

The readers start after the last joiner, so a late one lets the others finish their burst first. The work is not saved: it takes 0.4 cores for longer, and level 0 has up to four more files meanwhile.
