# A source that sent no chunk was never replaced

An independent tester (a model) found it on real processes.

**Symptom.** A source's table reads hung. It still answered claims, and the joiner stayed in `COPYING` for as long as that process ran.

**Cause.** `SourceSession.isStalled` counted only failed claims, and the check of the lease that follows succeeded too.

**Fix.** A link records for how long its source's chunks have failed or been damaged, with none intact in between. After 15 to 35 s of that, a download
that has not advanced moves to another node, and the source is avoided for ten minutes. Installed shards and complete files stay. A timeout can be the
fault of the joiner's own link, so after one the joiner asks another serving node for a chunk's worth of zeros every 2 s (`LinkProbe`). Timeouts count only
for the time that an unbroken series of such probes covers. A failed claim clears the record.

**Failed attempts.** Counting for each download: one had all the requests, so the others were replaced one after another, 40 s apart. Counting every
timeout: `RelayFaultTest` holds a joiner's bulk links, and when that lasted 31 s, the joiner gave up healthy sources. A source's own report of stalled
reads was rejected, since it misses a link that carries only small messages.

**Cost.** Up to 512 KiB/s of probes for each such source. A joiner that gets less than about 170 KiB/s from every other node
keeps its source. A backup fails on errors or damaged chunks, and waits on timeouts.

**Test.** `CopyFaultSimulationTest`: the tests named `replacesASource...`, `keepsInstalledShardsWhenItReplacesASourceWhoseLinkCarriesNoChunk`,
`keepsItsSourcesWhileNoNodeCanSendToIt` and `waitsForTheOnlySourceAndSaysWhy`.
