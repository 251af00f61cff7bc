# A failed sync on all nodes kept intact data unreadable

Found by the simulator, once `recover` could start from a survivor with disk errors again.

**Symptom.** After a storage outage in which reads recovered before syncs, every node stayed in `COPYING` with intact files.
One failed sync did the same to the only copy, after `recover` or with one node.

**Cause.** Verifying a table file ends with a sync. If that fails, the page cache can hide lost writes from every later read and
sync, so the inventory never trusted the file again. That is right while another node has the shard, but the attempts to reopen
the last copy failed for the same reason.

**Fix.** Before a shard is opened, each such file is copied, and the copy is synced and compared with the recorded hash. Only then
does it replace the file. Rewriting in place could turn a wrong read into damage, and an uncached read is not available everywhere.

**Cost.** One file's worth of space and writes, only after a failed sync.

**Test.** `RepairSimulationTest.allNodesServeAgainIfReadsRecoverBeforeSyncs`, `DeviceErrorTest.rewritesFileAfterFailedSyncOnlyIfItIsIntact`.
