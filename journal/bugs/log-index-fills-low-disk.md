# A replay of small batches filled a low disk

**Found by** a model, when a change of timing made `CopyFaultSimulationTest.replicaAppliesABacklogThatIsLargerThanItsDisk` fail.

**How it showed.** A simulated replica replayed 900 kB of log on a disk of 600 kB, and 18 writes failed with `ENOSPC` before a purge.

**Cause.** The log may take three quarters of the free space, but counted only the batches' bytes. Each also has a length and an index record,
36 bytes beside about 170 in that test.

**Fix.** `LogSpace.recordAppend` counts them.

**Tests.** That test, unchanged. It depends on the random stream whether it reaches the limit.
