# A node whose host withholds its cores

## Problem

64 writers carry 3,333 txn/s only while a write takes under 19.2 ms. On [separate machines](time-account.md), nodes that lost two or more of their eight cores fell behind, and their statements waited for a core longer than they ran.
The target was 1.4 times the rate of 0.4.0 on a node that loses three cores. **It is missed: nothing below gained 5% there.**

## Method

`benchmarks/slow_host.py` runs one replica, its 64 closed-loop writers and a user-space tunnel on eight cores, and three voters on two others, with TLS and a round trip of 4 ms. The data was on a tmpfs, except in the side-by-side runs.
`--stolen 3@4` withholds three cores on average, each in bursts with a mean of 4 ms. The length of the bursts is an assumption. The replica does not apply the other eleven nodes' writes.

I rejected a `SCHED_FIFO` process as the host, without trying it: the kernel sees such a process, and wakes threads on other cores. A preloaded library instead stalls each thread that finds itself on a withheld core.

**The real host withheld another 0.2 to 3 of the ten cores,** and moved the rate by a third between runs. So a scratch build switched the variants at random every 0.5 s in one run; "±" is the standard error of the paired differences.
That build also timed the hops, and imposed the call interval of twelve busy origins.

## Where a write's time goes

`3@4`, 0.34 more cores withheld by the real host, 145,000 writes at 2,778 txn/s. Times in ms.

| Hop | Threads that must get a core | Limit | Mean | Median | Slowest 1% |
|---|---|---|---|---|---|
| From a reply until the next request is polled | The writer; `sql` | 0.15 | 2.06 | 0.75 | 17.0 |
| In the scheduler's queue | `sql` | 0 | 0.39 | 0.23 | 2.2 |
| The statement; 4% also wait for a read index and locks | | 0.07, and 0.3 for those waits | 1.31 | 0.07 | 37.2 |
| From the submission until its call | `peer-commit`, and again for its timer | 0 | 2.36 | 1.67 | 14.7 |
| To the sequencer, into a batch, and its early reply | The tunnel, twice; `peer-commit` | 4 | 11.30 | 9.47 | 31.6 |
| The follower's acknowledgment | The tunnel; `peer-commit` | 2 | 3.16 | | |
| In the scheduler's queue again | `sql` | 0 | 0.88 | 0.53 | 6.2 |
| The reply | | 0.05 | 0.37 | 0.05 | 6.8 |
| A block's locking statement, 7 for 100 writes: 16.5 ms each | All of the above | 0.3 | 1.09 | | |
| **A write** | | **6.9** | **23.0** | | |

The limit is three hops of 2 ms, one more round trip for each lock request or read index that precedes a commit, and the median CPU times. Without imitated stalls the same write takes 11.9 ms (5,357 txn/s).

**I expected the statements' wait for a core to be the cause. Their two queues are 1.3 ms of 23.** The time is spread over about nine wake-ups, of which the writer and the tunnel have more than half.
With `--exempt-node`, which never stalls a thread of the node, the rate was 3,165 txn/s: 1.14 times. Those threads can still queue behind a stalled one, so that understates the gain of a perfect node. If all of the node's own waits vanished
(both queues, the call, the reply, and an estimated 2 ms in polling and receiving), a write would take 17 ms: 1.35 times.

## Tried on the slow node

| Change, each by itself | `3@4` | No imitated stalls | Verdict |
|---|---|---|---|
| Commit threads at nice 0 instead of -15 | -3.1% ± 2.5; +0.2% ± 5.5 | +2.2% ± 2.4 | No effect |
| Statements at nice -5 instead of 5 | -2.1% ± 2.8 | -0.7% ± 1.9 | No effect |
| `peer-commit` sends the reply itself, which saves a handoff | -3.2% ± 2.7 | 0.0% ± 2.1 | The time reappears in that thread's other hops |
| A runner for 20 us of queue instead of 200 | -0.3% ± 2.4 | +1.0% ± 2.3 | |
| A completion wakes a second runner beside the poller | +3.1% ± 2.5 | | |
| A watchdog every 0.5 ms, which also replaces a stalled poller | +2.9% ± 2.7 | | |
| The last three together, with 50 us | +1.0% ± 1.6; at `3@12` +1.8% ± 2.9 | | Not kept |
| The poller spins for 3 ms before it sleeps | | -0.2% ± 1.2 | |
| The node confined to three cores; to two | | -0.4% ± 1.2; -4.4% ± 1.4 | |
| 12 held calls instead of 3 | +1.9% ± 4.6 | +2.1% ± 2.6 | Replies wait 0.1 ms for a call instead of 0.4 |
| No call interval at all | +8.4% ± 2.8 | +7.0% ± 1.3 | Led to the next row |
| Origins with a backlog share a budget of calls of their own | **+2.7% ± 1.6** | | Removed |

The last one had gained 11% in simulated time. On real processes the wait for the call fell by 1.1 ms, and the round trip rose by 0.6. With twelve nodes it gave +15% ± 10 and -8% ± 9, both on overloaded machines.
It is the commit "Shorten the call interval of an origin with a backlog".

I also suspected BBR's congestion window, which counts packets. The commit connection had at most 19 of 86 in flight.

### Shorter intervals for everybody

The intervals grow with the round trip, up to 2.5 and 4 ms, so I tried caps on twelve 8-core VMs. Closed loop, 0.3 stolen cores, a round trip of 3.6 ms, 36 interleaved samples each, with a standard error of 1,200:

| Pacing | txn/s |
|---|---|
| As it is | 59,500 |
| Batches at most 1.2 ms apart, ten in flight | 56,700 |
| Three times the calls | 56,400 |
| Those batches, and twice the calls | 56,300 |

All lose. The case that I had in mind, a round trip of 6 to 9 ms, did not occur in that run.

## The commit threads' nice value

| Load | -15 | -5 | 0 |
|---|---|---|---|
| Five nodes that saturate six cores, closed loop; three clusters, nine interleaved samples each, ± 5 to 8% | 9,900; 10,300; 10,400 txn/s | **+19%; +26%; +15%** | +23%; +15%; +13% |
| The same at 5,700 txn/s, on a busier host | | +2% ± 4 | +6% ± 6 |
| Twelve 8-core VMs at their peak, 20 interleaved seconds each, ± 1,100 | 54,800 txn/s | | 54,400 |
| The slow node | 2,830 txn/s | 2,853 | |

At -15 these threads preempt the statements at once, so batches shrink. **The value is now -5,** which recovers that loss and still ranks above the node's other threads. Lowering only the origin's thread loses 9 to 15%.
On 4-core machines, -15 and other priorities [once gained 4 to 8%](commit-path.md#scheduling); that was not repeated, nor were the twenty joins on one machine.

## 0.4.0 against 0.3.1

Closed loop, txn/s, all histories checked. In the first three rows the versions ran at the same time on rotating cores, and the real host withheld 1 to 2 of each one's ten. In the last they alternated.

| `--stolen` | 0.3.1 (`21cfe462`) | 0.4.0 (`2305b3e8`) | Ratio of the sums |
|---|---|---|---|
| None | 4,062; 3,330; 3,804 | 4,397; 3,724; 3,780 | 1.06 |
| `3@4` | 2,864; 2,271; 2,559 | 2,735; 2,069; 2,340 | 0.93 |
| `3@12` | 2,175; 1,802; 1,918 | 1,762; 1,930; 1,728 | 0.92 |
| `3@4`, alternating | 3,014; 2,974; 2,455 | 2,384; 2,398; 2,330 | 0.84 |

**0.4.0 does fall behind sooner on a starved host:** it was slower in eight of nine pairs with stalls, by 7 to 16% in sum. In the first alternating pair the real host withheld 1.5 cores from it, and otherwise under 0.3.
The code with nice -5 ran after each alternating pair, at 2,171 (2 cores withheld), 2,732, 2,601 txn/s. Those runs are too few to show a change.

The cause is not established. A stalled runner holds up other connections, which a thread for each connection did not, but more runners and a faster watchdog recovered only 1 to 2%. The warm-up was only 30 s, so a slower compilation may be part of it.
Three open-loop pairs at 2,000 txn/s and `2@4` decided nothing: on a calm host both had a p99 of 67 ms, and otherwise the real host set it.

## What stands in the way

A write needs about nine wake-ups on the slow machine, and each meets a withheld core three times in eight. Removing one handoff gained nothing, presumably because the same batch of writes passes through all of them.
By Little's law such a node needs about 77 writers for 3,333 txn/s; that was not run.
