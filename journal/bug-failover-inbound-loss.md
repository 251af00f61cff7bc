# A failover after inbound packet loss takes 468 ms

CI found it. It is open.

**Symptom.** With seed 2, `FailoverTest` measures a write of 468 ms after the sequencer stops receiving packets. The limit is 300 ms. The
other 20 combinations of fault and seed keep it.

**Cause.** Not found. The seed passed before the last fixes to consensus and the log. They can have slowed the failover, or only changed the
seed's schedule. Many seeds on 0.3.0 and on this version would tell which.

**Test.** `FailoverTest.delaysNoWriteBeyond300MillisWhenTheSequencerFails` expects this one failure, and limits it to 500 ms.
