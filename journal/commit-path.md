# The commit path on one loop

## Problem

With TLS and 64 writers on each of twelve 4-core machines, release 0.1.0 peaked at 28,000 to 47,000 txn/s, depending on the hour and on which
machine led. A throwaway model of the same topology (real sockets, TLS and fsync, 130 us of CPU in place of SQL) reached about 52,000, and was 6 to 7 ms
faster per write. 768 writers need a mean below 19.2 ms for 40,000 txn/s, so each millisecond is worth about 6%.

All figures here are closed-loop runs of the sale on the same twelve VMs. Temporary timers measured each stage, and a file switched settings in the running
nodes every 5 s, so that variants alternate under one leader. **The hosts drift by 15% within four minutes** (39,000 to 48,000 with one setting), so only
interleaved samples compare, and a restart in between makes a comparison weak.

## The model on these machines

Two alternating samples of 6 s. A: the leader counts the majority. B: origins count it, from the followers' acknowledgments.

| Variant; call and batch intervals in ms | 1,000 txn/s | Mean, p99 in ms |
|---|---|---|
| A, 3.6 / 2.5, as in 0.1.0 | 41.3 (still compiling), 51.3 | 15.0, 25 |
| A, 1.8 / 1.25 | 51.3, 48.6 | 15.4, 27 |
| B, 1.8 / 1.25 | 53.5, 54.0 | 14.3, 25 |
| A, 1.8 / 1.25, no clients on the leader | 62.9, 62.5 | 12.2, 21 |
| One client | | 8.7, with pings of 2.5 to 2.6 and an fsync of 0.56 |

## Where the time went

Means in ms, for a voter that does not lead, or for a replica in the last column.

| Stage | Model | New consensus, one loop, nothing else changed | Final |
|---|---|---|---|
| Waking and executing | 0.8 | 0.6 | 0.5 |
| Waiting for the next call | 1.1 | 1.0 | 1.1 |
| Origin to sequencer and back | 4.1 to 4.5 | 7.2 | 3.9 |
| Waiting for the next batch | 1.2 | 1.8 | 0.6 |
| Quorum | 4.3 to 4.7 | 6.7 | 4.3 |
| Further exchanges, and waits for the session's own commit, averaged | 0 | 2.4 | 0.3 |
| In the node, for one client message | 12.0 to 12.9 | 18.1 | 9.8 to 10.5 |
| txn/s | 50,000 | 31,000 | 44,000 to 51,500 |

Inside a node the product is now faster than the model. What remains is the workload: a transaction of the sale has 1.11 client messages, because 4% are
explicit blocks, and the model's has one. Its JDBC generator also takes about 0.7 ms more than the model's Netty client.

## Changes

| Change | Before | After | Comparison |
|---|---|---|---|
| One thread for sockets, the origin, the conflict check and consensus | 37,000 with two threads | 31,000 to 35,000 | Restart, another leader |
| Writes encoded at the origin; requests served on the sequencer's thread, the leader's own origin on another; intervals from the commit latency | 37,000; the loop took 17 us a transaction | 39,700; 11 us | Restart, another leader |
| Own commits read before they are applied, `SKIP LOCKED` in one exchange, read index in one round trip | A replica's message took 13.0 ms, p99 34 | 11.2 ms, p99 23 | Restart, same leader |
| Commit threads at nice -15, and the other priorities of the third series below | 41,300 | 44,800 | Interleaved, five samples each |

**My first guess was wrong**: that one loop would be faster because it has no handoffs. That thread ran for 0.58 of each second and waited for a core for
another 0.34, so it was saturated. One iteration took 2 to 4 ms, a transaction needs three, and only 244 batches a second were sealed. Of its 17 us a
transaction, 1.7 went to decoding by reflection, 1.2 to hashing keys, 1.0 to encoding them again, 1.0 to waking its own node's clients and 0.7 to
encoding replies. Those parts moved to the origins or to another thread. What is left is mostly per message: `send`, `recv`, TLS and wake-ups are 45%, cache
misses in the conflict window 10%, and LZ4 6%. TLS itself is 7% of that thread and 11% of a node's SQL socket thread.

Thread placement and encoding were changed together, so their separate gains are not known.

## Scheduling

The leader's commit thread waited 105 to 170 us at each wake-up although a quarter of the machine was idle. Three interleaved samples each, then six:

| Setting | First series | Second | Third |
|---|---|---|---|
| As in 0.1.0: SQL, flush and JIT at nice 5, compaction at 12 | 39,700 | 41,000 | 41,300 |
| All other threads at nice 8 to 15, and 100 us slices for the commit threads | 41,600 | | |
| `SCHED_IDLE` for SQL and background threads | 42,800 | | |
| `SCHED_FIFO` for the commit threads | 43,000 | | |
| One core reserved for the sequencer | 42,300 | | |
| 100 us slices for all, `SCHED_IDLE` for background threads | 41,400 | | |
| Commit threads at nice -15, collector -10, sockets and apply -5, SQL 0, background 10, with short slices | 43,100 | 41,900 | |
| That without the slices | | 43,500 | 44,800 |
| Only the commit threads and the collector raised, to nice -12 | | | 43,200 |

Anything that lets the commit threads go first gains 4 to 8%, and nothing gains more. The product raises them where it has the right to. `SCHED_IDLE` and
high nice values would need no privilege, but would put a node's SQL behind every other process on its machine.

### A priority inversion

The raised priority had a cost. A statement's thread added its commit to a list and, still holding that list's monitor, woke the commit thread. That thread can preempt
it, and then blocks on the monitor until the statement's thread runs again. I noticed because the wait for the next call averaged 2.5 ms with a p99 of 40, on a machine where calls were under 1 ms apart.
A recording of monitor waits showed the commit thread blocked there for 2.9 to 3.5 s of 15, on each of three nodes. The list is now a lock-free queue.

Six nodes on one machine at a load average above 100, seven interleaved samples: the wait fell from 2.49 to 0.70 ms, and a commit from 6.5 to 4.9 ms. The rate there is limited by the
processors, and its change was within the noise. On twelve VMs the wait fell only from 1.68 to 1.55 ms, and the rates were equal (38,100 and 37,500, eight samples each). The next largest wait, for a shard's monitor when a
snapshot closes, is under 1% of that thread's time.

## Pacing

The two timers of 0.1.0 were fitted to one network, and added up to 1.75 ms on loopback. Now the batch interval is a third of the measured commit latency, at least
50 us for each member, and shrinks with the batch below eight records. Calls are spaced so that all busy origins together send eight for each batch.
Six interleaved samples each, 1,000 txn/s:

| Batch, call interval in ms | Rate |
|---|---|
| The rule: about 1.6, 2.4 | 41.9 and 43.5 |
| The rule's batches, 3.3 | 44.1 |
| 1.0, 1.5 | 42.9 |
| 1.0, 3.0 | 43.6 |
| 2.2, 2.2 | 43.2 |

The optimum is flat, as it was before: each packet saved is paid for in waiting.

## Strict reads

The read index was the end of everything proposed, because Ratis could show a batch on a follower before it told the leader. The own core cannot, so it
is now the committed position. The leader's confirmation still made it two round trips, and under load it rode on the next batch, fsync included.

| Design | Read index under the sale |
|---|---|
| Proposed position, confirmed by the next batch | 14 to 17 ms, beside commits of 15 to 17 |
| Committed position, confirmed by the next batch or a heartbeat; now the fallback | 7.3 to 10.4 ms, beside commits of 9 to 10 |
| **The sequencer answers at once, and the origin asks two other voters for their terms meanwhile** | 3.8 to 4.4 ms |
| A majority of followers reports its last position, without the leader | Not built: the reader would wait for those batches to commit and to reach it |
| A leader lease | Not built: it needs clocks |

Asking all four followers would hide a slow one, but would add 80% to their packets. The origin asks just enough, and falls back when they take twice as
long as the sequencer: 2 of 130 rounds a second.

## Not built, and what failed

- **Origins that count the majority** gain 4 to 11% in the model, for more packets and a second commit rule. I first preferred keeping clients off the leader, which gains 25% in
  the same model. They were [built later](origin-quorum.md).
- **More generators.** Their threads waited 0.4 to 1.1 ms at each wake-up, so I suspected them. Eight instead of four gave 42,200 against 44,100, with
  one of the eight on a host that stole 31%. Virtual threads in the generator cut the wait to 0.08 ms and gave 46,200, in one sample; not kept, so that
  figures stay comparable. Final runs use six generators.
- Netty's leak detector recorded stack traces in 2.5% of the socket threads' samples, and is now off. Its effect on the rate is below what these machines resolve.

## The final runs

The same twelve machines, after these changes, with 792 writers from six generators and single runs: 46,800 txn/s for 0.1.0, 51,500 for this path, and 56,900 with no
clients on the sequencer. They then held 40,000 open-loop for 20 s, with a purchase p99 of 28 to 40 ms. Fifty minutes later they barely held 40,000, with another
leader and a second benchmark on neighbouring VMs. [The published figures](figures-0.2.0.md) are from that second set, whose hosts were slower. I did not
separate the hosts' part from that of the code that landed in between, which includes a large change to SQL.

So the gain at the peak is 10 to 40%, not the 50% that I aimed for, and 20 to 30% in p99. The model is no longer a useful roofline: beating it needs fewer hops
(variant B), or a leader chosen among all nodes. Placement considers only the five voters, which are simply the first five to start, and the set with a
7%-stolen leader carried 29,000 txn/s for the half minute before the rule moved it.

## Byte credits

An origin counted a large commit as delivered once any later call was answered, so commits that flow control held back accumulated on the sequencer without a
limit. The sequencer now grants credit only for bytes that have left its queue, separately for small and large commits, and only one commit at a time above
32 MiB in all. Counting until the outcome would be simpler, but deadlocks: large commits that wait for a lock would keep its holder's commit from being sent.

Commits that wait for a lock are outside the credits for that reason, and at first had no limit other than their origins' memory budgets.

| Option | Verdict |
|---|---|
| Withhold credit for them | The deadlock above |
| The same, but exempt the commits of lock holders | The origin does not know which of its transactions were granted a lock while they waited |
| Refuse the commit above a limit | A client's error for the sequencer's shortage, and the transaction loses its position in the queue |
| **Above 32 MiB, keep the transaction in the lock's queue and discard its commit; ask for it again once the lock is granted** | Chosen |

The second transmission passes the admission queue like any other, and that queue never waits for a lock. It costs the lock one more round trip, and only above the
limit, which is separate for small and large commits. With 60 commits of 1 MiB behind one lock, the sequencer holds 32 MiB instead of 60. It still keeps 8 bytes
for each key that a transaction waits for. A fifth of the simulator's seeds set the limit to one byte.

## Runs with early replies and placement

Two sets of twelve machines, with [origins that count the majority](origin-quorum.md) and [voters chosen by speed](leader-placement.md). Rates in 1,000 txn/s, in
their order, with 768 writers; "off" has 770 and none on the sequencer.

| Commit | Current | Off | 0.1.0 | Meanwhile, on other VMs |
|---|---|---|---|---|
| `31ff536` | 41.4 | 44.1 | 35.7 | Joins |
| `31ff536` | 40.1 | 45.1 | 31.6 | Joins |
| `31ff536` | 36.2 | Lost | Lost | Joins |
| `93e39b1` | 36.8 | 44.1 | 34.5 | Joins |
| `93e39b1` | 45.3 | 46.9 | 44.3 | Checks |
| `93e39b1` | 46.2 | Not recorded | Not run | 0.1.0's joins |
| `93e39b1` | 38.9 | 47.6 | 39.0 | Checks |
| `93e39b1` | 47.6 | 53.3 | 44.3 | Checks |

**The gain over 0.1.0 at the peak is within the machines' variation**, although early replies gained 7 to 9% in interleaved samples. Earlier pairs showed 9 to 41%. 0.1.0 needs minutes to
reach its rate, and it had them here; I suspect that it was colder in those pairs. The lone client's gain, 9.2 to 6.2 ms, is clear.

Running two benchmarks side by side was a mistake: the first four rows coincide with a sale and twenty joins on the other VMs, and those slowed down too. A fixed schedule was
another. Checks outlasted their slots, so the script stopped 0.1.0 during one check, and later killed three sequencers during others: five checks failed for an unreachable node, and
those of the last runs were cut short. None that ran found a violation.

The pause after a kill of the sequencer was 0.24 to 0.32 s [before](independent-check.md), and the election now took 0.6 to 0.9 s under load and 0.4 to 0.6 s without. Those runs had other machines and
another way of timing. **Whether the code has regressed is not known.**

BBR, which these machines use, paces the commit connections at over 1 Gbit/s, so it adds no delay.

## Joiners on the commit path

| Way | Change | Evidence |
|---|---|---|
| The least batch interval was 50 us for each session, and a joiner opens one before it copies | Only origins with 16 replies in 125 ms count | `IdleOriginsTest`, in simulated time with hops of 0.15 ms: twenty joiners took 42% of the commits before, and under 5% now |
| One strict read for four commits switched early replies off, so new replicas' readers decided the writers' latency | Rule deleted | It did not work either: a replica reported its reads four times a second, each report was capped, and 1,024 commits undid it |
| Voters answered 9,000 `getTerm` calls a second on the thread that acknowledges appends | A traffic class of its own, served by the commit thread | Not measured alone |
| Five new replicas subscribe to the four followers | None | Tried: a first level of eight instead of twelve. It adds a level at 128 nodes, where one departure then moves 9.2 subscriptions instead of under 8, and saves a follower about one packet for each batch |

## Why the peak stays near 66,000

Twelve 8-core VMs, each with its node and 64 closed-loop writers; TLS; the sale over 54 MB; no history check. The aim was 100,000 txn/s, a mean of 7.7 ms, and **it is missed**.
A scratch build timed each stage, and switched settings in the running nodes every 2.5 s. With the product's settings:

| Stage | Mean, ms |
|---|---|
| Waiting for the origin's next call | 1.24 |
| Waiting for the next batch | 0.87 |
| A follower's write and fsync, with their handoffs | 0.84 |
| Three hops, and queueing on the sequencer's thread (the remainder; a ping to the leader takes 3.2) | 7.0 |
| Waking the statement's thread | 0.44 |
| The client, the statement, and the blocks' read indexes and locks (the remainder) | 1.1 |
| A transaction | 11.5 |

I expected to gain the first two rows by shorter intervals. Fourteen samples each, or thirteen:

| Call and batch interval, ms | Mean, 1,000 txn/s (range) | The two waits | Commit |
|---|---|---|---|
| The rule | 67.0 (60 to 78) | 2.11 | 9.94 |
| 1.4 and 0.7 | 66.1 (59 to 74) | 1.40 | 10.00 |
| The same, and a sixteenth of the conflict window's buckets, to fit the cache | 65.8 (55 to 75) | 1.43 | 10.07 |
| That with 0.7 and 0.7 | 66.8 (57 to 77) | 1.08 | 9.87 |

A first series of four or five samples had shown 8 to 11% for every shorter interval. It did not repeat, so nothing was changed. The time saved reappears in the remainder. The
sequencer's thread ran for 0.75 of a sampled second and waited for a core for 0.21, and it sealed only 540 batches a second when it could have sealed 1,400. Its profile is flat: 19% in
socket calls, 23% in the conflict window, 8% in TLS, 7% in decoding and 4% in LZ4. The leader's network tunnel takes over a core beside it.

Not tried: moving sockets, TLS and decoding of the origins' connections to other threads, now that the leader has cores to spare. They are about a third of that thread.
