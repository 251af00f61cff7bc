# The commit of a block that added a foreign key never returned

Found by an independent tester (a model).

**Symptom.** `BEGIN; ALTER TABLE orders ADD FOREIGN KEY ...; COMMIT` ran for as long as a parent row was being updated, and the
table's writers waited as long.

**Cause.** Each update of the parent refused the commit. Its refresh found that the parent still existed, and it was sent again.
After three refusals a commit protects its reads, but not that of a transaction with a table lock, which bypasses all locks.

**Fix.** Such a transaction now sends `ProtectReads` itself after three refusals. Its commit still bypasses row locks, because
their holders may be waiting for its table.

**Cost.** The parent's writers wait for one refresh.

**Test.** `StarvationTest.commitUnderATableLockProtectsItsReadOfAHotParent`.
