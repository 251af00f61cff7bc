# Two clients ended each other's index builds

Found by an independent tester (a model). Two instances of an application retried `CREATE INDEX IF NOT EXISTS`, and the index
never came to exist.

**Cause.** Each statement took the unpublished index for the remains of a crash, and replaced it.

**Fix.** A statement continues an unpublished index, unique constraint or primary key with an equal definition. Both then
write the same entries. The statement that does not publish runs again, and so skips the index or reports that it exists.
Rejected: waiting for the other build, whose node may have failed.

**Cost.** Both statements do all the work. If one is canceled, the other gets `40001`. Different statements on one table can
still end an `ADD PRIMARY KEY`.

**Test.** `OnlineSchemaChangeTest.equalStatementsShareOneBuild`.
