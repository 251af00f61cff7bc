# Detecting the loss of the leader

## Problem

Writes must resume within 1 s after the sequencer is killed, yet the voters are busy 4-core machines, or 32 JVMs on one
host. One timeout cannot serve both: a pause of the leader that exceeds it deposes a healthy leader, and each new term
empties the sequencer's conflict window.

## Options

| Option | Signal to first commit | Silence that deposes a live leader |
|---|---|---|
| Ratis's timer at 150-300 ms | 318-540 ms (SIGKILL; Raft alone, before the project) | from 150 ms |
| Ratis's timer at 300-600 ms | 535-851 ms (SIGSTOP; the same) | from 300 ms |
| A 1 s timeout, and a probe after 125 ms | 372-843 ms (SIGKILL; through SQL, below) | from 875 ms |

The kernel closes a killed process's sockets at once, while a paused process keeps them open. So a follower that has
heard nothing for 125 ms calls the leader, and only a refused or reset connection, or an answer that it no longer leads,
shortens the timeout. A wrong suspicion is harmless: the pre-vote still needs a majority that has heard nothing either.
The timers count 25 ms ticks instead of elapsed time, so a follower's own pause, or one of the whole host, is not silence.

The cost is a slower reaction when no reset arrives, as after power loss or a partition.

## Measurement

Six nodes with 1 GiB each on one 32-core machine at a load average of 54 to 63, under a ticket sale at 1,500 txn/s. The
figure is the longest gap between the autocommit inserts of one client on a surviving node, which saw no error.

| Signal to the leader | Gap, ms |
|---|---|
| SIGKILL | 843, 372, 659, 499, 431 |
| SIGSTOP | 1,656, 1,627 |
| SIGTERM (transfer) | 179, 207 |

Each signal caused exactly one new term, there was no other election in those 100 s, and the sale's checker passed.

## Two deadlocks

| Fault | Cause | Fix |
|---|---|---|
| No leader after the leader died during a voter change | Voters refused a candidate outside their own configuration, although the new voter can be the only one with the change. | A node votes regardless of its configuration, as the dissertation says. |
| No leader in 2 of 5 runs beside a candidate that could not win | Each granted pre-vote postponed the voter's own attempt by 200 ms, and the candidate asked every 100 ms. | A voter yields once in a term. |

Never yielding would also end the second, but then followers that time out together split the vote. When two stand at once, the one with the
better log or else the lower ID continues. Pre-votes of one term add up across retries, and each failed election doubles the wait, up to 3.2 s.
Otherwise a vote that takes 500 ms to reach a slow disk would always arrive too late (`DiskFaultTest`).

## Slow leaders

A leader that is slow but answers is never deposed by a timeout. The first rule for it, 40% of the time stalled, was a guess that only one test
exercised. It is now part of the one rule in [leader-placement.md](leader-placement.md).

## Pauses on one machine

Measured near `17c9b66`. With six nodes on one overloaded 32-core machine and 1,500 txn/s, writes on a surviving node paused for 0.37 to 0.84 s
after SIGKILL of the leader, 1.6 to 1.7 s after SIGSTOP, and 0.2 s after SIGTERM.

## A timeout that follows the gaps

At 40,000 txn/s on separate machines, 0.2.0 stopped all writers for 1.2 s when the sequencer froze, and for 0.7 to 0.8 s when it was killed, because its sockets closed late. The target is 300 ms, with at most two leader changes in 30 minutes without a fault.

The commit "Try five rules for the leader's timeout" has these rules, each with a lower bound of 100 ms. In the simulator, the leader of five idle voters paused once or twice a second for 30 minutes, for Pareto-distributed times
of at most 850 ms. The figures are the leader changes of four seeds.

| Rule | Pauses from 15 ms, exponent 3 | From 20 ms, 2 | From 30 ms, 1.5 |
|---|---|---|---|
| A fixed 100 ms | 25 to 44 | 190 to 211 | 991 to 1,069 |
| Phi accrual: the mean and 5.6 standard deviations | 21 to 30 | 97 to 122 | 387 to 438 |
| Twice the longest gap of the last 10 to 20 s | 1 to 5 | 17 to 19 | 35 to 40 |
| The same; after a false election twice that gap, and after a second one 1 s, for 30 minutes | 1 to 2 | 1 to 2 | 1 to 3 |
| **The same; after a false election 1 s for 30 minutes** | 1 to 2 | 1 to 2 | 1 |

In phi accrual, thousands of regular gaps outweigh the rare long one, which is the only one that matters. No rule that sees only the gaps kept false elections rare under a heavy tail, so the bound comes from backing off.
A follower recognizes a false election when the old leader answers a probe after its timeout, but within 1 s. The cost: a real failure in the next 30 minutes takes 1 s to detect, as before.

Two details changed after the tables of this section. A late answer now also counts if it precedes the new term. And the lower bound is four times the last gap, because idle followers on separate machines often saw gaps of 75 ms against a timeout of 100.

Ticks stay at 25 ms. Shorter ones would gain at most one tick, and multiply the simulator's events.

### Speed in the simulator

The slowest write on another node, in ms: median and maximum of 100 seeds of `FailoverTest`, with hops of 1 to 3 ms.

| Fault of the sequencer | Fixed 1 s | Adaptive |
|---|---|---|
| Killed | 123, 170 | 123, 170 |
| Frozen | 1,048, 1,106 | 152, 209 |
| Cut off | 1,049, 1,104 | 148, 204 |
| Receives nothing; sends nothing | 1,049, 1,105; 1,048, 1,100 | 152, 227; 148, 202 |
| Accepts no connections; opens none | 1,041, 1,104; 1,049, 1,084 | 148, 232; 149, 211 |

| Other change | Effect |
|---|---|
| A candidate whose first vote is refused stands again after 50 ms, not 200 to 300 | 9 of 700 runs had taken over 300 ms, up to 382; none is left over 232 |
| A pre-vote is repeated at every tick in the first second | Not measured alone |
| The election timer is extended while the node's own vote is being written | Not measured alone. Before it, disks with a 500 ms fsync needed 21 candidacies |
| A relay sends a heartbeat at every tick, so its subscribers move after three silent ticks, not four | A frozen relay costs 273 ms, at most 319. Moving is cheap, so this timeout only backs off after moves |

### On separate machines

Twelve 8-core virtual machines whose traffic goes through tunnels, TLS, the sale at 40,000 txn/s with 64 writers on each node's machine, 0.2 GB of data; one run. Each fault lasted about 3 s. It had the third rule, without the backoff, so that false elections would show.
There was none in 5.5 minutes, and one transfer for speed. Under load, only restarted followers saw a gap of 100 ms; the longest collector pause of the first 3 minutes was 54 ms. No write was refused, and each node passed the check of its own writers' history.

| Fault | Signal to new leader, ms | Slowest write of the median other node, ms | Of the worst |
|---|---|---|---|
| Sequencer frozen | 72, 127, 127 | 264, 197, 183 | 313, 215, 225* |
| Sequencer killed | 105, 65 | 255, 188 | 281, 270 |
| Sequencer cut off | | 179 | 201* |
| Sequencer receives nothing | | 276 | 578 |
| A follower frozen | | 46 | 55 |
| The 3 s before each | | 28 to 52 | |

\* Without the node that had been killed 30 s earlier, whose writers were still 2.3 and 2.9 s behind.

A fourth freeze hit the first second of the load, and cost up to 371 ms. The vote takes 6 to 8 ms, and the term's first commit 5 to 11. The rest passes after that, presumably in reopening sessions and draining the backlog on cold code; it was not profiled.

### On an overloaded machine

Five nodes ran the sale at 500 txn/s for 30 minutes, with the final rule, on 32 cores whose load average from other work was 47 to 507. The leader changed once, after ten minutes, and all four followers recognized that election as false. No voter changed, and the history passed.

Not measured: 32 nodes, five faults of each kind, a frozen relay that is no voter, and 0.2.0 on the same machines.
