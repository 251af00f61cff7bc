# Why new replicas miss their share of strict reads

## Problem

A new replica's share is 3,333 strict seat maps a second, and it has 64 readers. By Little's law a read may take 19.2 ms, and only what it saves of that drains a backlog.
On the [reference set-up](../docs/benchmarks.md#the-reference-set-up), 2 to 7 of twenty replicas carried their share. [Earlier entries](warm-up.md) blamed cold code and the protocol's hops.

## Account

A temporary trace logged each part of a read, and each thread's time, once a second on all 32 machines. This is one checked run beside the sale, at a round trip of 3.7 ms, with the five joiners that ran the code unchanged.
Their hosts withheld under 0.1 cores on average. Means in ms:

| Part of a read | Limit | Second 1 | Seconds 1 to 10 |
|---|---|---|---|
| Wait for a round, and for the completions before it | 0 | 4.6 | 4.5 |
| The round | 3.7 | 7.9 | 7.5 |
| Wait for the batch, and its apply | 1.9: one hop | 4.6 | 4.6 |
| Two waits in the statement scheduler | 0 | 12.4 | 6.3 |
| Execution, the socket before a poll, and the client | 0.4: their CPU time | 9.7 | 3.8 |
| **A read** | **6.0** | **39** | **27** |
| Reads a second | 10,700 | 1,630 | 2,390 |

The first and the fifth row are remainders. The trace counted reads, so the total is 64 over their rate.

**The replicas mostly waited, with one core idle.** A seat map cost the node 500 us in the first second and 300 later, so cold code is a small part. There were four causes:

1. **Convoys.** A round resumes about 20 statements at once. The scheduler ran them all before it polled the sockets, so their clients' next requests missed the next rounds, and came back as one group.
2. **Deferred work.** Compaction that [waited for the copy](warm-up.md#the-compaction-that-waited) takes 0.5 to 0.7 cores for 24 s, and C2 0.2, at the priority of statements. Those ran on 0.7 cores, and 2 to 5 of their threads waited for one.
3. **Relayed rounds.** 20% of the rounds asked the sequencer, where 3% should, and 21% were relayed, at 17 ms instead of 6. A stalled voter causes a backoff or a pause of early replies, and the budget of direct rounds is then a quarter.
4. **A late parent.** While a host withheld 3.7 cores of one follower, its seven children waited 21 ms for apply instead of 4. They served 2,030 reads a second in a closed loop, and the other thirteen 3,830.

## Changes

| Cause | Change |
|---|---|
| 1 | **Statements that a snapshot resumes have their own queue,** and a runner alternates between the two. It polls the sockets after each such statement |
| 2 | **For 30 s after it begins to serve,** a replica with clients runs statements at nice -5, apply at -10 and the commit path at -15, and compaction and C2 under `SCHED_IDLE`. That needs the right to raise a priority |
| 3 | **The followers' budget lasts for a second** after their last poll |
| 4 | Not kept: **a replica leaves a late parent** again. The [removed rule](relay-tree.md#a-parent-that-keeps-up-but-is-late) now has its own penalties, which a search after a failure ignores, and so does a replica on the sequencer |

None changes a message, or what a read must wait for.

### On one machine

Five voters on 19 cores carried 12,000 txn/s, with TLS and 3 ms of added round trip. Three replicas had four cores each, shared with 64 closed-loop readers. A temporary switch changed the variant every second; the reads were not checked.
Each cell has three runs, in reads a second. In the first run of the first column the host withheld a core, and in the others under 0.05.

| Variant | Alone | Beside one core of synthetic compaction |
|---|---|---|
| Before | 5,010, 5,750, 5,620 | 4,810, 5,190, 5,180 |
| **The second queue** | 5,540, 6,650, 6,630 | |
| Rounds of eight | 4,920, 6,120, 6,110 | |
| Both | 5,260, 6,910, 6,810 | 6,000, 6,410, 6,390 |
| Both, and a spare follower in each poll | 5,550, 6,720, 6,720 | |
| Both, and `SCHED_IDLE` | | 6,730, 6,970, 7,080 |
| Both, and nice -5 | | 6,090, 6,530, 6,560 |
| Both, and a time slice of 0.5 ms | | 6,180, 6,550, 6,580 |
| Both, and all three | | 6,700, 7,210, 6,890 |

*Rounds of eight* start a round as soon as eight reads wait, at most once a millisecond; see below.

In the simulator, a parent that is paused for 30 of every 40 ms leaves a child's 64 readers 2,800 to 3,200 reads a second. With the rule they have 4,300 to 4,500 in the first second and 6,700 to 7,700 afterwards (three children each).

### On the reference set-up

One run of these changes and the rounds of eight, a quarter of an hour after the account. Its history was right. It missed the sale's rate, and the hosts withheld over a core of three existing nodes during the reads.

| Five joiners in each row | Reads in seconds 1, 2 and 3 | Mean of 10 s | Wait in the scheduler, ms | Stolen cores |
|---|---|---|---|---|
| The account, for comparison | 1,630, 2,230, 2,540 | 2,390 | 6.3 | 0.06 |
| All changes | 2,320, 2,920, 3,030 | 3,080 | 2.9 | 0.07 |
| The same | 2,140, 2,690, 2,730 | 2,950 | 3.3 | 0.04 |
| Without the priorities | 1,330, 1,970, 2,070 | 2,250; 2,570 without one starved joiner | 5.3 without it | 0.29 |
| Without leaving a late parent | 2,380, 2,900, 3,110 | 3,260 | 2.8 | 0.01 |

- **The target is missed: 5 of twenty reached their capacity,** against 3 in the account's run. The others' deficit fell from about 30% to about 10%.
- Twenty closed-loop replicas served 81,000 reads a second with a p99 of 40 ms, against 64,000 and 76 ms. That earlier run had the late follower, and most of its seconds had the first change.
- No round was relayed.
- **Leaving a late parent gained nothing in this run,** whose slowest follower was only 3 ms late, below the rule's threshold. Replicas moved up to seven times in a minute. So it is removed again: only the simulator shows a gain. Commit `f6e117cc` has it, for a run with a very late follower.
  Three simulated scenarios did not reproduce the old rule's moves to the sequencer, so no test covers the separate penalties.


## Tried and dropped

| Option | Result |
|---|---|
| A queue for all resumed tasks, commits included | The sale's closed loop on one node ran 3% fewer tasks on 8% more CPU. A commit's reply is too short to repay a poll |
| New input before all resumed tasks | 1 to 4% more reads than alternating, but it needs a lock and a timer, and can starve them |
| **Rounds of eight** | With one voter and a round of 7.5 ms they added 35% to the second queue, so I expected much. With five voters they added 3%. On the reference set-up, switched every second on all twenty, they gave 4,120 reads a second against 4,090: twice the calls made each round 0.7 ms longer. Removed |
| Four evenly spaced rounds in each round trip | Less than rounds of eight, and it also multiplies the calls of a replica that is not busy |
| One backoff for polls that fail together | It matters only with more than two running rounds |
| A spare follower in each poll | No gain here or on the reference set-up, for a third more calls |
| A time slice of 0.5 ms for statements | 2 to 3% by itself, and it needs `sched_setattr` |
| Holding the deferred compaction for longer | Not built. It would only move the burst out of the benchmark's window |
| A cheaper seat map | Not built. The profile is flat: the socket's write is 15%, row pages 6%, encoding 6%, and the interpreter under 1% |

## The benchmark's share

The readers' JVM runs on the joiner's four cores, at nice 0. Its threads take 100 us for a read. Although it has read for 5 s before the sale, **its own C2 takes 0.5, 0.25 and 0.25 cores in the first three seconds**, more than the node's,
and the 64 logins take half a CPU second just before. So it adds to the first seconds' backlog, and statements at nice -5 gain more here than they would with remote clients. The set-up is unchanged.

## What stands in the way

With all changes a read took 21 ms, and **15 to 17 of them were the read index:** 9.5 for the round and 5.5 for the batch, at a plain round trip of about 4.

- **The voters.** While the twelve existing nodes also read, a round takes 7.5 to 9.5 ms, and otherwise 5.5. It waits for the slowest of three followers, each of which answers on the thread of its own origin, and has more runnable threads than free cores in bursts.
  Answering on the thread for incoming commits, which is idle on a follower, is the next thing to try. Removing the rounds of eight should return up to 2 ms, but the final code has not run on separate machines.
- **The batch.** A follower's synced position is one or two hops ahead of what a replica can have. Only uncommitted batches on the replicas would remove that wait.
- **The first second** leaves a backlog of 1,000 reads, which a margin of a few percent drains only slowly.
- **Slow hosts.** A joiner that lost 0.9 of its four cores served 900 reads a second; it did not have the priorities.
