# One dead voter and one behind the retention stop writes (open)

Found by an independent tester (a model). Two of three voters run and nothing is lost, but writes wait for the third voter, a new node, or `recover`.

**Cause.** The lagging voter can acknowledge only after [skipping the purged batches](purged-majority.md). The leader offers that only if it can demote the voter afterwards.

**Attempt, reverted.** The leader also offered the skip if it had the data itself. The voter kept its vote, acknowledged new commits, and copied the shards meanwhile. The argument was that every
later commit is in the logs of the leader and of that voter.

**The loss.** Another independent tester (a model) showed that this holds only until the voter's first purge. With `--log-retention 1MiB`, a slow copy and the third voter paused, commits were acknowledged
through position 852. The copying voter's log started at 881 while it had 8 of 16 shards. The leader's disk was then lost, and `recover` printed "Certainly lost: positions 644 to 1453",
although two of three disks were intact. The purge occurred in 6 of 6 runs, and the loss in both runs that reached the end.

**Why safety needs the wait.** An acknowledgment promises a second copy. A voter without shards holds a commit only in its log, and the skip has just cut that log off from every other follower's data.
Keeping the log from the skip point would not be enough: the batches between the absent voter's end and that point can be on the leader alone, and the later commits cannot be applied without them.

**Tests.** `PurgedMajorityTest.keepsTheLaggingVotersLogWhileAnotherIsDown` requires the wait again. `commitsWithALaggingVoterWhileAnotherIsDown` marks the missing availability as a known issue.
