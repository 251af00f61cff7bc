# `SKIP LOCKED` with a filled `LIMIT` admitted a write skew

**Found by** an independent tester (a model). The manual listed it as an exception.

**How it showed.** Two transactions each took the first job of a queue with `ORDER BY id LIMIT 1`, inserted an earlier job into the other queue,
and committed. PostgreSQL aborts one.

**Cause.** Only a result that reached the end of its input validated the rows that it had not returned.

**Fix.** An ordered result [validates everything before its last row](../skip-locked-phantoms.md#an-ordered-result).

**Tests.** `SkipLockedIsolationTest.filledLimitConflictsOnlyWithANewRowBeforeItsLast`, `SkipLockedSerialOrderTest`.
