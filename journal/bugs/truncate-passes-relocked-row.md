# TRUNCATE did not wait for a row that was locked again after ROLLBACK TO

**Found by** an independent tester (a model).

**How it showed.** A block updated a row, set a savepoint, locked another row and then this one `FOR UPDATE`, rolled back to the savepoint, and
locked this one again. `TRUNCATE` did not wait, and the block got `40001`.

**Cause.** The sequencer knows only a transaction's oldest explicit lock in each relation, which the rollback had released. The updated row's lock
outlasted the rollback as an explicit one, so the last `FOR UPDATE` sent no request.

**Fix.** After a rollback has released an explicit lock, the origin requests each explicit lock again at its next use.

**Cost.** One round trip for such a repeated `FOR UPDATE`.

**Test.** `LockValidationTest.truncationWaitsForAWrittenRowThatIsLockedAgainAfterARollback`.
