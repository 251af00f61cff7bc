# The CPU time of the peer and log threads

## Problem

The peer and log threads took 41% of the sale's CPU time, and the sequencer's one thread took 11.2 us for a transaction, which allows about 90,000 a second.
The targets were 0.65 of the release's CPU time, together with the statement scheduler, and 7.5 us. **Neither was shown, and the first is missed as far as these threads go.**

## Method

Seven node processes on six shared cores were still compiling after a minute, so their profile showed mostly cold code. `CommitPathBenchmark` instead runs twelve nodes without
SQL in one process, with TLS and RocksDB, where they share their compiled code. All figures below are from it at 10,000 txn/s, in us for a transaction, summed over the nodes.
Other processes used half of its cores, or all. **Compare only neighboring rows**: starvation makes batches larger, and so cheaper.

## The cost is for each batch

| Batches a second | 68 | 137 | 312 | 378 | 784 |
|---|---|---|---|---|---|
| `peer-commit`, `peer-log`, the log writer and apply | 87 | 110 | 174 | 172 | 248 |

That is about 80 us for a transaction, and 2 ms for a batch with its calls and replies, or 170 us on each node. At 6,000 txn/s on idle cores the sequencer sealed 2,400 batches a second, and the same threads
took 625 us for a transaction. Sending, receiving, TLS and sleeping are about half of the peer threads; the rest is flat.

| Suspect | Share, in profiles | Done |
|---|---|---|
| Tagged messages, without a commit's own encoding | About 10% of the peer threads | Nothing. Writing backward in one pass would save an estimated third of that, or 1% of the sale |
| The voter mark | 2.6% of `peer-log` | Nothing |
| The segment index | 0.1% of a cold replica | Nothing |
| Checksums in the write buffers | Too small to appear | Nothing |
| `String.format` for the segment's path, twice in each fsync | 14% of a cold log writer | Removed |

So none of the changes since the release explains a rise by itself.

## Changes

| Change | Without | With | Verdict |
|---|---|---|---|
| The origins' sockets, TLS and decoding on a thread of their own: the sequencer's thread | 22.7, 25.0, 30.1 | 20.4, 17.7, 18.4 | **Kept from eight processors on.** The new thread takes 12 to 14 us, so the total rises by about 6 us |
| The origin arms its send timer after a busy call, so that the next commit wakes no thread: `peer-commit` | 39.5, 44.1, 37.9 | 39.0, 36.7, 33.7 | Removed: about 1% of the sale. It is commit `2d7e8fcb` |
| Early replies: both peer threads, one pair | 136 | 173 | Unchanged. The median commit fell from 7.1 to 6.2 ms |
| A batch interval of 125 us for each busy origin instead of 50: all four threads, three pairs | 248, 153, 177 | 172, 148, 150 | Not adopted, see below |

The first two rows are the same three alternating pairs, and concern different threads. The sequencer's thread falls by 27%, which would make 11.2 us about 8.2; that is a projection.
The followers' acknowledgments to origins got a traffic class of their own, so that they still leave from the thread that produces them.

## The real sale on an idle machine

Twelve nodes, with the variants switched every 1.6 s inside one run for each load. CPU is that of all nodes' threads for a transaction.

| Batch and call intervals | 14,000 txn/s: CPU, us | Commit, ms | Batches/s | Closed loop: txn/s | CPU, us |
|---|---|---|---|---|---|
| As they are, with and without the early replies' rule | 1,080; 1,131 | 3.1; 3.3 | 1,230; 1,194 | 41,200; 41,900 | 482; 510 |
| Early replies always on | 1,198 | 3.1 | 1,152 | 42,200 | 511 |
| Batches twice as long | 966 | 3.4 | 674 | 42,700 | 472 |
| Both twice as long | 923 | 3.5 | 699 | 42,500 | 492 |
| Both three times as long | 901 | 4.0 | 521 | 42,700 | 478 |

Doubling both saves about 16% at 14,000 txn/s for 0.3 ms, and nothing at the peak. It would halve the rate of a few closed-loop clients, so the intervals now [follow the think time](request-cost.md#pacing-by-think-time).
With the sockets on their own thread, the sequencer's thread took 10.4 us instead of 13.3 in the closed loop.

## What is left

- **The batch interval is the lever on one machine.** Its floor of 50 us for each busy origin is below the 170 us that a batch costs that origin, so batches can take over three cores at any cluster size. With 125 us
  these threads took 30%, 3% and 15% less, and the median commit went from 5.3 to 8.5 ms, from 7.0 to 6.4, and from 5.7 to 4.6. Two further, starved pairs showed no gain. Few closed-loop clients would lose. On the reference network the commit latency sets the interval instead.
- Starved nodes on loopback switch early replies on, for 80% of the commits, because the rule cannot tell a wait for a processor from distance.
- Each reply makes its origin send a call to replace the held one, so calls cannot be rarer than batches, whatever the call interval.
