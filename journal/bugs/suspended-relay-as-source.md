# A joiner waited for a source that had failed as a relay

An independent tester (a model) found it on real processes.

**Symptom.** A fast joiner finished and was restarted. A slow one later chose it as a source, and fetched nothing from it for minutes.

**Cause.** Each failure as a relay doubled the suspension of its link, up to an hour, and the same suspension excluded the node as a source.

**Fix.** A link has a separate suspension as a relay, which a claim does not apply to the snapshot's own source.

**Cost.** None.

**Test.** `CopyFaultSimulationTest.copiesFromANodeThatHasFailedAsARelay`.
