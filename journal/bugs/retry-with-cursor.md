# A transaction with `FETCH`, `CLOSE` or `PREPARE` was not retried

**Found by.** An independent tester (a model).

**How it showed.** `BEGIN ... FETCH ... COMMIT` in one query string got `40001`, although no output had been sent.

**Cause.** These commands always prevented the retry, because it could not undo them.

**Fix.** A retry closes its own cursors anyway, so only a held cursor of an earlier transaction prevents it. `NamedStatements` undoes additions too.

**Cost.** None.

**Test.** `RetryTest.retryRepeatsItsOwnCursorsAndPreparedStatementsButMovesNoHeldCursor`
