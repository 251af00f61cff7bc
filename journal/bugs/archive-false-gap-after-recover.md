# `log archive` reported a false gap after `recover`

Found by an independent tester (a model). `recover` discarded archived commits, and the emptied nodes joined before the archiver ran again. Every start
then exited with 5, although the survivor had the log.

**Cause.** The archiver searched for the last common batch only on its current source. It preferred a joiner, whose log began after the divergence.

**Fix.** It searches every member of the new history, the earliest log first. It reports a gap only if all members have answered and none shares a
batch boundary with the archive. Otherwise it waits, or exits with 3 under `--once`.

**Cost.** A real gap is reported only once the lost nodes are started or removed. Until then the archiver warns, and names them.

**Test.** `ArchiveWriterTest.continuesAfterARecoveryAlthoughAJoinerSharesNoBatchWithTheArchive` and `reportsNoGapAfterARecoveryWhileTheSurvivorIsDown`.
