# A connection reset during the check of a lease restarted a copy

**Found by.** CI.

**How it showed.** `HandoffTest` failed once: two shards were copied again at the instant of its second link reset.

**Cause.** Before a joiner gives up a stalled snapshot, it asks the source once whether it still holds it. A reset that ended that call counted as a
no. The cause was inferred from the test's log, and then reproduced in the simulator.

**Fix.** The call is repeated once after a lost connection.

**Rejected or failed.** Repeating it without a limit would never replace a source whose connections are all reset.

**Cost.** None.

**Test.** `RejoinSimulationTest.connectionResetDuringTheCheckOfALeaseRestartsNoCopy`
