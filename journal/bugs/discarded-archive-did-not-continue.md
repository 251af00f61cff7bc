# An archive did not continue after `recover` had discarded all of it

Found by an independent tester (a model). The archive began with `--start-at-end`, after the position that `recover` kept. `log archive` reported a gap,
although the survivor had the whole new history.

**Cause.** A new part could begin only at a batch boundary that the archive shared with a member.

**Fix.** If the archive's first cursor is discarded, the new part begins at the oldest log that contains the recovery. The earlier parts stay readable.
The archiver warns that the backups at their positions are discarded too. If every log begins after the recovery, that is still a gap.

**Cost.** The new part includes retained log from before the recovery, which `--start-at-end` or `log prune` had omitted. A damaged entry there that no
peer has stops it with exit code 5, as it stops a new archive.

**Test.** `ArchiveWriterTest.continuesAfterARecoveryThatDiscardsTheWholeArchive`, `continuesAfterARecoveryWhoseLogEndsBeforeTheStartOfTheArchive` and
`continuesADiscardedArchiveOnlyFromALogThatContainsTheRecovery`.
