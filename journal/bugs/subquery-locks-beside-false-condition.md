# A subquery locked rows beside a false condition

Found by an independent tester (a model), also in 0.3.0. `WHERE id = ANY (ARRAY(SELECT ... FOR UPDATE)) AND false` locked rows. PostgreSQL does not run the subquery.

**Cause.** A scan computes its keys before its filter runs, and `AND` and `OR` ran their operands in the written order. PostgreSQL folds constants, and checks conditions that read no column before the scan.

**Fix.** If a join tree has a subquery with row locks or volatile calls, `OneTimeFilter` first checks the conjuncts that read none of its columns and have no such effects themselves.
The binder also moves the constant operands of `AND` and `OR` before such a subquery. Other plans are unchanged.
This also ends the [errors of such a subquery beside a false guard](key-evaluated-before-guard.md).

**Failed attempt.** Checking all such conjuncts first skipped the lock in `EXISTS (... FOR UPDATE) AND now() IS NULL`, which PostgreSQL takes. Conjuncts without columns keep their order.

**Cost.** One more evaluation of those conjuncts for each execution of the tree. A `SKIP LOCKED` query with both such a subquery and such a conjunct uses no `SharedScan`.

**Tests.** `ExcludedRowEffectsTest.takesTheRowLocksThatPostgresTakes` and `falseGuardSkipsAFailingLockingSubquery`.
