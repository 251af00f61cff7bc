# A timeout left a row or a table locked by no session

Found by an independent tester (a model).

**Symptom.** A statement timed out or was canceled while its lock was being granted, or during a failover. All later writes to the
row or table waited without end, and `pg_stat_activity` showed no holder.

**Cause.** `Release` was not always the last operation that the sequencer received. The callback of a granted lock sent
`ProtectReads` after it. And a new session repeated the unanswered lock request, but not the `Release` or `CancelWait` that had
followed it.

**Fix.** A released `RemoteTransaction` sends no request, and repeats the release if a request raced with it.
`CommitClient.interruptOperation` repeats a release or cancellation in each session that repeats the request. A release also no
longer expires in the queue of an open session. Refusing later requests alone would have missed the failover.

**Cost.** None.

**Test.** `InterruptionTest`: one case for each path, and `randomlyAbandonedCallsLeaveNoLock`, which closes transactions during
their calls and failovers. The simulator times out waits at random; `SimulatorTest.detectsALockWithoutAHolder` shows that it sees such a lock.
