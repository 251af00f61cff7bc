# A running archiver did not notice overwritten bytes or a lost closed segment

Found by reading, as a limit of [the earlier fix](archiver-wrote-to-lost-segment.md).

**Symptom.** `log archive` kept reporting its position and the lag stayed 0, although no restore could pass the damage.

**Cause.** It checked only the size and identity of recent segments, and never read one again. It took any missing oldest segment for pruned.

**Fix.** Before each report, `SegmentScrubber` checks the status of 64 segments, reads up to 8 MiB of those whose modification time another process
has changed, and 1 MiB of a cycle through all. It does so for the last part and for one earlier part in turn. Only the hash chain decides, so `touch` or an
intact copy is harmless. Damage ends the archiver with 5, so the nodes keep the later log and the lag alert fires. An empty file `damaged-START` makes
the next start read that segment first; otherwise a restart would hide the damage for a whole cycle. `log prune` creates an empty marker before it deletes,
and only that excuses a missing file.

**Cost.** The archiver reads 4 MiB/s for as long as it runs, so damage that leaves the modification time unchanged shows after up to 6 days at 2 TB. It reads through the page cache.
Damage in an old segment stops archiving until that segment is replaced or pruned. A start still accepts oldest segments or whole parts that vanished without a `damaged-` marker,
because earlier releases pruned without one. An earlier part without a manifest is not checked.

**Tests.** `ArchiveWriterTest.reportsNoFurtherPositionAfterArchivedBytesAreOverwritten`, the three tests after it, and `SegmentScrubberTest`.
