# A round trip that rose by 5 to 10 ms limited a node's uploads to 64 KiB/s

**Found by** an independent tester (a model), who reviewed the [pacing of uploads](../copy-rate-control.md).

**How it showed.** After 8 ms were added to the path to the sequencer, a backup of 150 MiB fell to 85 KiB/s, although the source's link was idle.

**Cause.** A delay above the target of 5 ms lowered the rate in each interval, but only one above 10 ms started the pause that measures the base
round trip again.

**Fix.** A lasting delay above the target starts that pause too.

**Test.** `UploadRateControllerTest.keepsRateWhenDelayRisesSlightlyForAnotherReason`. The earlier test added only multiples of 40 ms.
