# Relay tree for the tail

## Problem

Every node needs every batch. At 40,000 transactions a second the compressed log is around 10 MB/s, so 31
direct subscribers would cost the sequencer 300 MB/s on top of consensus, and each join would slow commits.

## Options

`TailBenchmark`: 32 processes on one 32-core VM, logs on tmpfs, 800 batches of 12 KB a second handed to five
voters, 20 s of warm-up and 5 s measured. Latency runs from that handoff to the append on the other 27 nodes.
The three topologies alternated. Builds shared the VM: the load average was 84 to 103 in the first round and
46 to 85 in the others, so the first round mostly measures CPU starvation.

| Topology | Sequencer upload, MB/s | Sequencer cores | Busiest other node, MB/s | p50 ms | p99 ms |
|---|---|---|---|---|---|
| All from the sequencer | 276, 262, 262 | 0.58, 0.82, 0.91 | 0 | 20.8, 2.4, 1.1 | 1,123, 25, 20 |
| All from the four followers | 0 | 0.15, 0.16, 0.18 | 78, 78, 87 | 6.4, 0.63, 0.78 | 45, 3.7, 6.9 |
| Tree, at most four children | 0 | 0.10, 0.18, 0.17 | 48, 39, 39 | 62, 0.90, 0.99 | 267, 7.5, 8.6 |

The tree halves the busiest follower's upload at 32 nodes, and keeps it there at any size; direct subscription
to followers would need 300 MB/s each at 128 nodes. It costs 0.2 to 0.3 ms at the median on loopback, plus one
network delay per level on real machines, and it suffers more under CPU starvation because each hop waits for a
core. Up to 17 nodes the two are the same one hop. The tree was chosen because followers are in the commit
quorum, so their links and cores matter.

## Shape

A heap layout by index was the obvious choice, but removing one early node shifts every later one. Instead each
node takes the next parent with spare capacity on a hash ring of the level above. Levels grow by three while a
parent takes four children; the slack keeps displacements from cascading. Removing one of 128 nodes moves 5.6
subscriptions on average, its own children included.

Serving nodes later got levels that grow by seven, because [each level delays a strict read](strict-read-latency.md).

Joiners form their own tree with two subscriptions to existing nodes, so 20 joiners cost those nodes two tails.
Nodes subscribe only to nodes earlier in one total order, unless another node has batches that they lack. Stale
views can still form a cycle briefly; it is then lag like any other.

## Zones

Half of the subscriptions crossed between two zones. The same shape is now built for each zone, below its own followers. A zone without one has a *head*, its oldest node,
which alone subscribes elsewhere. The heads form a tree of their own, because a hundred zone names would otherwise put a hundred children on four followers. A zone whose only voter
is the sequencer has a head too: one crossing was preferred to a fifth stream on the sequencer's link. A head adds one hop for its zone.

## Push or poll

Plain long polling delays a batch by up to a round trip and sends a request per batch. Plain push needs its own
flow control. The subscriber instead keeps 16 polls at the upstream node and renews eight at a time, in one flush.
A batch leaves on the thread that appended it, and a slow subscriber has at most 2 MiB in flight.

Batches over 128 KiB are fragmented. Otherwise a 64 MiB batch on a slow link would look like a dead upstream node,
the subscriber would move, and the transfer would start again forever.

## Detecting a bad upstream node

Heartbeats find a dead node, but not one that answers and lags, which cannot know that it does. So every node
probes the voters in turn, and moves if its upstream node lacks a position that a voter had 200 to 300 ms ago. A
reply that was queued on a slow link carries an old position, so the same rule covers slow links. The subscriber
cannot tell whether the slow link is its own; moves therefore back off.

Worst latency of any batch on any node when a follower that feeds a subtree fails under that load:

| Fault | Worst latency | Moves |
|---|---|---|
| SIGSTOP | 267 ms, 286 ms | 1, 1 |
| SIGKILL | 96 ms | 1 |
| SIGKILL, in the starved first round | 691 ms | 18 |

In the simulator (`RelayTailSimulationTest`), the worst lag of any healthy node was 301 to 339 ms when a relay among 32
nodes was paused, and 429 ms with five relays paused among 1,000. With the first joiner's link limited to 1 MB/s and the log
at 0.4 or 2 MB/s, it was 301 to 388 ms, and the slow joiner itself received 20 to 30 MB in 31 s of the faster log.

### Tried and dropped: keeping stalled joiners off the serving nodes

Joiners are busy and stall often, so their children might all move to serving nodes during a join. A variant let a joiner
move only to another joiner until a stall had lasted 1.5 s. With a third of 20 joiners stalling for 200 to 800 ms every
second, over three seeds:

| Rule | Tails that existing nodes sent to joiners | Worst lag when a serving parent of joiners is paused |
|---|---|---|
| Move at once to the best candidate | 2.7, 3.0, 2.7 | 302 ms |
| Prefer joiners for 1.5 s | 2.0, 2.0, 2.0 | 1,701 ms |

The guess was wrong: some other joiner is nearly always current, and comes first among the candidates anyway. Saving less than
one tail did not justify the slower failover.

### A parent that keeps up, but is late

A follower whose host withheld some of its cores stayed well within 200 ms, and [added 9 ms to each strict read](strict-read-latency.md) of its children. With 64 readers, 19 ms for a read is the limit of 3,333 reads a second.
`DelayMonitor` (`6437dd83`, **reverted**) times how long the tail takes to reach each position that a probe reports. A subscriber that is slow itself gets the probe late too, so only its upstream node's delay counts.
A serving replica moves once the smoothed delay exceeds two round trips and 5 ms. It moves only to a current, preferred node, and never to the sequencer, which is never late and would attract all of them.

| Allowed delay | Simulated links of 0.2 to 20 ms, without a late node |
|---|---|
| Twice the round trip of the same probe | Replicas moved every second or two: a lucky probe overtakes an ordered stream |
| **Twice the median of the last five** | Some still move in 10 s. With links of 5 to 20 ms, none does |

With a follower that commits 40 ms late, all its children have left within 2 s. On the reference set-up, ten joiners had the rule and ten did not:

| Run | Wait for apply with it: mean, worst joiner | Without it | Seat maps in the first 4 s: with, without |
|---|---|---|---|
| 1 | 3.9, 5.1 ms | 4.8, 13.4 ms | 6,900, 6,400 |
| 2 | 4.1, 6.1 ms | 4.9, 8.0 ms | 7,000, 6,000 |

**That is weak evidence:** only two and three moves happened, both runs had the same halves, and the 13.4 ms are those of a starved joiner. Within run 2, the late follower's children waited 5.3 to 6.5 ms if they moved, and 6.9 to 8.0 ms if they did not.
A replica returns to its parent when the penalty ends, after 4 s at first, and is late again for half a second if the parent still is.

An independent tester then found a cost. The rule shares its penalties with the search after a failure. After minutes with several late followers, the death of a parent put up to 9 of 29 replicas on the sequencer,
for up to two minutes; without the rule it put none there. So it is removed: its gain is not shown to be 5%. Another attempt needs penalties of its own, and a run with a follower that is slowed on purpose.
A [second attempt](read-convoys.md) with such penalties gained nothing either.

## When the tail is lost

Declaring it lost costs a full copy. "Some serving node could still continue" was not enough as a rule: two nodes
that both fell behind retention would each accept the other forever. A candidate now counts only if it is current
or has batches that the searcher lacks. And a node with a longer, diverged log is never refused by its upstream
node, which cannot check a cursor beyond its own end; so the subscriber checks the upstream node's end against its
own log.
