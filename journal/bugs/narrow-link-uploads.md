# Sources with narrow links uploaded three copies

An independent tester (a model) found it on real processes.

**Symptom.** Three sources with 8 Mbit/s each sent eight simultaneous joiners about three copies.

**Cause.** A chunk that its first receiver had not reported within 4 s was sent to another joiner too, although it was still queued on the
source's link.

**Fix.** A source measures its large chunks over all snapshots. While the first receiver still claims and waits for the source, the chunk is
sent again only after four times that average, or 25 s if there is none yet. Each joiner awaits at most two chunks before the first
measurement or above 1 s, and one above 2 s, so that the queue stays below the request timeout.

**Failed attempt.** Limiting the window by the average alone. It lagged behind the queue, requests timed out, and some seeds uploaded 1.9 copies.

**Cost.** Before the first measurement, a joiner with a very slow link can delay its chunks for the others by up to 25 s instead of 4.

**Test.** `CopyFaultSimulationTest.sourcesWithNarrowLinksUploadAboutOneCopy`.
