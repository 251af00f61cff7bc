# A voter that repaired shards purged commits that it had acknowledged

Suspected by an independent tester (a model), after [a similar loss](purged-voter-stops-writes.md), and confirmed in the simulator. With one of three voters paused, a second copied its shards
[as a voter](repair-needs-demotion.md). The paused voter had committed position 426, and the repairing voter's log started at 894 while it still lacked shards. The commits between them were complete only on the leader.

**Cause.** Only open shards and started copies pinned the log, each from its own cursor or snapshot. A copy that started late thus released commits that were in no local shard, and that the absent voter needed.

**Fix.** `NodeLifecycle` holds an irrevocable pin on the whole log while the view lists the node as a voter and it lacks a shard. That includes one of two voters that copies all its data.
The pin ends with the last installation or with a demotion. After a restart, the copier's startup pin covers the time until the missing shards are known.

**Cost.** Such a voter's log grows for the duration of the copy. If it fills the disk, the voter's appends pause, and the copy cannot free that space by taking a newer snapshot.
Writes that need this voter then wait for disk space or for the absent voter.

**Limit.** The pin ends before the installed shards' digests are compared, because that comparison needs new commits, which a full disk would block.

**Test.** `RepairingVoterLogTest`, which also kills the leader during the copy, and requires that the other two voters serve every commit.
