# A copy filled its source's link queue, and that node's writes timed out

**Found by** an independent tester (a model), in twenty joins on separate machines with links of 120 Mbit/s.

**How it showed.** The write p50 rose from 17 to 162 ms, and 80,100 writes timed out. On one machine, with network namespaces and an uplink of
32 Mbit/s, the link's queue stayed near 120 ms and the source's backlog reached 30 s.

**Cause.** TCP fills whatever queue a link has, and commits wait in the same queue. A source paused only when a commit had waited for 1 s, but
64 writers carry their rate only below 19 ms.

**Fix.** A serving node paces all file responses by the queueing delay on its path to the sequencer
([copy-rate-control.md](../copy-rate-control.md#pacing-by-queueing-delay)). With that uplink, a copy of 324 s got 95% of the spare rate, the median
queue was 6 ms, the longest backlog 0.3 s, and no write failed.

**Tests.** `UploadPacingTest` runs the pacer and its probes through one queue in simulated time, and checks that real connections obey it.
`UploadRateControllerTest` runs the controller against 36 modelled links with changing loads.
