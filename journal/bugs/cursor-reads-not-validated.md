# A cursor escaped validation after an interrupted statement

Found by an independent tester (a model).

**Symptom.** A block declared a cursor and set a savepoint. A `SELECT` then timed out, and the client sent `ROLLBACK TO`. The
cursor showed a seat as free that another node had sold, and the block's purchase committed. pgjdbc does the same unasked, with a
fetch size and `autosave=always`.

**Cause.** A timeout ends the statement's wait, but not the refresh that it waits for. `ROLLBACK TO` read the open cursors into
memory first, and waited for that refresh afterward. The refresh then discarded the cursors' new reads, or moved to a snapshot on
which it had not compared them. An abandoned `restartFrom` had the same effect.

**Fix.** `ROLLBACK TO` first waits for `Transaction.getLastCall`. It is the only statement that can use a transaction after an
error. Canceling the future would not help, because the refresh would keep running.

**Cost.** None.

**Test.** `InterruptedStatementTest.cursorIsNotReadWhileAnAbandonedRefreshRuns`,
`InterruptionTest.lastCallCompletesOnlyOnceTheSnapshotHasMoved`.
