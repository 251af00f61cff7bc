# The clock decided between two recoveries

Found by an independent tester (a model).

Two survivors each ran `recover` without knowledge of the other. If the later one's clock was behind, it followed the earlier history after a restart, and erased its own commits.
By reading, two such recoveries could also get the same number, if their node IDs were equal modulo 1,000.

**Cause.** A history's number came from the clock and the node ID, and the higher number won.

**Fix.** Nothing in the two directories orders such recoveries, so neither wins. Each is an entry with a random nonce in the [term history](replica-discards-last-copy.md), and a
recovery lists those that it knows of. A node ignores every view that lacks one of its own recoveries, and never discards its log for it. If it starts while only the other history runs,
it exits, and `DATA/other-recovery` repeats that at later starts, so that a restart of the running side cannot swap the two.

**Limits.** The dropped survivor still serves if it starts while no node of the other history is reachable; `recover` says to empty it. Then nothing is erased, and the operator chooses.
Recoveries of earlier releases have no entry.

**Cost.** The dropped survivor no longer rejoins by itself, even with correct clocks. After any recovery, a start that finds no running member waits for every member's answer or its timeout of 3 s.

**Tests.** `HistorySimulationTest.nodeOfAnotherRecoveryStopsAndReplacesNothing`, `TermHistoryTest.recoveriesWithTheSameNumberConflict`.
