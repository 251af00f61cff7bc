# A strict read during the sale

## Problem

On the reference set-up [a new replica never reached its capacity](time-account.md). A strict seat map took 16 to 18 ms there, at a round trip of 3 ms, so its 64 readers managed 3,400 a second
and never drained the backlog of their first seconds. The earlier tables had measured only the read index, beside writers whose commits the sequencer counted.

## Account

`ReadIndexTreeTest.printsLatenciesDuringSale` with `-DsaleNodeCounts=32`: production nodes in the simulator, 1.5 ms a hop, 2,000 writes a second on each of twelve nodes and 2,000 reads on every node, open loop.
There is no CPU cost. The parts are means from a temporary log in `ReadIndexRounds`, in ms. The first is the wait of a round's first read; the totals are of all reads.

| Design | A new replica's level | Wait for a round | Round | Wait for apply | Snapshot: p50, p99 | Calls a second to voters |
|---|---|---|---|---|---|---|
| Before | 1, for a quarter of them | 1.0 | 6.5 | 2.2 | 8.9, 12.8 | 21,500 |
| | 2 | 1.0 | 8.0 | 3.6 | 11.6, 17.1 | |
| A wider tree | 1 | 1.0 | 6.6 | 1.9 | 8.6, 12.3 | 30,300 |
| **And the followers' logs, polled directly** | 1 | 2.1 | 3.2 | 2.1 | 6.6, 9.3 | 36,900 |

Two things cost hops:

- **Each level of the tree counts twice.** The request goes up, so the index is taken later. Then the batch at that index comes down.
- **The sequencer's index is ahead of every follower.** With early replies it includes batches that are still on their way to the followers. A read waited two hops for their commit, although no client could have been told of them.

## Design

**Serving nodes have seven children instead of three**, and at most eight. The four followers then feed 28 replicas, and two levels hold 224. A follower uploads 32 MB a second of the sale's log instead of 14, on a link of 441.
Joiners keep the narrow tree, since their links carry the copy. The followers' bound grows with the number of children, so that the seven replicas of twelve nodes cannot all choose one of them.
That bound on every level moved 10.4 subscriptions for each removal among 128 nodes, so lower levels keep a fixed one: 6.1.

**A majority of followers supplies the index.** Every commit is on a majority's disks, so the highest synced position of any majority covers it. That is what has been acknowledged one hop after the read began, and no protocol
without a clock can learn of an earlier moment. A voter reports its position only under three rules:

| Rule | Without it |
|---|---|
| Its disk has reached the floor of its recovery gate | An open gate makes a restored voter's *term* trustworthy, but not yet its log. `models/follower_read_index.pml` has the counterexample |
| Its log has no uncommitted change of voters, and all reports name the same voters | A majority of old voters misses a commit of the new ones: `models/follower_read_voters.pml` |
| Its disk ends in the session's term | The index can be beyond the leader's log, and an idle cluster never reaches it |

Without early replies the leader's committed position is the earlier one. So every 32nd poll asks the leader and sees whether it is ahead of its commits; loopback clusters keep the old path.
If a follower is late by the time that the leader's last poll took, or cannot report, the same poll asks the leader. Consecutive failures back off up to 1,024 polls, for distant followers.

**Up to 32 replicas then poll directly.** The budget of eight concurrent rounds protected the sequencer's node. Four followers share these calls, which replace those of their children. With more replicas the budget is eight as before, so that the two loads never add up.
A replica also no longer relays when its next direct round would overtake the relayed one.

A second run of the final code, at other sizes. The last column has the polls and the children's calls.

| Nodes | Design | Replicas' snapshot p50 by level, in ms | Calls a second to voters |
|---|---|---|---|
| 12 | Before | 7.7 | 17,700 |
| | Now | 6.2 | 19,100 |
| 32 | Now | 6.8 | 36,900 |
| 200 | Before | 9.3, 13.0, 16.7, 20.4 | 22,100 |
| | Now | 8.5, 12.3 | 31,200 |

## On the reference set-up

One run of each version, on different machines and not alternated; other changes lie between them. Both changes are on, so only the simulator says what each gains. The second run missed the sale's rate, because the host withheld up to four cores of one existing node.

| 64 closed-loop readers on each replica, beside the sale | Before | Now |
|---|---|---|
| One new replica | 3,314 a second; p50 18.2, p99 42 ms | 6,406; 9.3, 23 ms |
| Twenty | 71,747; 15.8, 55 ms | 102,255; 11.5, 30 ms |
| The sale's p99 beside the twenty | 27.6 ms | 21.6 ms |
| Time to capacity | Not reached; p99 13 s | **Not reached**; p99 4.7 s |

With twenty busy replicas, the first read of a round waited 1.2 ms for it, the round took 3.5 and the apply 1.8, as simulated. What remains of the miss is outside the protocol:

- **Cold code.** In its first four seconds the median joiner answered 1,550, 1,970, 2,840 and 3,450 reads. Index and apply took 11 ms, which allows 5,800, so about 30 ms of each first read were spent elsewhere, in the node or its client.
  On one busy machine, a joiner's SQL threads took 1.1 to 1.5 CPU seconds in the first full second of these reads and its writes, and 0.45 after six to eight. I suspected the launcher's higher threshold for the optimizing compiler; three runs with it and three without did not differ.
  By the counts, 13 of 20 joiners had drained their backlog after 12 s, and two stayed below the offered rate for 10 s.
- **A slow follower delays its children.** The replicas below one follower waited 12 ms for apply instead of 3. The tail leaves a parent only when it lags by 200 ms.

## Not built

| Option | Why not |
|---|---|
| Execute during the round, and answer if no write up to the index touches the reads | The replica lacks those writes; that is what it waits for. Each response would need a summary of about 400 transactions' keys that can answer range queries. It saves the last 2 ms, and only in direct rounds |
| Send uncommitted batches down the tree | No reader, tail or shard may see past the committed watermark |
| Carry the rounds on the tail | It saves packets, and no hop: the response already arrives before the batch |
| A budget that only the busy replicas share | Up to 32 replicas now poll directly anyway |
| No early replies while reads are frequent | It costs every commit a hop, to save each read the one that the followers' logs save for nothing |

## Wrong guesses and findings

- I suspected the tail's coalescing and the moves of new replicas. By the code, both end within a tick or a second of serving, before the readers start.
- With two of four followers paused, reads stayed at 15 ms for good, also before this change. The rotation chose adjacent followers, and advanced by two when two polls failed together. Late voters now move to the end of one order: 6 ms.
- Stalls of 100 ms in that test were the simulator's slow fsyncs, which no spare follower hid.
- With a lower limit on a substitute parent's subscribers, the children of a paused node moved to the sequencer. `RelayTailSimulationTest` now allows 12 subscribers instead of 10: three followers must take 28 children, and one had 11.
