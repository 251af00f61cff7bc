# A rename ended another table's primary key build

Found by an independent tester (a model). Renaming any relation made the online `ADD PRIMARY KEY` of an unrelated table, and
its writers, fail with `40001`.

**Cause.** A rename stores each table whose expressions change. It compared the table with an edited copy, and every edit
drops the pending indexes, so such a table always differed. `RENAME VALUE` did the same.

**Fix.** Both compare without the pending indexes.

**Cost.** None.

**Test.** `OnlineSchemaChangeTest.changeContinuesAfterAChangeThatDoesNotInvalidateIt` and
`primaryKeyContinuesAfterALabelOfAnotherTableIsRenamed`.
