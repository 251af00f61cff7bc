# `log dump` reported reloaded rows as deleted

**Found by** an independent tester (a model). It was a regression of [an earlier fix](dump-misreported-changes.md), and is in no release.

**How it showed.** One transaction deleted 6,000 rows and inserted the same keys with more than 8 MiB. The dump printed `written=148 deleted=5852`. The data and restores were right.

**Cause.** `RowCounter` let a commit's own mutations override the stages that it publishes. Here the deletions preceded the stage.

**Fix.** It merges in the order of a snapshot: a stage's remaining entries override the commit's mutations. A write that follows the stage also deletes the stage's entry, so it still counts.

**Cost.** One more copy of a stage's hash table at its commit.

**Test.** `ArchiveTest.dumpCountsAStagedRowInsteadOfItsEarlierBufferedChange`.
