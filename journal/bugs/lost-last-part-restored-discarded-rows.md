# A restore without the last part replayed a discarded history

**Found by** an independent tester (a model).

**How it showed.** After `recover` and the deletion of `log-000002`, `restore` exited with 0 and had the discarded buyer.

**Cause.** Nothing recorded that the part had existed.

**Fix.** Every reader checks the last part of the [manifest](../archive-manifest.md). An archive that only 0.4.0 has written has none.

**Test.** `ArchiveWriterTest.noLostFileOrDirectoryGoesUnnoticed`.
