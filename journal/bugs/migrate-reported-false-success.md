# `migrate` reported states that did not exist

**Found by** an independent tester (a model).

**How it showed.** After a killed cutover and `DROP SUBSCRIPTION`, `cutover` exited with 0 while both sides rejected writes. `start` for a second database exited
with 0 and copied nothing.

**Cause.** Both tested only whether a subscription with that name existed.

**Fix.** The [stored state](../cutover-state-machine.md) has the phase and the source database. The repetition reopens PostgreSQL and fails, and `start` requires the
subscription's slot in its own database.

**Test.** `CutoverFaultTest.repetitionAfterADroppedSubscriptionReopensPostgres` and `commandsForAnotherDatabaseFail`.
