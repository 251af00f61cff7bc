# A lagging replica ended the wait of a rolled-back only voter

Found by reading, after an independent tester (a model) had shown that a voter ignored a commit mark beyond its log.

**Symptom.** An only voter committed while its replica was down, and its volume was rolled back without a reboot. Once the replica ran,
the voter continued without those commits, and deleted its mark.

**Cause.** Any running member ended the wait, whatever it had committed.

**Fix.** An only voter syncs each batch before it commits, so no crash leaves its mark beyond its log. With such a mark it waits for a
peer that has committed that position, or for `node confirm-move`. The mark is kept until the log reaches it or the start record commits.

**Two voters.** The first fix left them out, because one of two can commit a batch before it writes it. The other voter's log then has that batch, so each
answer now includes the end of the log. One of two voters waits until that reaches its mark, or until any peer has committed the marked position.

**Cost.** One or two voters that are all rolled back on purpose, without a reboot, need `node confirm-move`.

**Test.** `OldImageSimulationTest.onlyVoterWaitsAtEachStartIfItsRunningReplicaLacksTheMarkedCommits`, `twoRestoredVotersWait...` and `restoredOneOfTwoVotersContinues...`.
