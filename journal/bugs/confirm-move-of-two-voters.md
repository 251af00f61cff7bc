# `node confirm-move` on two voters lost marked commits without a report

**Found by** an independent tester (a model).

**How it showed.** Two voters started on older directories at new addresses, and only the first endpoint had its commit mark. `/status` said "that loses nothing", the command exited with 0, and 20 of 40 acknowledged rows were missing.

**Cause.** The [earlier fix](confirm-move-loses-marked-commits.md) reported no loss while the other voter held no ID, which is always so for the first endpoint. Nothing compared its mark afterward.

**Fix.** An unknown log does not count, so the first confirmation fails with the possible loss. The wait reason for a move names an unreached mark too.

**Cost.** The command must be repeated once for each moved voter that is behind its mark. That includes a first endpoint whose missing commits the other voter has.

**Test.** `OldImageSimulationTest.confirmationOfTheFirstOfTwoVotersReportsItsMarkedCommits`.
