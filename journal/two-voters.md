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
before the joiner was ready, both faults stopped all writes until `recover`, which lost nothing; `node remove` timed out.
## Why the leader does not withdraw a promotion

The leader of `{L}` has appended the change to `{L, J}`, and J stops answering. By Raft alone, L could append `{L}` again and commit, because every majority of
either configuration contains L. This entry first called that safe and merely of little use. It is not safe, because L's disk can be copied or restored.

1. An image of L from after the change is one of two voters. It needs no `confirm-move`, unlike an only voter's, because J's answer proves that it has every commit.
2. L cannot tell a dead J from one that is beyond a partition, beside such an image. Its inputs are the same.
3. So if L ever commits alone again, there are two histories. If L is restored to that image instead, it loses what it committed alone, and nothing notices.

L cannot learn whether an image exists, so from the moment that the change is on its disk only an operator can say that J is gone, by `recover`.

| Option, by reasoning | Why not |
|---|---|
| Truncate the change | The image has it still. An origin can also have acknowledged later batches from the two nodes' answers, before L knows. |
| Let J agree to the withdrawal beforehand, and commit with no image until L confirms | L's confirmation is then the step that cannot be withdrawn, and J can die just before it. |
| Ask J once more just before the change | J can die just after any last answer. It would shorten the exposure by at most the planning interval of 100 ms. |
| Report ready before the promotion | The same writes stop, and a ready second node no longer implies two disks. |

A J that dies after it is ready stops the writes in any case, so every option only moves the start of that exposure by a fraction of a second.
`HistorySimulationTest.copyThatHasAnUncommittedPromotionCommitsWithTheJoinerWhileTheOriginalWaits` runs steps 1 and 2. No withdrawal was built.

## Tests

33 simulated cases had used two nodes to get an only voter with a replica. Their second node now has `--never-vote`. Two others had relied on the timing of the
second promotion, and now force their race. `TwoVotersTest` covers a joiner's death and the removal of either node.
