# A join stalled although the sequencer was a healthy source

Found by an independent tester (a model). It was a regression from [sparing the sequencer](link-probes-exceed-copy-rate.md).
The links from both other nodes dropped large packets, and the joiner still copied after 300 s.

**Cause.** Timeouts count against a source only while a probe of another node succeeds. The sequencer was never probed while another node served, even if that node failed every probe.

**Fix.** After two minutes of failed probes, the sequencer takes part in the rotation. Its probes still count toward its copy rate.

**Cost.** Such a join waits for about three minutes for each source that it replaces.

**Test.** `CopyFaultSimulationTest.copiesFromTheSequencerIfNoOtherSourceCanSend`.
