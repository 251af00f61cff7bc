# The archiver began a lost part again without an error

**Found by** an independent tester (a model).

**How it showed.** After the deletion of `log-000001`, `log archive` exited with 0, and no earlier backup could be continued.

**Cause.** An archive without a part counted as new.

**Fix.** The archive [records its parts](../archive-manifest.md). For one that 0.4.0 has written, `archive-start` without any segment proves the loss.

**Test.** `ArchiveWriterTest.noLostFileOrDirectoryGoesUnnoticed`, `refusesAnArchiveOfThePreviousReleaseThatHasLostItsOnlyPart`.
