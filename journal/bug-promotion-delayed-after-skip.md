# A healthy replica was promoted only 25 s after a log skip

Found by reading, during the [fix for a faulty replacement](bug-skip-beside-faulty-replica.md). One voter was paused, and another [skipped its log](purged-majority.md) because a replica could replace it.
That replica was promoted about 25 s later. Meanwhile the voter without shards acknowledged commits.

**Cause.** The leader started the promotion during its stall. A learner refuses appends until its recovery gate opens, which needs a committed fence, and the stalled leader could commit none.
After 3 s, `VoterManager` took that for the learner's fault and excluded it for 30 s.

**Fix.** While `Leader.isStalled`, which precedes every skip, `VoterManager` ends the exclusions of learners that timed out, and restarts the learner timeout. Demoted nodes stay excluded.
The gate and the rule that a learner must catch up are unchanged.

**Rejected.** Suspending the timeout whenever a commit is slow: on a slow cluster, a dead candidate could then block a healthy one indefinitely.

**Cost.** After a stall, each faulty candidate that precedes a healthy one is tried again, for 3 s.

**Limit.** A stall below 15 s can still exclude a healthy learner for 30 s. No voter skips its log in such a stall.

**Test.** `PendingDiscardTest.replacementIsNotExcludedFromPromotionAfterTheSkip`.
