# After `ROLLBACK TO` undid a sequence change, the block conflicted with its own `nextval`

Found by an independent tester (a model).

**How it showed.** One session ran `ALTER SEQUENCE` or an advancing `setval` after a savepoint, rolled back to it, inserted a row with `nextval` and committed. Every attempt got `40001`.

**Cause.** The change reads the sequence's counter, so that it cannot commit after a later reservation. The rollback discarded the change but kept the read, and the next `nextval` reserved a block.

**Fix.** That read uses `Transaction.getRevocably`, and a rollback to an earlier savepoint ends its validation. It has its own entry in the read set, so any other read of the key is still validated.
It is never staged, because a staged read lasts until the transaction ends. A change that is not rolled back conflicts as before.

**Rejected.** Reading the counter only at commit: a starving transaction protects its reads after each statement.

**Cost.** One entry in the read set for each change. No format changes.

**Tests.** `SequenceTest.rolledBackChangeDoesNotConflictWithLaterReservations` and `changeBesideARolledBackOneConflictsWithALaterReservation`, and `StagingTest.rollbackDiscardsOnlyTheLaterRevocableReads`.
