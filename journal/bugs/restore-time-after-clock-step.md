# `restore --before-time` included the commit that it should omit

Found by an independent tester (a model). A sequencer with a fast clock committed a `DELETE` and died. Restoring to that commit's time from a later
backup exited with 0, without the rows. A related fault was found by reading: a barrier that a fast clock had stamped ended the replay before commits
that precede the time.

**Cause.** The replay assumed that times increase: one batch after the backup with an earlier time proved that the whole backup precedes the target.

**Fix.** It checks every archived commit through the backup's position, and exits with 2 if one has reached the time. Only a commit ends the replay. A
commit with a wrong time still ends it, as the manual defines: nothing tells which clock was wrong.

**Cost.** `--before-time` reads the archive from its start. A commit with a time far ahead makes it refuse until that commit is pruned;
`--before-position` works.

**Test.** `LogArchiveTest.refusesATimeThatACommitOfTheBackupHasReachedBeforeTheClockSteppedBack` and
`aBatchWithoutACommitDoesNotEndTheReplayAtItsTime`.
