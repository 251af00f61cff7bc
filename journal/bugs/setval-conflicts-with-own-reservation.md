# A lone block conflicted with its own `nextval`

Found by an independent tester (a model), as a regression of [the fix for repeated values](setval-in-block-repeats-values.md).
`BEGIN; SELECT setval('s', nextval('s') + 50) FROM r WHERE id = 1 FOR UPDATE; COMMIT` got `40001` in 15 of 30 attempts, without any other session.

**Cause.** A block's first locking statement requests its read index before it runs. `setval` moved to that index, which precedes the reservation of its own `nextval`, and read the old counter.

**Fix.** `setval` replaces that read index first.

**Cost.** One round trip for such a statement.

**Test.** `SessionActivityTest.firstLockingStatementDoesNotConflictWithItsOwnNextval`.
