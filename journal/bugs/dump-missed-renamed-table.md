# `log dump --table` omitted the commits before a rename

Found by an independent tester (a model). After a table's rename, `--table` with its former name found a `DELETE` only if the dump included the
`CREATE TABLE`, and with its new name only if it did not.

**Cause.** The archive stored only each relation's last name, and the dump replaced it with the names in the commits that it read.

**Fix.** The archive also stores each former name with the position of its rename. `--table` selects a commit by the table's name then, or any later
one. For a schema change before the archive's catalog read, the other names in that commit are stored as possible ones. Reading the whole archive for
each dump would miss pruned and older tables.

**Cost.** `table-names` has version 2. Version 1 has no former names, so a rename that an earlier release archived needs a dump from the
`CREATE TABLE`, or the new name.

**Test.** `ArchiveTest.dumpSelectsTheCommitsBeforeARenameByEitherName`.
