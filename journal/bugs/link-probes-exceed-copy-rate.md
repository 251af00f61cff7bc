# A joiner's link probes saturated the sequencer's uplink

Found by an independent tester (a model). It was a regression from [replacing a hung source](source-sends-no-chunks.md).

**Symptom.** Three joiners copied from slow sources, so some chunk requests timed out. The sequencer, with a `--max-copy-rate` of
64 KiB/s, then uploaded 244 KiB/s, and commits halved.

**Cause.** Probes bypassed the upload limiter, and every joiner began with the same node, which could be the sequencer.

**Fix.** A probe is charged like a chunk, and refused while the rate is exhausted or uploads yield to commits. The sequencer is
probed only if no other node serves, or [as a last resort](probes-skipped-only-healthy-source.md).

**Cost.** If the other nodes' copy rate is below about 170 KiB/s or fully used, a joiner keeps a hung source until that changes.

**Test.** `CopyFaultSimulationTest.probesNoSequencerWhileAnotherSourceServes` and `probesCountTowardTheCopyRate`.
