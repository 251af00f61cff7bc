# `log prune` could not remove the damage that stopped the archiver

Found by an independent tester (a model). Bytes of a part from before a `recover` were overwritten. [The archiver](archiver-missed-damage.md) exited and named `log prune`,
which failed on the same bytes, although its backup was from after the recovery.

**Cause.** Pruning reads each earlier part at the backup's position, to keep discarded commits that follow the backup.

**Fix.** If that read fails, the part is deleted only if the backup's last batch has a higher recovery count than the part's manifest. Otherwise pruning still fails, and keeps it.

**A part without segments** failed every command, because listing the parts threw. An earlier part now keeps the range of its manifest, and only a read in that range fails.
So `restore` works from a later backup, and pruning deletes the part by the same rule.

**The archiver** at first exited until then, because it knows no backups, and without a later one no restore passes the lost part. But exiting restores nothing either,
and costs an operator with a later backup every commit from then on. It also already continued if the part's whole directory was gone. It now warns at each start and continues;
`restore` and `log dump` still exit with 5 in the lost range. A loss while it runs, or of single segments, still stops it.

**Tests.** The `pruning...` tests of `LogArchiveTest`, and `aPartWithoutSegmentsFailsRestoreAndPruningWithABackupThatNeedsIt`.
