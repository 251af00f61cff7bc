# A source that sent no chunk was never replaced

An independent tester (a model) found it on real processes.

**Symptom.** A source's table reads hung. It still answered claims, and the joiner stayed in `COPYING` for as long as that process ran.

**Cause.** `SourceSession.isStalled` counted only failed claims, and the check of the lease that follows succeeded too.

**Partial fix.** A link records for how long its source's chunks have failed or been damaged, with none intact in between. After 15 to 35
s of that, a download that has not advanced moves to another node, and the source is avoided for ten minutes. A failed claim clears the
record, since the joiner may be the one that is cut off. Without another node the download goes on, and `waitReason` says why.

**Failed attempt.** Counting for each download. One download had all the requests, so the others were replaced one after another, 40 s
apart.

**Failed attempt.** Counting timeouts, which cures the symptom above. `RelayFaultTest` holds a joiner's bulk links, and when that lasted
31 s, the joiner gave up healthy sources and restarted all four shards. The joiner cannot tell the two cases apart, so a source whose reads
hang is still not replaced. The source would have to report its own stalled reads. Excluding only timeouts changed nothing, since a
timeout closes the bulk connection, and the other requests on it then fail as lost.

**Cost.** A backup from a source that sends only errors or damaged chunks now fails instead of waiting.

**Test.** `CopyFaultSimulationTest.replacesASourceThatAnswersButSendsNoIntactChunk` and `waitsForTheOnlySourceAndSaysWhy`.
`replacesASourceWhoseChunkRequestsTimeOut` is an expected failure.
