# A rewritten MANIFEST left a shard that did not open

**Found by.** An independent tester (a model), as a regression of [the repair of a deleted MANIFEST](shard-wrote-to-deleted-manifest.md).

**How it showed.** Under a running only voter, `CURRENT` and `MANIFEST` were moved away and back; or a shard's directory was replaced by an older copy. After a restart, no shard opened.

**Cause.** The guard never read `CURRENT`, so the returned file named an abandoned `MANIFEST`. In the older copy, it wrote a `MANIFEST` that listed table files which the copy lacks.

**Fix.** The guard also rewrites after `CURRENT` is deleted or names an earlier file. It rewrites only if every live table file is in the directory, and otherwise holds the durable position.

**Rejected.** Writing `CURRENT` directly, which races with RocksDB's own rollover.

**The close.** RocksDB itself still damaged the copy when the shard closed, as in 0.3.0: it deletes unknown files, and replaces a missing `MANIFEST`.
Once the guard misses both the open `MANIFEST` and a table file, it disables file deletions, and restores the copy's `CURRENT` after the close.
The node also saves its newer inventory into the copy, so an open now durably drops the entries whose names RocksDB will reuse.
On real processes, the node serves every row after SIGTERM and a restart. That needs a log that still reaches back to the copy.

Never closing the database was rejected: RocksDB keeps its lock by path, so the process could not install that shard again.

**A crash within that close** left a `CURRENT` that named the wrong `MANIFEST`. The guard now first syncs the copy's name to `CURRENT.saved`. The next open restores it,
unless the present `CURRENT` names a complete database, and deletes the file.

**Cost.** One read of 16 bytes for each check, and one path lookup for each open.

**Tests.** `ManifestGuardTest.rewritesACurrentFileThatNamesAnEarlierManifest`, `rewritesADeletedCurrentFile` and `keepsTheManifestOfAnOlderCopyThatReplacedTheDirectory`.
For the close, `olderCopyThatReplacedTheDirectorySurvivesAClose`, `olderCopyThatReplacedTheDirectorySurvivesAnInterruptedClose`, `closeKeepsTheTableFilesThatOnlyTheCopyHas` and `FileReuseTest.openDurablyDropsTheEntriesOfNamesThatTheEngineWillReuse`.
