# An online change failed after a rename, but stayed in force

Found by an independent tester (a model). A table, a constraint, an index or an enum label was renamed during an online
change. The change got `40001`, yet its constraint remained, and later cascaded deletions.

**Cause.** Each step, and the removal after a failure, searched for the table and the constraint by name, and for the index
by its whole definition. Finding nothing, the removal did nothing.

**Fix.** They are found by ID, and each step uses their present definition, so the change continues. If another session
validates the constraint meanwhile, the change succeeds.

**Cost.** After its table is renamed, each step of the change scans the catalog.

**Test.** `OnlineSchemaChangeTest.changeContinuesAfterAChangeThatDoesNotInvalidateIt`,
`indexContinuesAfterALabelInItsPredicateIsRenamed` and `failedChangeOfARenamedTableIsRemoved`.
