# A healthy replica was promoted only 25 s after a log skip

Found by reading, during the [fix for a faulty replacement](skip-beside-faulty-replica.md). One voter was paused, and another [skipped its log](../purged-majority.md) because a replica could replace it.
That replica was promoted about 25 s later. Meanwhile the voter without shards acknowledged commits.

**Cause.** The leader started the promotion during its stall. A learner refuses appends until its recovery gate opens, which needs a committed fence, and the stalled leader could commit none.
After 3 s, `VoterManager` took that for the learner's fault and excluded it for 30 s.

**Fix.** While `Leader.isStalled`, which precedes every skip, `VoterManager` ends the exclusions of learners that timed out, and restarts the learner timeout. Demoted nodes stay excluded.
The gate and the rule that a learner must catch up are unchanged.

**Rejected.** Suspending the timeout whenever a commit is slow: on a slow cluster, a dead candidate could then block a healthy one indefinitely.

**Cost.** After a stall, each faulty candidate that precedes a healthy one is tried again, for 3 s.

**It returned** with [storage generations](../storage-generations.md). An installation can end a stall before 15 s: after 9 s in the test, whose limit had been raised from 3 s to a minute, and the promotion followed 24 s later.
A commit that is pending for 1 s now suspends the timeout for silence. That is the rejected option, but the timeout for catching up continues, so a dead candidate still yields after 5 s.

The test then passed only if a planning tick fell in the 50 ms before the installing voter served again; otherwise no replacement is due until the paused voter has been silent for 15 s.
It now allows 1 s from that time, and still fails without the suspension.

**Tests.** `PendingDiscardTest.replicaReplacesTheAbsentVoterAfterTheInstallation`, `LaggingLearnerTest.faultyReplicaDoesNotBlockAHealthyOneWhileCommitsAreSlow`.
