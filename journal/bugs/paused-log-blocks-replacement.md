# A complete successor was never installed

**Found by** an independent tester (a model).

**How it showed.** A replica with a damaged log entry and a small disk completed its copy, and stayed in `CHECKING_DIGESTS` with 100 MiB
free. `node discard-old-data` was refused.

**Cause.** The installation waited for the live log to reach the successor's end, so as to keep it. The old shards, which cannot pass the
damage, pinned that log until it paused for lack of space.

**Fix.** A paused log is replaced together with the shards, under the same checks as a log that no peer continues. If an archive needs it,
the node waits, and reports `DISK_SPACE`.

**Tests.** `JoinLivenessTest.successorReplacesALiveLogThatLacksDiskSpace` and `successorWaitsWithAReasonIfAnArchiveNeedsThePausedLog`.
