# A rewritten MANIFEST left a shard that did not open

**Found by.** An independent tester (a model), as a regression of [the repair of a deleted MANIFEST](bug-shard-wrote-to-deleted-manifest.md).

**How it showed.** Under a running only voter, `CURRENT` and `MANIFEST` were moved away and back; or a shard's directory was replaced by an older copy. After a restart, no shard opened.

**Cause.** The guard never read `CURRENT`, so the returned file named an abandoned `MANIFEST`. In the older copy, it wrote a `MANIFEST` that listed table files which the copy lacks.

**Fix.** The guard also rewrites after `CURRENT` is deleted or names an earlier file. It rewrites only if every live table file is in the directory, and otherwise holds the durable position.

**Rejected.** Writing `CURRENT` directly, which races with RocksDB's own rollover.

**Open.** If the scrubber misses a table file before the kill, it closes the shard, and RocksDB itself then rewrites the `MANIFEST` of the older copy.
With real processes, that case still failed in four runs of five, and in one of three with 0.3.0. `olderCopyThatReplacedTheDirectorySurvivesAClose` shows it.

**Cost.** One read of 16 bytes for each check.

**Tests.** `ManifestGuardTest.rewritesACurrentFileThatNamesAnEarlierManifest`, `rewritesADeletedCurrentFile` and `keepsTheManifestOfAnOlderCopyThatReplacedTheDirectory`.
