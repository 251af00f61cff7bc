# One dead voter and one behind the retention stop writes

Found by an independent tester (a model). Two of three voters run and nothing is lost, but writes wait for the third voter, a new node, or `recover`.

**Cause.** The lagging voter can acknowledge only after [skipping the purged batches](../purged-majority.md). The leader offers that only if it can demote the voter afterwards.

**First attempt, reverted.** The leader also offered the skip if it had the data itself. The voter kept its vote, acknowledged new commits, and copied the shards meanwhile. The argument was that every
later commit is in the logs of the leader and of that voter.

**The loss.** Another independent tester (a model) showed that this holds only until the voter's first purge. With `--log-retention 1MiB`, a slow copy and the third voter paused, commits were acknowledged
through position 852. The copying voter's log started at 881 while it had 8 of 16 shards. The leader's disk was then lost, and `recover` printed "Certainly lost: positions 644 to 1453",
although two of three disks were intact. The purge occurred in 6 of 6 runs, and the loss in both runs that reached the end.

**Second attempt, reverted.** The same, once [a voter without a shard kept its whole log](repairing-voter-purges-its-log.md). The absent voter's shards and that log were to be the second copy, and
they survived the loss of the leader's disk. A third independent tester (a model) then let the absent voter return while the copying one was paused. No answering node continued its log, so it discarded its shards too.
Only the leader had data, and the loss of its disk lost every row, in 2 of 2 runs.

**Why safety needs the wait.** An acknowledgment promises a second copy. A voter without shards holds a commit only in its log, so that copy would be split between it and the absent voter, which does not know that its
old shards are needed. It cannot learn that reliably either: a voter that does not serve may be copying, restarting or dead, and waiting for it would stop ordinary rejoins.

**Fix.** The voter [installs a complete copy first](../storage-generations.md), which needs no commit, and acknowledges only afterward.

**Tests.** `PurgedMajorityTest` has both lost sequences, and `commitsWithALaggingVoterWhileAnotherIsDown`.
