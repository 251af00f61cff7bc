# `log archive` erased an archive whose manifest was damaged

Found by an independent tester (a model). After one flipped bit in the manifest, the command deleted the segments, began again at the node's oldest
log and exited with 0. With three segments it moved the sync mark back instead, and `restore` omitted the last two.

**Cause.** The archive used a node's crash recovery, which takes the last two segments for uncommitted if there is no manifest. The archive then
looked empty, and was reset.

**Fix.** Every intact batch of an archive is committed. `LogInspector.prepareCommittedLog` rebuilds the manifest from all segments, or fails and
changes nothing. It also does so if a pruned segment was copied back, which recovery deleted as an orphan. The writer commits the batches beyond the
sync mark and readers visit them, so an archive whose mark was moved back is whole again. Only an archive without a segment file is reset.

**Cost.** A rebuild reads the whole last part once.

**Test.** `LogArchiveTest.reopeningRebuildsADamagedManifest`, `batchesBeyondTheSyncMarkAreRestoredAndKept` and
`reopeningKeepsAPrunedSegmentThatWasCopiedBack`.
