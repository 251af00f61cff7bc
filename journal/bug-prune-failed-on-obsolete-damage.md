# `log prune` could not remove the damage that stopped the archiver

Found by an independent tester (a model). Bytes of a part from before a `recover` were overwritten. [The archiver](bug-archiver-missed-damage.md) exited and named `log prune`,
which failed on the same bytes, although its backup was from after the recovery.

**Cause.** Pruning reads each earlier part at the backup's position, to keep discarded commits that follow the backup.

**Fix.** If that read fails, the part is deleted only if the backup's last batch has a higher recovery count than the part's manifest. Otherwise pruning still fails, and keeps it.

**A part without segments** failed every command, because listing the parts threw. An earlier part now keeps the range of its manifest, and only a read in that range fails.
So `restore` works from a later backup, and pruning deletes the part by the same rule. Until then the archiver exits, as for any lost segment.

**Why that stays open.** The archive is the same whether the operator's only backup precedes or follows the recovery. In the first case no restore passes the lost
part, and an archiver that continued would report no lag. Only `log prune` is given a backup.

**Tests.** The `pruning...` tests of `LogArchiveTest`, and `aPartWithoutSegmentsFailsRestoreAndPruningWithABackupThatNeedsIt`.
