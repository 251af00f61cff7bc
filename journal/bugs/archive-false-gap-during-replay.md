# `log archive` reported a false gap while a replica replayed up to a recovery

Found by an independent tester (a model). `recover` continued from a node that had joined recently. Only an older replica had the archive's next record,
and it was still replaying 400 MB. The archiver exited with 5, and the documented response, `log release`, gives up that log.

**Cause.** A member whose last batch preceded the recovery counted neither as a source nor as unreachable.

**Fix.** The archiver reports no gap while such a member's log begins at or before the archive's end. It waits, also with `--once`, which exits with 3
only after 30 s in which no such log has advanced. It does not read from that member meanwhile, because its log may be of the discarded history.

**Cost.** A real gap is reported only once those members have rejoined or are removed. Until then the archiver warns, and names them.

**Test.** `ArchiveWriterTest.waitsForAReplayingMemberThatHasTheNextRecord`, `waitsForAReplayingMemberThatHasTheDivergence` and
`reportsNoGapIfTheMemberWithTheNextRecordStopsReplaying`.
