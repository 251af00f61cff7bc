# `restore` took damage for the end of an archive

Found by an independent tester (a model). With the manifest missing and one bit flipped in the last segment, it printed a warning and exited with 0,
with half of the rows.

**Cause.** Without a manifest, `LogInspector.visitBatches` accepted any end within the last segment.

**Fix.** Reaching the end of a log without a manifest is an error, which names the last intact position. A clean end of file proves nothing, since a
later segment may be missing. `--before-position` still restores up to there, and `log archive` rebuilds the manifest.

**Cost.** Restoring an intact archive without its manifest takes a second command. `log dump` prints such a log, and then fails.

**Test.** `LogArchiveTest.refusesEachMissingDamagedOrForeignSegment` without the manifest, and
`withoutItsManifestAnArchiveRestoresOnlyToAGivenPosition`.
