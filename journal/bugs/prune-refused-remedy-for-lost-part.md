# The remedy for a lost part of an archive could not be followed

**Found by** an independent tester (a model), who reviewed the check of the archive's parts.

**How it showed.** The archiver asked for `log prune` with a later backup, and `log prune` refused a new backup.

**Cause.** The stopped archive could not reach that backup's position, and a prune requires the archive to contain it.

**Fix.** With a lost earlier part, a backup of the same cluster beyond the archive's end marks that part as pruned, and deletes nothing.

**Test.** `ArchiveWriterTest.backupBeyondTheEndOfAStoppedArchiveGivesUpItsLostPart`.
