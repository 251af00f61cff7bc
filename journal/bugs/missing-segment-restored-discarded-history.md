# A missing segment made `restore` replay a discarded history

Found by an independent tester (a model). After a `recover`, the first segment of `log-000002` was lost. `restore --before-position` exited with 0,
with discarded rows in place of the acknowledged ones.

**Cause.** Readers took a part's start from its first file, and so read the previous part past the divergence. The chain of hashes was checked only
if the replay reached the later part. A missing middle part had the same effect, and `log dump` and `log prune` shared the mistake.

**Fix.** Before it reads an earlier part, `LogArchive` checks that the earlier parts contain the cursor at which the later one begins: that of its first
batch, or else the start in its manifest. A batch between that cursor and the part's first file fails the command. Without such a cursor, every batch
before the file does. The manifest alone would not do, because reopening a part removes missing leading segments from it.

**Cost.** A read that begins before a part's start first reads up to one more segment for that part.

**Limits.** If the earlier part is also damaged at that cursor, the manifest's start is trusted, so that the positions before the damage stay restorable.
An archive that lacks its whole last part cannot be told from one that stopped before the recovery.

**Test.** `LogArchiveTest.missingFirstSegmentOfALaterPartExposesNoDiscardedBatch` and `missingMiddlePartExposesNoDiscardedBatch`.
