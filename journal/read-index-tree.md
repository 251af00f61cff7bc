# Read indexes through the relay tree

## Problem

Each round of a [strict read](strict-reads.md) called the sequencer and two voters, and each node ran two rounds at once. At a round trip of 2.5 ms, each
busy replica thus added 2,400 calls a second, a third of them on the sequencer's node, whose network
[carries about 35,000 packets a second](write-throughput.md#roofline) on the reference machines.

## Design

A replica asks the node from which it takes the tail. That node answers from its own next round, never from a running one, whose voters may have
answered before the child's read began. The result has the leader's term, and the child accepts only that of its own session, as in a direct round.

| Question | Chosen | Rejected |
|---|---|---|
| Which parent | The tail's actual upstream node. It follows the zones, and the tail already leaves a dead or lagging one | A second tree computed from the view, with its own failure detection |
| When to relay | Once the replica has used its share of a budget: eight concurrent direct rounds for all replicas together | Always; see below. Relaying only from the second level leaves 17 nodes on the voters |
| How often | Two relayed rounds in each measured round trip | A limit of two running rounds. A parent answers both at once, so they would start together and act as one |
| A late parent | The call times out after ten round trips, within 20 to 250 ms. Rounds are direct until a probe returns in time | A timeout learned from the parent's latency, which never finds a parent that is always slow |
| A parent whose own poll fails | It refuses, and the child polls | Passing on the sequencer's confirmation, which takes longer than the child's own poll |
| A cycle of stale views | The timeout ends it | A hop count |

The budget is in time, not in calls a second, so that it needs no constant for the network. Its direct rounds also keep measuring the round trip.
A round that finishes also finishes the node's earlier ones, so one slow round holds nothing back.

## Result

`ReadIndexTreeTest.printsCallsAndLatencies` with `-DreadIndexNodeCounts=12,32,200`: production nodes in the simulator, a round trip of 2.5 ms, four writers, and Poisson reads on every
node for 0.5 s. These are simulated times without CPU cost. A third to a half of the polls reach the sequencer; the children's calls reach only followers.

| Nodes | Reads a second on each | Design | Polls of voters a second | Calls of the voters' children a second | Read index: p50, p99 in ms |
|---|---|---|---|---|---|
| 12 | 125 | Direct, as before | 3,500 | 0 | 2.7, 3.5 |
| | | Always relayed | 2,800 | 900 | 4.9, 7.2 |
| | | **Budget** | 4,100 | 0 | 2.7, 4.0 |
| | 4,000 | Direct | 23,100 | 0 | 3.4, 4.9 |
| | | Always relayed | 7,600 | 5,200 | 5.9, 8.3 |
| | | **Budget** | 16,800 | 4,800 | 3.6, 5.3 |
| 32 | 125 | Direct | 11,400 | 0 | 2.7, 4.0 |
| | | Always relayed | 5,100 | 3,000 | 6.8, 10.5 |
| | | **Budget** | 11,000 | 300 | 2.7, 7.4 |
| | 4,000 | Direct | 67,600 | 0 | 3.4, 5.0 |
| | | Always relayed | 7,600 | 9,000 | 7.8, 11.7 |
| | | **Budget** | 16,900 | 8,900 | 5.9, 10.6 |
| 200 | 125 | Direct | 74,100 | 0 | 2.7, 4.1 |
| | | Always relayed | 5,100 | 8,200 | 12.1, 16.8 |
| | | **Budget** | 14,300 | 8,000 | 10.9, 16.3 |
| | 4,000 | Direct | 441,500 | 0 | 3.4, 5.0 |
| | | Always relayed | 7,700 | 9,100 | 12.8, 17.9 |
| | | **Budget** | 17,000 | 9,100 | 12.0, 17.7 |

Always relaying halves the polls again, but nearly doubles the latency of the sale's own reads on twelve nodes, which run about 130 rounds a second each.
The two rows of 12 nodes at 125 reads differ only by their random arrivals and the order of the runs.

**The price is latency**: 2.5 ms more at 32 busy nodes, and 8.6 ms at 200. A replica whose clients are few and closed-loop serves fewer reads in proportion, so twenty replicas
reach 18 times the reads of one only if their CPUs are the limit. That, and the sale's p99 beside them, were not measured on separate machines.

## Checks

- `models/read_index_tree.pml` has a counterexample without each of four rules: a new round for each request, finishing only earlier rounds, a response tied to its call, and the timeout.
  My first bounds, three reads and two rounds on every node, did not finish in 40 s.
- `ReadIndexTreeTest` compares each index with the last acknowledged position, and detects `READ_INDEX_OF_RUNNING_ROUND`. It checks the index, not the snapshot, which is usually newer.
- With a killed, paused, hung or cut-off parent, no read index there takes over 40 ms.
- Ten real nodes with a budget of 0.1 answered 48,806 strict reads of a counter, beside a paused and then a killed follower. None was stale, and the slowest took 249 ms.
  With the default budget, nine replicas on loopback with six closed-loop readers each relayed under 1% of their rounds.
- Half of the simulator's seeds have almost no budget, because their few reads would otherwise never be relayed.
