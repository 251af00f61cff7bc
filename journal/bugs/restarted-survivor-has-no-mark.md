# A survivor that had restarted before `recover` still waited after a kill

**Found by.** An independent tester (a model), in 2 of 2 runs, as a gap in [an earlier fix](restart-after-recover-waits.md).

**How it showed.** Two of three voters were lost, the third restarted, `recover` succeeded, and the node was killed at once. It then reported a possible
old image until `node confirm-move`. Nothing was lost.

**Cause.** A process writes a commit mark only if it knows its directory to be current. After a restart among three voters it learns that from its
registration, and the mark then needs one more commit. `recover` returned before both.

**Fix.** The commit of a recovery in this process makes the directory current, and writes the mark before the command returns. A recovery batch in the
log is not enough evidence, because an old image can receive one through its tail.

**Cost.** None.

**Test.** `OldImageSimulationTest.restartedSurvivorServesAfterAKillAtTheEndOfRecover`
