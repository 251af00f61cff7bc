# An online change ignored timeouts while it waited for a lock

Found by an independent tester (a model). `ADD PRIMARY KEY` waited for a table lock despite `lock_timeout`,
`statement_timeout` and cancel requests.

**Cause.** Its steps are internal transactions, which had no lock timeout and waited without the statement's context.

**Fix.** Each step has the lock timeout, and polls for an interruption while it begins or commits. As in a session, only a
wait for a lock is interrupted, so `57014` is never reported for a step that committed. The removal of the declaration
ignores interruptions.

**Cost.** An interruption is noticed within 50 ms.

**Test.** `OnlineSchemaChangeTest.statementTimeoutEndsACommitThatWaitsForALock` and
`lockTimeoutEndsACommitThatWaitsForALock`.
