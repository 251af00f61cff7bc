# A joiner never finished after its relays were removed

An independent tester (a model) found it on real processes.

**Symptom.** Nineteen nodes that had joined together with a slow one were removed. It stayed in `COPYING` with a few chunks left.

**Cause.** The source kept naming the removed nodes as holders, and sends a chunk again only if the joiner excludes all of them at once. The
joiner took a holder outside its view for a new member, and excluded each for 100 ms.

**Fix.** That suspension doubles each time, as it does for a relay that fails.

**Cost.** A holder that is new to a joiner's lagging view is unused for up to twice that lag.

**Test.** `CopyFaultSimulationTest.finishesAfterItsRelaysAreRemoved`.
