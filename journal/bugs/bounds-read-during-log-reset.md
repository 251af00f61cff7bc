# Reading the log's bounds during a reset could end a node

Found by reading, after the [same race in the tail](tail-halts-during-log-reset.md).

**Symptom.** None was observed. A reset or skip of the log runs on another thread, and leaves the log without bounds for a moment, or until the next
attempt if the disk fails. A step of the join that read them then would throw on its event loop, which halts the node.

**Cause.** `getBounds().orElseThrow()` in `NodeLifecycle`, `ReadyBarrier`, `ShardCopy`, `SourceSelector` and `ShardLoader`.

**Fix.** They call `ChangeLog.getLastBounds`, which then returns the bounds before the reset, as a call a moment earlier would. `getBounds` stays empty
during a reset, because the tail, the applier and the commit client use that to wait.

**Cost.** None.

**Test.** `SegmentedChangeLogTest.keepsItsLastBoundsDuringAResetAndAfterAFailedOne`.
