# The latency of a strict read

## Problem

On loopback a strict point read took 500 us, and its rate was 1.6 to 1.8 times that of release 0.1.0, against a target of 3. The read itself takes
an estimated 15 us. The rest was ten wake-ups of sleeping threads, which cost about 45 us each in these VMs:

| | Woken thread | Now |
|---|---|---|
| 1 | The origin's SQL socket thread | Remains |
| 2 | A carrier, which requests the read index | [Removed](connection-threads.md#statements-on-the-event-loop) |
| 3 | The origin's commit thread, which sends | Remains |
| 4 | The leader's socket thread | Remains |
| 5, 6 | The leader's loop, and its socket thread again; likewise on each voter | Removed |
| 7 | The origin's commit thread | Remains |
| 8 | A carrier, which executes | Removed |
| 9 | The SQL socket thread | Remains, and executes |
| 10 | The client | Remains |

PostgreSQL has only the first and the last.

## The read index on the socket threads

The leader's position used to be an operation of the origin's session, so it waited for the origin's next call and for the sequencer's loop. It is
now part of the leader's answer to the term request, which every voter answers on its socket thread. A voter reads its own term without a message.
At most two rounds of an origin run at once, and later reads share the next; limits of one and four measured the same within the noise.

**The first draft would have been wrong.** It published the sequencer's committed position in a volatile field. But consensus commits the log before it
tells the sequencer, and between the two a client can already read the new rows. On one thread nobody could ask in between; from another thread a later
read would have got an older position. The position therefore comes from the log. The simulator cannot see this, because its tasks are atomic.

## Designs

One cluster of five nodes on a quiet 32-core machine, with a scratch build whose variants a file switched; pgbench, 2 s for each figure. All rows have
the read index on the socket threads. Each cell has two runs, in 1,000 reads/s. In the first, the host delayed the machine's processors by 55 s in all, and in the second by 2 s.
The target is about 3.8, 19.5 and 123.

| Design | SQL event loops | 1 client | 8 | 64 |
|---|---|---|---|---|
| Statements on carriers | 2 | 2.0, 2.4 | 12.4, 13.7 | 51, 73 |
| A: statements on the event loop | 2 | 2.3, 2.8 | 12.7, 16.1 | 41, 50 |
| | 4 | 2.0, 2.7 | 13.4, 16.4 | 71, 70 |
| | 8 | 2.2, 2.3 | 10.9, 14.3 | 64, 75 |
| B: event loops poll for 200 us before they sleep | 4 | 1.4, 1.7 | 18.4, 24.6 | 162, 153 |
| A and B | 4 | 4.9, 5.9 | 22.5, 42.7 | 73, 117 |

- **A is the default.** It gained about 15%, where four wake-ups of ten had promised more. With 64 clients it saturated two loops and lost, so a loop
  now passes work on after 200 us instead of 2 ms, and there are twice as many loops.
- **B is behind `-Dturnstile.busyPollMicros`.** Only it reaches the target, and it occupies a core for each active loop. On a machine with a load average of 40 to 90 it
  cut one client's rate from 1,712 to 583, and from 3,133 to 2,054 with A (single runs). The sale's nodes have four cores and a round trip of 2.5 ms, where polling can only cost.
  Why B alone slowed one client on the quiet machine is not established; probably the kernel woke the carrier on the polling thread's core.
- **SQL sockets on the commit thread** remove wake-ups 3 and 9, which leaves the least possible. That gave 3,453 against A's 3,133, once, on the loaded machine; on the quiet
  one the scratch build refused connections. Not kept: statements would delay every commit of their node.

**The bottleneck is the wake-up of an idle virtual processor**: with the same code and messages, polling doubles the rate. Without a clock a read
needs a round trip to a majority, so at least four wake-ups remain where PostgreSQL has two.

## The result

Three alternating runs of 2 s at `4af4d69`, in txn/s. The host delayed this VM more than that of the earlier published figures, so only these rows compare.

| | Before, `e04ac2e` | After | With polling |
|---|---|---|---|
| Reads, 1 client | 1,503, 1,417, 1,343 | 1,954, 2,245, 1,935 | 4,051, 4,445, 3,669 |
| 8 | 10,775, 11,647, 10,781 | 14,875, 16,296, 16,217 | 39,910, 37,044, 35,037 |
| 64 | 63,362, 69,210, 66,092 | 73,131, 75,544, 69,471 | 113,574, 95,963, 107,400 |
| Interactive purchases, 1 client | 291, 346, 272 | 393, 463, 494 | |

That is 1.9 to 2.7 times release 0.1.0 by default, and misses the target. The comparison includes all other changes between the two commits; the read index on the socket threads was not measured by itself.

## Not built

| Option | Why not |
|---|---|
| Execute in parallel with the read index, and keep the result if nothing changed | It hides 15 us. During a sale the position has nearly always moved, so each read would run twice |
| Request the read index from the socket thread when a message arrives | With A, that thread already does |
| Request it at `BEGIN` | A client that commits on another connection before its first statement would not see that commit |
| Poll by default while the machine looks idle | It could never apply to 4-core nodes, and a wrong estimate costs up to two thirds of the rate |
