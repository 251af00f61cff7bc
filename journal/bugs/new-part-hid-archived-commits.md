# An unfinished new part hid archived commits from `restore`

Found by an independent tester (a model). The archiver was killed soon after it began `log-000002`. `restore` exited with 0, with only some of the
commits that both histories have.

**Cause.** The new part began at a segment start, up to 256 MiB before the divergence, and replaced the earlier part from there as soon as it had one
batch.

**Fix.** The writer compares the batches, and begins the part at the last common one. Readers ignore a part whose end the earlier parts contain, which
covers existing archives. A part's directory, given as `--archive`, includes the earlier parts, since it no longer overlaps them. `--once` checks that
the files contain its barrier's cursor, not merely its position.

**Cost.** `--once` reads its last segment back.

**Test.** `LogArchiveTest.aPartThatOnlyRepeatsEarlierBatchesHidesNothing`. `ArchiveTest` restores both histories of a real recovery.
