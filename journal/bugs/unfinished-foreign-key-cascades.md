# A foreign key that failed to be added had already cascaded

Found by an independent tester (a model). During an online `ADD FOREIGN KEY ... ON DELETE CASCADE`, another session deleted a
parent. The statement then failed or was canceled, so the key never existed, but the child rows were gone.

**Cause.** The change declares its key as `NOT VALID`, and writers run the actions of such a key, as PostgreSQL does for one
that a user has committed.

**Fix.** The declared constraint is marked as provisional, by the sign of its ID, so the stored format is unchanged. While it
is, a write that finds rows for `CASCADE` or `SET NULL` fails with `55006`. Rejected: waiting, which would never end after a
failure of the node that runs the change; and skipping the action, which leaves an orphan among the rows that were already
checked.

**Cost.** Such writes fail for the duration of the change, where PostgreSQL makes all writes wait. A key that 0.3.0 left
behind has no mark, and acts as `NOT VALID`.

**Test.** `OnlineSchemaChangeTest.unfinishedForeignKeyChangesNoRow`.
