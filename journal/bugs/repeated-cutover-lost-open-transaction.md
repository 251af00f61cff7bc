# A repeated cutover lost a transaction that was open in its pause

**Found by** an independent tester (a model), who reviewed the [state machine](../cutover-state-machine.md).

**How it showed.** After a killed cutover, the next one exited with 0 while a transaction was open in PostgreSQL. That committed afterwards, and
Turnstile lacked its row.

**Cause.** The pause waited for a table's writers only through the lock of `CREATE TRIGGER`, and skipped the tables that had kept their trigger.

**Fix.** It locks those in `SHARE` mode.

**Test.** `CutoverSchemaChangeTest.repeatedCutoverWaitsForAWriterThatHasPassedTheOpenTrigger`. The fault test wrote only in autocommit.
