# A change to an unrelated object failed a block

Found by an independent tester (a model). A block ran `SET CONSTRAINTS name`, `DROP TABLE`, `DROP COLUMN` or a rename.
Another session created any table or called `setval`, and the block got `40001`.

**Cause.** These statements search the whole catalog for the objects that refer to theirs, in a tracked scan.

**Fix.** Storing a table or a view also writes a key for each object that it refers to. The search is now untracked, and
tracks only the keys of its own object, so it conflicts with exactly the entries that do or will refer to it. Entries of
earlier releases need no keys, because the search itself still reads the catalog. `SET CONSTRAINTS` tracks the tables that it
finds.

**Cost.** One small key for each reference. `RENAME VALUE` tracks indirect references too, because a view can use a label without
naming its type.

**Test.** `ConcurrentSchemaChangeTest.blockDoesNotConflictWithChangesToUnrelatedObjects` and
`changeConflictsWithANewReferenceToItsObject`.
