# A staged schema change made large statements retry without end

Found by an independent tester (a model).

**How it showed.** A block ran `TRUNCATE` and ten inserts of 1 MB, which also staged its catalog write. An autocommit `INSERT` of 12 MB into other keys of that table retried while the block was open, and logged 436 MB in 20 s.
With three such inserts, neither they, nor the block's `COMMIT`, nor an update of the parent table had ended after 120 s. A new table with a foreign key to the same parent caused the retries too.

**Cause.** The insert staged its reads of the definitions, which overlapped the block's catalog stage. The later of two stages loses unless it has locked the relation, and the catalog cannot be locked.
From the fourth attempt on, each insert also locked its tables, and passed those locks to the next insert.

**Fix.** A session's transaction keeps its first 4,096 point reads of the catalog in memory, and its commit validates them, as for a small transaction.
The three inserts now end within 3 s, the node logs 23 MB, and the `COMMIT` does not wait. They are serialized before the `TRUNCATE`, as small inserts are.

**Rejected, and not built.** Priority over catalog stages for the fourth attempt: a load would abort a long migration, and two such attempts could abort each other without end.

**Cost.** A committed schema change no longer discards a load's stages, unless it deletes or overlaps their rows. Such a load can get its `40001` at the commit instead of at its next flush.

**What remains.** Catalog writes, catalog scans and further point reads are still staged. Three query strings each created a table with a foreign key to the block's parent, and inserted 12 MB.
They retried for the 8 s that the block stayed open, and an update of the parent waited as long. The `COMMIT` ended that at once; by reading, it can still starve if it writes a table that they lock.
A fix needs a wait for another transaction's stage that takes part in deadlock detection. That was not attempted.

**Test.** `StagedSchemaChangeTest`. `StagedLockingTest.fourthAttemptDoesNotLoseToAStageInAnUnlockableRelation` is an expected failure for what remains.

**Later.** [The locks of a retry](../retry-locks.md#one-rule-for-cycles) fixed what remained, and its expected failures are ordinary tests now.
