# An online change deadlocked, and its timeout was late in an outage

**Found by.** Reading, and then reproduced on real nodes.

**How it showed.** A session with an advisory lock and a `lock_timeout` ran `ADD CHECK`, which waited for a block that protected its reads. That block asked for the advisory lock, and both waited until a timeout.
Separately, without a majority, `statement_timeout = '2s'` ended an online change after 34 s, and the check stayed declared.

**Cause.** A session reported only its own transaction, not the internal ones of an online change. The removal of the declaration ran on the session's thread and could not be interrupted.

**Fix.** The session reports its oldest running step, so `pg_blocking_pids` shows the wait and the advisory waiter gets `40P01` after about 2 s, or `40001` if the change has already altered a definition that it has read.
The removal runs on its own thread, with a context that shares no state with the session. An interrupted statement waits 3 s for it. The error now comes after 5 s.

**Cost.** After such an error, which has a notice, writes must satisfy the change until its removal commits, and an equal statement can get `40001`, or `42710` for a constraint that then disappears. As before, the declaration stays after an outage of over 30 s.

**Tests.** `SessionActivityTest.cycleOfAnAdvisoryLockAndAnOnlineChangeFailsTheAdvisoryWaiter` and `InternalTransactionWaitTest.onlineChangeTimesOutInAnOutageAndIsRemovedLater`.
