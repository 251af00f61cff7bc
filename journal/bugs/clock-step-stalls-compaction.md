# A clock that steps back stalls compaction

An independent tester (a model) suspected it. It is open.

**Symptom.** A compaction of 36 MB under the node's rate limiter took 3.2 s. It took 23.2 s when a preloaded library made the clock appear to step back by
20 s during it. That ran on RocksDB alone, not on a node.

**Cause.** RocksDB's rate limiter waits for its next refill until a time of the wall clock. A compaction that is waiting when the clock steps back waits
for the length of the step.

**Fix.** None. A periodic request to the limiter might wake the waiting threads, but Java's `RateLimiter.request` passes the priority `IO_TOTAL`, which
is past the end of the limiter's queues. Without the limiter, compactions take whole cores in bursts ([compaction.md](../compaction.md)).

**Cost.** No data is at risk, but reads and then writes slow down as files collect. Let the time service slew the clock, or restart the node after a step.

**Test.** `ClockStepTest.compactionContinuesAfterTheClockStepsBack`, an expected failure.
