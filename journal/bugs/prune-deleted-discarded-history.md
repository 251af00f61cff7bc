# `log prune` deleted discarded commits that followed its backup

Found by an independent tester (a model). After `recover`, pruning with a backup from before the discarded commits emptied `log-000001`, their only
copy.

**Cause.** A new part began at a segment start, long before the histories differ. Pruning took that start for the divergence, and deleted each part
that a later one replaced before the backup's position.

**Fix.** A part is deleted whole only if it begins before the backup and does not contain the backup's cursor. It is renamed first, so that an
interruption leaves no half. `log prune` also refuses a data directory or one part's directory, where it deleted log that it could not judge.

**Cost.** Pruning reads one segment of each part.

**Test.** `LogArchiveTest.pruningKeepsDiscardedBatchesThatFollowItsBackup` and `aPartsDirectoryIncludesTheEarlierParts`.
