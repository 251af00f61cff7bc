# `log prune` could not remove the damage that stopped the archiver

Found by an independent tester (a model). Bytes of a part from before a `recover` were overwritten. [The archiver](bug-archiver-missed-damage.md) exited and named `log prune`,
which failed on the same bytes, although its backup was from after the recovery.

**Cause.** Pruning reads each earlier part at the backup's position, to keep discarded commits that follow the backup.

**Fix.** If that read fails, the part is deleted only if the backup's last batch has a higher recovery count than the part's manifest. Otherwise pruning still fails, and keeps it.

**Still open.** A part that has lost all its segments fails every command on the archive. No fix was tried.

**Tests.** The `pruning...` tests of `LogArchiveTest`.
