# Which voter should lead

## Problem

One set of twelve machines peaked at 40,000 txn/s and another at 27,000, with the same code. Forcing the leadership onto
each voter of one cluster in turn, under the same closed-loop sale (768 writers, 30 s each, the last 10 s shown), explained it:

| Leader | Proposal to commit, mean | txn/s |
|---|---|---|
| A | 4.4 ms | 43,800 |
| B | 7.9 ms | 27,900 |
| C | 4.5 ms | 43,700 |
| D | 5.0 ms | 38,300 |
| E | 4.6 ms | 41,600 |

B's host stole 0.38 of its cores, and its threads waited 0.2 to 0.6 ms for each wake-up. As a follower it harmed nobody, because a commit
needs only the two fastest followers. The existing rule, 40% of 25 ms ticks late, never fires for a node that is merely twice as slow.

## Options

| Signal | Verdict |
|---|---|
| A CPU benchmark at start | B ran a Python loop in 0.70 s and A in 0.76 s. It would have chosen B. |
| CPU time for each applied row | 0.16 cores on B, 0.12 to 0.15 on the others: too close. |
| Steal time | Specific to Linux guests, and blind to distance. |
| Let each voter lead for a while, and keep the best | Measures the right thing, but each trial costs a pause and 10 to 20 s at 85% of the rate while the successor compiles the sequencer. |
| **Pings between voters, on the connections and threads of appends** | Sees processor waits, tunnel queues and distance, without a trial. Chosen. |

A leader's own pings are slowed by its work, so it always looks worse than a follower. A follower therefore adds 10% to its own figure,
and the leader must be another 20% and 0.4 ms worse than that, three times in a row. Each figure is the median of nine windows of 3 s. If the load slows every leader, that rule alone would
pass the leadership around forever. So a voter that hands over reports its figure as the leader for ten minutes, and the leadership settles
after at most one turn each (`LeaderPlacementTest`, 200 seeds).

## What it does not do

The first version used medians. Ten minutes after the table above, B led at 39,000 txn/s and E at 36,500: the hosts' other tenants had changed.
With such mild differences the leader's median was 2.6 to 3.1 ms against 2.3 to 2.7 ms on followers, which is inside the load's own effect.
The rule now uses means, which include the waits, and is still meant only for gross cases. Chasing 10% would cost more in transfers than it gains.

The first thresholds (25%, 25% and 1 ms) were too timid. They did move the leadership off a machine with 0.76 cores of steal, where the quorum latency was
7.6 ms. But a leader at 3.1 ms, beside a follower at 1.8 ms, kept the cluster at 33,000 txn/s for 100 s. A good leader measures 2.2 ms beside such a
follower, so the load's own effect is smaller than I had guessed.

Lower thresholds on single windows then moved the leadership while all nodes were still compiling, to a mediocre voter that had one good window. It
stayed there, at 39,700 txn/s, because three bad windows in a row never came. Hence the median of nine windows, which allows smaller thresholds.

## In the final runs

The leadership moved at least six times in 20 minutes of benchmarks, at quorum latencies of 2.8 to 4.2 ms. Two of those moves came just before a measurement
window that then had a backlog. I cannot tell cause from effect: the leader was slow, and the move cost something too. **No run compares the rule with
its absence**, so its gain is inferred from the forced placements above. If the hosts change faster than the ten-minute memory, the thresholds may now be too low.

The [fault check](independent-check.md) then saw six moves in 490 s of overload, each off a node that had led for only 11 to 27 s. A new leader's history still holds its
windows as a follower, and its code is cold, so it can be judged too early. A minimum tenure of about a minute is the obvious remedy; it is not built. The same check moved the
leadership off a sequencer with 3 ms of added delay after 16 s, and the rate rose from 25,000 to about 30,000 txn/s.

## One rule

A bulk load on twelve equal machines then moved the leadership 10 times in 3.5 minutes, and an idle cluster moved it once. There were two rules, the one above and
"stalled 40% of the time", with different tenure checks. From the code, both measured the leader's own work: pings shared a connection and a thread with megabytes of appends, and a
bulk load keeps every leader's disk busy. A transfer took that work along. All of the above is replaced.

| Change | Reason |
|---|---|
| Pings use the control connection, and are answered and timed off the event loop | What remains is the machine's wake-up delay and distance, so the guess of 10% for the leader's load is gone. |
| The leader's fsync is no signal | A commit does not wait for it. A disk that fails or hangs makes the leader hand over anyway. |
| Timers count only if most are over 10 ms late | That is a starved machine, which pings can miss, since the scheduler favors a thread that mostly sleeps. |
| 1.5 times and 1 ms, instead of 1.2 and 0.4 | The measured leaders above are at 1.2 (good), 1.7 (cost 25%) and 3.3 (cost a third). |
| Each slow window adds log2 of the ratio, others halve the sum, and 10 decides | One rule covers both the failing machine (9 s) and the slower one (30 to 50 s). |
| No pings and no transfer below 33 records a second | Nothing is gained, and the round trips of idle machines are mostly their sleep states. |
| A transfer tells the successor to lead for ten minutes less its predecessor's tenure | Any three transfers span ten minutes, whatever the signal does. A plain minimum of five minutes would leave a bad first choice in place for that long. |

Clients on the sequencer cost a fifth of the throughput in the commit model. So of two voters, one that alone has clients counts as twice as slow, plus 1 ms. The way
back needs a leader over three times as slow, so a load balancer that moves the clients off the new leader cannot start a cycle (`LeaderStabilityTest`).

All of these runs are single ones, with five nodes on one 32-core machine at a load average of 50 to 70 from other work.

| Run | Result |
|---|---|
| 1 minute idle, a bulk load of 662 MB in 12 s, then 8 minutes of the sale at 1,500 txn/s | No change of leader |
| 160 closed-loop clients; the leader is confined to one core that three busy loops share | 5,500 to 6,700 inserts a second through the other nodes, which is what no rule would leave. It handed over after 25 s; then 29,000 to 41,000 for 35 s, and 16,000 to 22,000 in the last 15 s, for which I know no cause. |
| The same without the busy loops | No transfer in 75 s, at 7,600 to 22,000 a second. |

The last row may be a miss: a leader that merely has too few cores still answers pings quickly. The rate before the confinement was no higher, so the run does not show a loss. Much smaller nodes
do not vote in the first place.

## Among all nodes

The voters were still the first five nodes to start, and a commit waits for three of them. Now replicas measure the same latency, and the leader replaces slow followers before it hands over.

| Choice | Reason |
|---|---|
| Replicas ping the voters, as often as voters do | One figure then ranks a node as a follower and as a leader. Fewer samples would make a replica look faster, since the mean has a long tail. Pings among all nodes would need 1,000 connections at 32 nodes. |
| A count of slower windows replaces the sum of logarithms | Each window is compared by itself, which cancels a change of load. Halving the sum at each miss needed a ratio well above the nominal one. |
| 1.3 times for the leader, instead of 1.5 | A transfer costs about a second of throughput, and two in ten minutes are the limit anyway. Nodes on one host count as equal, so that loopback clusters stay put. |
| No replacement during a join | Joiners choose sources by which nodes vote, and would stop sharing snapshots. |

**Which replica is new** was my first mistake. A day under one sequencer would have left every fresh or restarted cluster with its first five nodes, and the view has no times.
So a replica qualified once it had served for 99% of the oldest voter's records. But after a restart and a quiet night of 10,000 records, a sale's replicas reach that in 25 s, and their
removal could then take the quorum. The limit is now absolute: 1,000 records between the starts. A cluster that commits fewer between a restart of all voters and a join still takes
the joiners for its own nodes.

Twelve VMs, one closed-loop sale after a cold restart, with a margin of 1.2 times and 0.3 ms for followers:

| Leader | Its latency, ms | Fastest node, ms | 1,000 txn/s |
|---|---|---|---|
| Node 2, while all nodes compiled | 9.8 | 2.5 | 8 to 25 |
| Node 5 | 6.2 | 2.5 | 28 to 30 |
| Node 6, which had not been a voter | 3.3 to 3.7 | 2.5 to 3.2 | 37 to 48, mostly 40 to 42 |

The first five voters had carried 39,000 in an earlier run. So this shows the escape from slow machines, and only a few percent over a good first choice; no alternating comparison exists. It also showed two faults.

- **Votes were passed around:** five replacements in two minutes, and two of the new voters were removed again within 40 s. Voting adds 0.5 to 1 ms to a node's own figure. The margin is now 1.5
  times and 1 ms, which in that log keeps only the replacements of nodes 2 and 5.
- **The first transfer was wasted.** It came before the replicas had enough windows, and went to the only follower that had been faster in nine, although two others had lower medians. The
  leader now waits for the replicas, and hands over only to the fastest follower.

A follower's disk is still no signal.

## One cumulative test

On twelve machines the rules above replaced a voter 12 times in 17 minutes, spent both transfers within 64 s, and then kept a slow leader for almost ten minutes.
They needed at least 9 s for a failing leader, and never saw its disk. All four are replaced by one CUSUM test in windows of 0.5 s.

| Change | Reason |
|---|---|
| No voter is replaced for speed | It had gained a few percent at most. A commit already ignores the two slowest followers. |
| Clients are no signal | The load balancer moves them off whichever node leads. |
| The median time of a log flush is added to the round trip | Origins count the majority only after the leader's fsync. |
| Each window adds ln(ratio / 1.4), at most 1, and 6 decides | The earlier sum was halved at each good window, and so needed a ratio well above the nominal one. A fourfold ratio now takes 3 s, and 1.6 takes 22 s. |
| During a join, 20 ms are added to both latencies | A copy's few milliseconds move nothing, and a failing leader still goes. The same term replaces the rule for nodes on one host. |
| Only a leader that was never fast in its term waits: 5, 20, 80 and 320 s after successive changes | A fixed budget punishes the third real fault as much as a cycle. In a cycle every leader is slow from its start, and a real fault strikes one that was fast. Each voter counts the terms itself, so elections no longer carry a tenure. |

In simulated time (`LeaderStabilityTest`), five successive leaders each hand over within 5 s of a slow link or disk.

With three processes on different loopback addresses and 400 inserts a second, a preloaded library raised the leader's fsync from 1 to 12 ms, five times.
It handed over after 3.1, 3.1, 3.4, 3.3 and 3.5 s, and at no other time. 0.2.0, run beside it on the same busy machine, stayed for the 15 to 19 s observed
each time. The rule has not run on separate machines, so its rate of needless transfers there is unknown. `LeaderSelector` logs each window at `DEBUG`, for tuning.

## A leader that lowers the load

The prober took under 32 commits a second as idle. A leader with 400 ms of delay held nine closed-loop writers at 19 a second, and so stayed for the 45 s observed; at 80 ms it handed over in 3.9 s.

| Signal of load | Verdict |
|---|---|
| A lower rate limit | Any limit has a delay that falls below it. |
| The time for which the log has uncommitted batches | Misses clients that wait for a lock or a read index from the same slow node. Not built. |
| **Any commit in the last 2 s** | Chosen. Below 32 commits a second, 20 ms are added to both latencies, as during a join, so the sleep states of quiet machines move nothing. |

Two seconds are four windows, and a transfer needs six, so a single write causes none. A lightly loaded voter now sends 40 pings a second. `LeaderStabilityTest` has both cases.

## A join hid a starved leader

While [64 replicas joined](time-account.md#two-hundred-joiners) on separate machines, the leader's host began to withhold 3 to 4 of its 8 cores. Its latency was 16 ms against 2.6 to 3.0 on the followers, and all twelve nodes fell 6 s behind the sale.
The 20 ms that a join added to both latencies kept it leading for 36 s; it handed over in the second in which the last joiner served.

That term was a guess: the sequencer is no source while another node serves, so a copy does not slow it unless a joiner shares its host. It now applies only then.
