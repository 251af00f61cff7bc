# One dead voter and one behind the retention stopped writes

Found by an independent tester (a model). Two of three voters ran and nothing was lost, but writes waited for the third voter, a new node, or `recover`.

**Cause.** The lagging voter can acknowledge only after [skipping the purged batches](purged-majority.md). The leader offered that only if it could demote the voter afterwards.

**Failed attempt.** The voter skipped, kept its vote, and copied the shards. Another independent tester (a model) showed that it purged its log during a slow copy. Commits through position 852 were
acknowledged, its log started at 881 with 8 of 16 shards, and the loss of the leader's disk lost them. The change was reverted.

**Fix.** The same, now that [a voter without a shard keeps its whole log](bug-repairing-voter-purges-its-log.md). Every commit then has a second copy:

- The skip point is the leader's commit point. The lagging voter acknowledged nothing near it, so the absent voter has everything through it on disk. What only the leader has is uncommitted, and follows that point.
- Every later commit is in the copying voter's log, which starts at that point until all its shards are installed.

So the absent voter's data and that log are a complete copy. The leader offers this skip only while it serves. It asks its own lifecycle, because a leader that cannot commit
cannot withdraw from the view either.

**Cost.** Writes resume after the leader's stall timeout of 15 s. The voter's log grows during the copy, and commits wait for its disk. If the leader is lost meanwhile, no node serves until the absent voter returns.

**Tests.** In `PurgedMajorityTest`: `commitsWithALaggingVoterWhileAnotherIsDown`, and `losesNoCommitIfTheLeaderDiesDuringTheLaggingVotersCopy`, with and without `recover`. The test that required the wait
now does so for a leader that lacks a shard. With three processes, the leader's disk was deleted when 8 or 9 of 16 shards were copied and its log had long passed the skip point. All 200 acknowledged
rows remained, once without `recover` and once, after a restart of the absent voter, with it.
