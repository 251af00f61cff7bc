# After `recover`, no log was kept for an archive that had been ahead

Found by an independent tester (a model). The stopped archiver got a gap, and the lag had been 0 throughout.

**Cause.** The node compared the archive's position in the discarded history with positions of the new one, which reuses them.

**Fix.** A report has the recovery count of the archive's last batch. For an older count, the node keeps its whole log and measures the lag from its
start. The pin never passes the node's own end either, where a recovery can begin at any moment.

**Cost.** The message `backup.reportArchive` has changed, so an archiver needs the release of its nodes.

**Test.** `ArchiveRegistryTest.keepsLogForAnArchiveOfADiscardedHistory`.
