# Faulty replicas kept a healthy one from becoming a voter

Found by an independent tester (a model). Eleven replicas had full disks, and a healthy one had the highest node ID. A dead voter was not replaced in 130 s.

**Cause.** The leader tries each candidate for 3 s, lowest ID first, and then excludes it for 30 s. The first exclusion ended before the eleventh attempt.

**Fix.** [Candidates that have timed out come last](lagging-learner-blocks-replacement.md). On real processes, the promotion came 53 s after the kill.

**Cost.** None. Each faulty candidate still delays the replacement by 3 s.

**Test.** `LaggingLearnerTest.healthyReplicaIsTriedAfterTheExclusionsOfFaultyOnesHaveExpired`.
