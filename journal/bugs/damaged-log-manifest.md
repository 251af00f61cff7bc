# A damaged log manifest blocked an only voter, or exhausted a small heap

Found by an independent tester (a model).

The only voter waited without end, with no hint of the cause. A replica with 256 MiB exited with `OutOfMemoryError` at every start.

**Cause.** A rebuild from the segments cannot know the voters if their record is purged. Nor can it know what is committed, so it read the last two segments,
up to 128 MiB, into memory as the uncommitted suffix.

**Fix.** A node keeps `manifest.spare`, and renews it at each new segment and every 4 MiB. Any earlier sync mark is valid, so a start with the copy is like one after a crash.
The rebuild remains for damage to both files, and the gate then names `recover`.

**Rejected.** Taking all intact batches for committed, which commits what a later leader may have replaced. Taking the voters from the view, which can be older than the log.

**Cost.** One more small file write for each 4 MiB of log, at most twice a second and off the commit path. With both files damaged, the rebuild still needs that memory.

**Tests.** `ConsensusLogTest.copyOfADamagedManifestHasTheVotersOfPurgedBatches`, and `copyOfADamagedManifestBoundsTheSuffixInMemory`.

**Both files.** An only voter whose voter record is purged takes its configuration from the view, if that names it as the sequencer of the log's last term and its commit mark is valid.
The mark proves that at most two voters exist and that the log has all their commits, even if the view is stale. `VoterDiskSimulationTest.onlyVoterServesWithBothLogManifestsDamaged` tests that.

**After a reboot** the mark is only a lower bound, which proves neither, so the node waited for `recover`. Each segment now has a [header](../segment-index.md) with the voters.
`VoterDiskSimulationTest.rebootedOnlyVoterServesWithBothLogManifestsDamaged` tests that.

**Failed attempt.** The file was first named `manifest.copy`, as an operator may name a copy made by hand. `OperatorFilesTest` has such a
file, and failed in CI whenever the node renewed its own before the test ended.
