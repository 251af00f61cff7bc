# Released savepoints kept a block's writes from being staged

**Found by** two independent testers (models).

**How it showed.** With `SAVEPOINT` and `RELEASE` around each insert of 1 MB, as nested blocks of an ORM send them, the 87th got `54000`.

**Cause.** Only the writes after the newest live savepoint can be staged. `RELEASE` never told the transaction, and staging was considered only
within a statement, while its savepoint was live.

**Fix.** `RELEASE` and `ROLLBACK TO` release the savepoints that they end, and `SAVEPOINT` first stages what precedes it.

**Test.** `LargeModificationTest.releasedSavepointsDoNotKeepWritesFromBeingStaged`.
