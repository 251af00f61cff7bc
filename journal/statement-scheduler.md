# A scheduler for statements

## Problem

[A thread for each connection](connection-threads.md) costs two wake-ups for each transaction, each on a cold core. Point reads reached 0.6 of PostgreSQL's rate,
1,950 writers reached less than half of the rate that event loops had given them, and a node admitted 2,000 connections. Yet a disk read or a long statement must delay only itself, and the executor is blocking code.

## Options

A prototype switched the open connections between the models every 3 s, under one checked closed-loop load with TLS on an idle 32-core machine. It is in the commit "Keep the prototype of three thread models as a patch".
Each cell is the last of three windows, because the nodes were still warming up: 1,000 txn/s; us of the nodes' CPU for a transaction; p99 in ms.

| Model | `sale`, 12 nodes | `shop`, 12 nodes of 1 GiB | Strict point read, 3 nodes |
|---|---|---|---|
| A thread for each connection | 46.6; 513; 53 | 19.1; 1,467; 206 | 116; 146; 3.7 |
| A loop for each core | 45.7; 507; 52 | 11.7; 2,295; 222 | 146; 80; 2.5 |
| **A shared queue** | 48.7; 466; 53 | 11.5; 2,353; 248 | 138; 79; 2.4 |
| A shared queue that reads the disk without a handoff | 51.2; 444; 46 | 14.4; 1,839; 200 | 137; 79; 2.4 |

The shared queue keeps a lightly loaded node's work on one warm thread, and no connection waits behind a busy loop while another is idle. Loops had 6% more point reads, and saved nothing in the sale.
**All three lost 25 to 40% of `shop`**; see below.

## Design

- **One queue.** Polling the sockets is an element of it, which returns to the tail. The prototype ran completions first, with which pipelines could starve new input.
- **Runners by expected delay.** Another runner starts when the queue's length times the mean task exceeds 200 us for each runner. The prototype's fixed four tasks would have put four clients with statements of 300 us on one thread.
- **A step returns its remainder.** The prototype submitted the commit before the unchanged code handled the message, so any error in between would have reported a durable commit as rolled back.
  Now the commit is split where it is submitted, and the next call is always the wait for its outcome. Simple queries, Parse and retries suspend in the same way. A prefetched snapshot is dropped when the next statement starts.
- **Interruptions need no code of their own.** A cancellation, timeout, termination or disconnect only wakes the connection. The blocking code then finds its future incomplete and the statement interrupted, as it did before.
- **Any other wait hands off**: the thread gives up its slot and keeps its stack. So do a miss in the block cache, and 0.5 ms of work. A watchdog takes the slot from a task after 2 to 4 ms, and sleeps while the node is idle.
- **No permits.** The queue is the admission: a statement starts only when a runner gets a processor.
- **No polling monitor.** A socket stays in the selector while its connection is busy. Only an event in that time starts the checks for a disconnect.
- **TLS** cannot hide input, because a turn ends only when a read returns nothing. That read makes no system call unless the poller has reported input.

`keyMayExist` would have spared the exception of a cache-only miss. I did not use it, because it has no way to report an error of the read.

## Why `shop` lost

I first suspected that exception. It is 7.5% of the statements' CPU, which explains little. On one node, the scheduler needed less CPU for a transaction than the threads, and was still slower: it used 1.3 processors where they used 2.2.
A node of 1 GiB has two slots. After a handoff, a slot does nothing until the kernel has run the next thread, which on a busy machine takes up to a millisecond. With a handoff in most transactions, that limits the rate, just as the `Semaphore` once did.

| One node, six shared cores, alternating windows of 6 s | txn/s | Threads' txn/s |
|---|---|---|
| A slot for each processor | 1,960, 1,750 | 2,810, 1,870 |
| Eight, used while the expected delay exceeds 1 ms; predicted handoffs | 2,610, 3,430 | 2,310, 2,820 |

A prepared statement that has handed off twice in a row now does so before it starts, 15 times of 16. Those windows ran at a load average of 55 to 90.
Switched every 2 s under one load, in medians of eight windows, `shop` ran 6,090 txn/s with everything, 6,060 without the prediction, and 6,560 if only threads that return from a handoff take the extra slots.
So the gain comes from those threads. The prediction stays for its 8% in `interactive`, below, which is within the noise of these runs; starting runners beyond the processors has shown no gain yet. Both have since been [measured and deleted](request-cost.md#other-changes).

Twelve nodes on an idle machine then ran one checked, closed-loop pair of each mix (`benchmarks/transaction_cpu.py`). The pairs also differ by the store's families, the index layouts and the compiler's options, so they bound no single change.

| Mix | Commit | txn/s | CPU, us | Of it statements | C2 | Context switches | p99, ms |
|---|---|---|---|---|---|---|---|
| `shop`, 600 MiB, `--memory 1GiB` | `b3213cfa` | 15,900 | 1,765 | 950 | 161 | 5.1 | 299 |
| | `cbc88bef` | 21,300 | 1,290 | 616 | 43 | 3.3 | 185 |
| `interactive` | `b3213cfa` | 15,000 | 1,418 | 799 | 108 | 14.6 | 144 |
| | `cbc88bef` | 14,600 | 1,535 | 909 | 31 | 10.8 | 136 |

In `shop`, flushes and compactions rose from 280 to 349 us a transaction, against the store's own measurement at 5.3 GB.

## Results

Unless a quiet machine is named, these ran at a load average of 70 to 120, so only the counts and the larger differences mean anything.
One node pinned to two cores, TLS, 64 writers in a closed loop, alternating with 0.3.1 in unchecked windows of 5 s:

| Load | Build | txn/s | CPU, us | Context switches | p99, ms |
|---|---|---|---|---|---|
| `sale` | 0.3.1 | 4,720, 5,080, 2,750 | 379, 341, 606 | 5.0 to 5.7 | 75, 74, 117 |
| | Scheduler | 6,960, 5,550, 6,850 | 227, 272, 221 | 2.1 to 2.3 | 46, 56, 46 |
| `interactive` | 0.3.1 | 1,710, 1,450, 1,680 | 1,052, 1,108, 1,077 | 22 | 96, 118, 112 |
| | Scheduler | 1,160, 1,180, 1,470 | 1,211, 1,273, 1,028 | 15 | 148, 133, 110 |

**`interactive` lost there.** Its peer threads took 20% more for a transaction, presumably for smaller batches. No setting helped: switched every 2 s under one load, delays of 0.2 to 4 ms, no runners beyond the processors, and no prediction
all gave 1,170 to 1,280 txn/s, against 1,380 with the defaults.

Reads of one node and of PostgreSQL 18.6 on the same six shared cores, with TLS and 64 prepared pgbench clients, in three alternating, unchecked runs of 3 s. One node needs no round trip for a read index, so strict reads of a cluster cost more.

| 1,000 reads/s; us of the server's CPU | PostgreSQL | Strict | Bounded-stale |
|---|---|---|---|
| Point read | 33, 58, 64; 94, 60, 55 | 75, 84, 103; 44, 36, 30 | 108, 96, 110; 30, 34, 30 |
| Seat map | 22, 35, 22; 165, 125, 177 | 40, 59, 9; 97, 63, 178 | 45, 64, 18; 88, 64, 128 |

| One node with `--memory 6GiB`, TLS, `purchase.sql`, single unchecked runs between two with 64 | txn/s | With 64 | p99, ms | With 64 |
|---|---|---|---|---|
| 10,000 connections at 3,300 txn/s, load average about 70 | 3,330 | 3,330, 3,320 | 45 | 18, 18 |
| The same at about 35 | 3,330 | 3,330, 3,300 | 10.1 | 4.4, 3.0 |
| 1,950 writers in a closed loop | 31,300 | 28,700, 28,700 | 1,807 | 4.7, 5.0 |
| The same, with a UUID generator for each thread | 28,600 | 19,400, 12,700 | 118 | 8.6, 13.6 |

**10,000 connections miss the goal of twice the p99 of 64**, at 2.3 to 3.4 times; pgbench shared their cores. With the sale's own generator, which has a thread for each connection, they passed the check at a p99 of 586 ms, against 29 ms.

**The watchdog feeds a lock convoy.** I took the p99 of 1.8 s for an artifact of pgbench, until a thread dump showed 1,541 threads at the monitor of `gen_random_uuid`. Once its holder had been preempted, the watchdog replaced each runner that queued there.
New runners overtook the queue, which advanced by one thread for each wake-up. The permits had bounded such a queue. The generator now has no lock, but any other contended monitor on a statement's path can behave like this.

## What remains

The profile of a warm point read is flat apart from the store and the kernel:

| Part | Point read | Seat map | `sale` |
|---|---|---|---|
| RocksDB, with its JNI | 27% | 39% | 14% |
| The socket's write, with the delivery on loopback; its read | 20%; 4% | 10%; 2% | 15%; 4% |
| TLS | 8% | 5% | 6% |
| Scheduler, with epoll and its threads' wake-ups | 9% | | 12% |
| The largest other method | 1.1% | 3.8% | 2.1% |

Nothing in the protocol or the session reaches 5%, so none of it was tuned. `interactive` still hands off for each lock wait, about three times in a transaction.
Suspending there would need a statement that restarts once its lock is granted.
