# Schema changes passed row locks, and the holder still committed

**Found by** an independent tester (a model), as two bugs.

**How it showed.** A rewrite, `TRUNCATE` or `DROP TABLE` did not wait for a `FOR UPDATE` lock. Nor did a block that had created an index on one
table and then updated another. The holder kept reading the old row, and committed if it had written nothing.

**Cause.** A range deletion has no keys whose locks it could meet. A transaction with any table lock bypassed all row locks. A reader's commit
checked only that it had lost no lock.

**Fix.** [A table lock waits for row locks](../lock-validation.md), a range deletion takes one, and no client's commit bypasses row locks.

**Test.** `LockValidationTest.writerWaitsOrFailsTheReadOnlyHolder`.
