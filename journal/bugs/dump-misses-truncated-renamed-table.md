# `log dump --table` omitted commits before a truncation and a rename

Found by an independent tester (a model). After `DELETE`, `TRUNCATE` and `RENAME`, a dump with the new name printed neither the deletion nor a warning.

**Cause.** `TableNames` linked names by relation ID, and `TRUNCATE` gives the table a new one.

**Fix.** The archive stores each relation's table ID, and a rename adds the new name to the table's earlier relations. Linking by name would also link a dropped table to a new one.

**Cost.** Two more fields for each relation in the unreleased version 2 of `table-names`.

**Test.** `ArchiveTest.dumpSelectsTheCommitsBeforeATruncationByALaterName`.
