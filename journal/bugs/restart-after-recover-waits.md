# A survivor that was killed just after `recover` waited for the lost voters

Found by an independent tester (a model), in 3 of 6 runs. The restarted node reported a possible old image, and served only after `node confirm-move`. Nothing was lost.

**Cause.** By reading: `recover` reported success once its batch was synced. An only voter tells a restart from a restore by its commit mark, which it first writes at a commit.

**Fix.** `recover` also waits for that commit. The tester's script then passed 6 of 6 runs. A node that is killed before the command succeeds can still need `confirm-move`.

**Not examined.** The tester suspected that the state directory's list of peers can get ahead of the synced log, which would cause the same wait.

**Cost.** The command waits for one election.

**Test.** `ForcedRecoveryTest.continuesFromTheBestSurvivor`.
