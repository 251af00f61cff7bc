# Lock waiters failed at the fourth failover

**Found by.** An independent tester (a model), as a regression of [the limit on lost sessions](resent-commit-never-times-out.md). No release had it.

**How it showed.** Transactions that queued for a row lock got `57P03` at the fourth ordinary failover.

**Cause.** Each lost session counted as a failed transfer, also one in which the sequencer had received and queued the request.

**Fix.** The count restarts if the sequencer responded more than 5 s after the request was sent, without a reply to it. No call lasts that long, so the request had arrived.

**Rejected.** Exempting lock requests by type: a commit also waits for locks, and a large lock request can fail in transfer.

**Second fix.** A commit of 64 KiB or more still counted each loss, because its own replication can take that long and end the term. The sequencer now sends `Outcome.LockWait` when such a commit
begins and ends a wait for locks. Its count restarts only if the session is lost between the two.

**Cost.** One clock read for each request. `Outcome` has one more type, and a bulk commit that conflicts or waits gets two more replies.

**Tests.** `OverloadTest.lockRequestsKeepWaitingThroughManyFailovers`, `commitKeepsWaitingForALockThroughManyFailovers` and `bulkCommitKeepsWaitingForALockThroughManyFailovers`.
