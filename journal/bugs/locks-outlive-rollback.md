# Row locks outlived an acknowledged `ROLLBACK`

Found by an independent tester (a model).

**Symptom.** A block locked a seat and ended without writes. After the reply, `SKIP LOCKED` on another node found no free seat,
and `NOWAIT` failed, in up to 1% of the attempts.

**Cause.** The release had no reply, so the client's next request could reach the sequencer before it.

**Fix.** A session that has released locks sends a `Ping` behind the release, and waits for its answer before it replies. That
covers `ROLLBACK`, `ROLLBACK TO`, a commit without writes and an error. The wait ends after 5 s, or at a timeout or cancel
request, and never fails the command.

**Cost.** One more round trip for a transaction that has locks and does not commit writes.

**Test.** `LockingTest.releaseIsConfirmedOnlyOnceOtherNodesCanLock`,
`InterruptedStatementTest.endOfALockingBlockWaitsForTheRelease`.
