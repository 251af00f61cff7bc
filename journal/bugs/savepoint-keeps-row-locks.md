# `ROLLBACK TO` kept the row locks of the statements that it undid

Found by an independent tester (a model).

**Symptom.** After `ROLLBACK TO`, another client's `SKIP LOCKED` omitted the seats that the undone statements had locked, and
`NOWAIT` failed on them.

**Cause.** The sequencer could release only all of a transaction's locks.

**Fix.** The origin lists the keys in the order in which it first asked for them, including those of a canceled request. A
savepoint records their number, and the rollback sends `Unlock` for the later ones. A statement's internal restart keeps its
locks.

**Cost.** One more message. The undone reads are still validated, because the client saw them: if another transaction now changes
such a row, the block gets `40001` at a commit with writes. Table locks still last until the transaction ends.

**Test.** `LockingTest.rollbackToASavepointReleasesOnlyTheLaterLocks` and `rollbackToASavepointReleasesThePartOfACanceledRequest`.
