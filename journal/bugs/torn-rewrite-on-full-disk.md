# A start on a full disk could tear acknowledged batches

Found by an independent tester (a model).

A power loss during such a start destroyed the commits beyond the sync mark.

**Cause.** Each start writes that range again, because after a failed fsync it may be only in the page cache. It first saves a copy against a torn write,
but without space it rewrote the range anyway.

**Fix.** Without space for the copy, the rewrite is deferred. The log is readable and answers polls, but reports a disk problem, so the voter neither
acknowledges nor votes. Its writer retries, and neither writes a batch nor moves the sync mark until the rewrite has succeeded.

**Rejected.** Refusing to start, which would keep a voter with a full disk from answering the others' polls.

**Cost.** Such a node needs twice that range plus 1 MiB free before it writes. A voter needs 32 MiB anyway.

**Tests.** `ConsensusLogTest.keepsSyncedBatchesWhenPowerIsLostDuringRecoveryOnAFullDisk`, and `rewritesPagesOfAFailedFsyncOnceAFullDiskHasSpace`.
