# `log dump --table` omits commits before a truncation and a rename (open)

Found by an independent tester (a model). After `DELETE`, `TRUNCATE` and `RENAME`, a dump with the new name printed neither the deletion nor a warning.

**Cause.** `TableNames` links names by relation ID, and `TRUNCATE` gives the table a new one.

**Fix.** None has been tried.

**Test.** The expected failure `ArchiveTest.dumpSelectsTheCommitsBeforeATruncationByALaterName`.
