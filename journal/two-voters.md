# Two nodes are two voters

## Problem

The planner rounded the voters down to an odd count, so a cluster of two nodes had one voter. Each commit was on one disk when it was acknowledged.
A voter that was cut off kept committing while a copy of its directory took over its address, and a seat could be sold twice.
[That entry](bugs/replaced-machine-keeps-voting.md) proves that no rule prevents this, but it takes as given that the first of two nodes must commit without the second.

## Options

| Option | Verdict |
|---|---|
| One voter | Survives the loss of the replica, but not of the voter. Two histories are possible, and the loss of the voter's disk loses acknowledged commits. |
| One voter with a lease from its replica | Stops when the replica is down, as two voters do, and makes commits depend on a clock. |
| Two voters that shrink to one when the other is silent | Both sides of a partition would shrink. |
| Stay at one voter while a third node is joining | A copy can take hours, or never end. [The same wait](bugs/only-voter-waited-for-zone.md) was a bug before. |
| **Two voters** | Chosen. Each commit passes the other node, which admits one history. |

Two voters already existed, after a removal and for a moment during growth, so only the planner's target changed. The first four options were rejected by reasoning.

## Cost

Writes stop while either node is down, and the permanent loss of one needs `recover`, which then loses nothing. A replica that is to be stopped without `node remove`
needs `--never-vote`. A join still refuses no write: the second node is promoted only once it serves and has caught up as a learner, and it reports ready only after that.

That leaves one step. With real processes under load, a joiner that was killed or paused in `COPYING`, `CATCHING_UP`, `CHECKING_DIGESTS` or at the start of `SERVING` stopped no write. At the leader's change of voters,
before the joiner was ready, both faults stopped all writes until `recover`, which lost nothing; `node remove` timed out. The leader could withdraw a change that it has not committed, because the joiner cannot be elected without it.
That would only move the step by one round trip, so it is not built.

## Tests

33 simulated cases had used two nodes to get an only voter with a replica. Their second node now has `--never-vote`. Two others had relied on the timing of the
second promotion, and now force their race. `TwoVotersTest` covers a joiner's death and the removal of either node.
