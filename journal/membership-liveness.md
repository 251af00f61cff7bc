# Liveness, readiness and scale-down

## Problem

In 0.1.0 the view knew only who had registered. A replica that vanished stayed a parent in the relay tree and a source, and a
dead joiner froze the copy rate's baseline. `/readyz` meant "has once caught up": it stayed 200 with all peers paused, and was 200
before a restarted voter's recovery gate opened, so a rolling restart as documented stopped commits for 3 to 4 s, 4 times out of 4.
The runbook said to stop replicas and then remove them, although they could have become voters.

The options below were compared by reasoning; only the chosen ones were built.

## Where liveness lives

| Option | Verdict |
|---|---|
| Each node's own failure detector | Nodes would disagree, but the relay tree and the choice of sources work only because all nodes compute them from one view. |
| Gossip (SWIM) | The same disagreement, for a scale that a cluster of 200 does not have. |
| The sequencer's commit sessions | No new traffic, but an absent session calls nobody, and a wiped node must be called to learn of its old cluster (see node-identity.md). |
| **The sequencer pings, and logs each change** | Chosen. Two calls a second for each member, and one record for each change. |

A member is down after ten ticks of 500 ms. Counting ticks and not time keeps a paused sequencer from declaring everyone down when
it resumes. Each report carries its term, because a sequencer that was cut off sees all members as down, and its retries would
otherwise reach its successor. A wrong verdict costs no safety: the member keeps its own place in the tree and its sessions.

A joiner that is down no longer counts for the copy rate, but its snapshots are still kept, since it can resume.

## Readiness

A probe transaction for each `/readyz` would be exact, but load balancers poll every node twice a second, and it would pass on a
gated voter, which commits through the others. The check is instead: the gate is open, a node that says it is the sequencer has
answered within 3 s, and the lag is under 5 s. A failover takes about 1 s, so replicas stay ready through one.

## Scale-down

Demoting a voter on SIGTERM would have made the old runbook safe. It was rejected: stopping a whole cluster would shrink it to one
voter, and stopping two of three nodes would silently put commits on one disk. Removal is explicit instead. The sequencer marks the
member as leaving and demotes it; only then does the node drain, so a removal that cannot proceed costs no capacity. The node removes
itself after its drain, so the removal also finishes if the command is interrupted. The first version took a leaving member off the list of
sources. The simulator had just found (seed 305) that an interrupted removal could hide the last complete copy that way, so a leaving
member stays a source, and the last one is never removed. Rejecting that removal was wrong too (seed 1080): after a full restart,
a leaving node was briefly the only one serving, and exited on the rejection. A removal that has begun now waits.

The rolling restart test kills the next voter the moment the last one is ready. It failed once with the first version of this check:
the Ratis adapter published its wait reason every 200 ms and started with none, so a node that served within that time looked ready.

## Choosing voters

Four replicas in new zones took two votes from three original nodes in one zone, so that stopping the replicas stopped the cluster.

| Option | Verdict |
|---|---|
| Never move a vote from a healthy node | A cluster that is started zone by zone keeps four voters in its first zone for good. |
| Move votes only while a zone holds a majority | That is exactly the failing case. |
| **Move a vote only to a node that has served for a day** | Chosen. Sale replicas are gone by then, or have `--never-vote`. The day restarted with each sequencer, which [proved wrong](zone-balance.md). |

To make that rare, growth waits while a member from a zone with fewer voters is still joining; a replacement never waits.

"Much smaller" is relative to the smallest voter. The median of all members would let twenty small replicas outvote three large
nodes. Half was the first threshold, but 8 GiB beside 16 GiB is an ordinary mix, and refusing it would leave a cluster on one voter.
It is a third, and `node list` says why a node does not vote, and when there is only one voter.
