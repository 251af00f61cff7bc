# Replicas kept a slow source of their tail

`bin/simulate 46761 1` at `9a585079` failed `progress`, as one of 20,000 seeds.

**Trace.** Node 1 has a slow disk, and the others restart. Two replicas start successor generations at position 16, because node 1 still advertises a snapshot there, and only its pin has kept that log.
The successors stall, so the replicas fall back to their old logs, which by then only node 1 continues too. It reads a segment in 1 to 5 s. After a minute they have reached 560 of 2,215.

**Cause.** The tail was lost only if *no* node continued it, so a slow holder was worse than a dead one. Nothing measured whether a backlog shrinks: a node that reads slowly
still reports a current end, and the silence that makes a subscriber move backs off to 3.2 s.

**Fix.** A backlog that has not shrunk in 3 s counts as slowness, and starts a search, which now also asks the nodes outside the subscriber's part of the tree. If it finds only slow nodes, beside others that
have purged the log, a timer runs until the backlog halves. After 10 s plus 1 s for each GiB of data, about the cost of a copy, the node builds a successor, or starts its successor again at the leader's commit.
A voter never does, and neither does a node whose log an archive needs.

**Rejected.** Not starting at a snapshot whose log only its source has: that removes this seed, but not the returning replica whose log only a slow node kept.
Repeating the rejoin planner's comparison: its only witness is the slow node, which answers after the timeout.

**Why three earlier directed tests passed.** Probably for the reason that two of mine did: reads of 250 and 500 ms still outran the log, and the planner chooses a copy by itself unless its query is slow too.

**Cost.** A replica whose own link is too slow copies needlessly, if some node has purged its position. The copy does not catch up either.

**Tests.** `SlowTailSourceTest`, whose three cases of a copy fail without the fix. The fix applied to `9a585079` passes the seed: the successors start again after 10 s, and both replicas serve at 23 s.
