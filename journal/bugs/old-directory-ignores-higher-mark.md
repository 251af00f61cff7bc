# An only voter served from a directory that its commit mark proved to be old

Found by an independent tester (a model).

A single node's volume was rolled back to a snapshot from before its replica joined. It served at once, and sold a seat twice.

**Cause.** A mark beyond the log counted like no mark. The voter then waited only for the members of its old view, and there were none.

**Fix.** With a valid mark beyond its log, one of one or two voters waits until another member runs, whose commits then hold back its gate, or until `node confirm-move`.

**Cost.** A single node whose directory is restored on purpose, without a reboot, needs `node confirm-move`.

**Test.** `OldImageSimulationTest.onlyVoterWaitsIfItsMarkIsBeyondAnImageThatListsNoOtherMember`.
