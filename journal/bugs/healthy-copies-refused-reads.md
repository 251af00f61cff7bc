# Healthy copies of a directory refused reads when the original became uncompared

**Found by** an independent tester (a model), who reviewed the [former node IDs](uncompared-directory-serves-under-new-id.md).

**How it showed.** Two replicas had started from copies of a node's directory. That node later failed during a `verify` that found a difference,
and both replicas answered 57P03 until each had run its own verification.

**Cause.** Only the coordinator cleared its former IDs, although the verification had compared all three.

**Fix.** The coordinator tells every compared node to clear them before it commits the list of uncompared nodes. The differing keys are already
disputed by then. The message needs cluster version 2.

**Test.** `VerifySimulationTest.comparedCopyOfADirectoryInheritsNoLaterDoubtAboutTheOriginal`.
