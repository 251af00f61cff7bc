# The tail halted a voter whose log was being replaced

**Found by.** CI.

**How it showed.** `RelayTailTest` sometimes ended its JVM with exit code 7. Its module has no logger in tests, so the reason was lost; a loop of the
test with one showed it within a minute, in two of four JVMs.

**Cause.** A tick checked that the log has bounds, and read them again later. A reset on another thread removes them for a moment.

**Fix.** The tail falls back to the end that its last tick saw. A subscription from that cursor is checked like any other.

**Cost.** None.

**Test.** `RelayTailTest.voterContinuesAfterItsLogLostItsBoundsDuringATick`
