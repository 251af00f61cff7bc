# The survivor of `recover` still expected the discarded positions

Found by an independent tester (a model).

A survivor that had lagged committed again, but `/readyz` stayed 503 with a growing lag.

**Cause.** The highest position that a peer had reported as committed could only grow, as could the samples of `LagTracker`.

**Fix.** Each report names its history, and counts only until the node's log reaches a later one. The tracker drops samples above the committed position.

**The same mistake elsewhere.** The test showed that a survivor which was catching up kept waiting for a barrier of the discarded history. It then took its own log for diverged, and exited as
the last voter. A wait for a barrier now starts again when a recovery reaches the log.

**Cost.** None.

**Tests.** `HistorySimulationTest.survivorForgetsTheDiscardedPositionsThatItKnewOf`, `LagTrackerTest.forgetsPositionsThatARecoveryHasDiscarded`.
