# A cutover after a failover of the source lost rows

**Found by** an independent tester (a model), who reviewed the [state machine](../cutover-state-machine.md).

**How it showed.** A promoted standby lacked the end of the log, and the subscription had stopped with 55000. The cutover exited with 0, without
the rows that were written after its comparison.

**Cause.** The stopped subscription's LSN, from the old primary, was beyond the pause's barrier, and so counted as having caught up.

**Fix.** Before the pause, that LSN must not exceed the source's. The pause writes to the log, so only a running stream then passes the barrier.
Requiring an empty error would miss a subscription that has yet to notice the failover.

**Test.** `CutoverAfterFailoverTest`.
