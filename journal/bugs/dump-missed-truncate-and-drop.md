# `log dump --table` found no `TRUNCATE` or `DROP TABLE`

Found by an independent tester (a model). That happened if the archive began after the statement, as the runbook for undoing a mistake allows.

**Cause.** The archive takes table names from the present catalog, in which a truncated table has a new relation ID and a dropped one has none.

**Fix.** The commit that clears a relation also redefines or deletes its catalog entry. For an unnamed relation, the dump shows these entries as its
possible names, and `--table` matches any of them. It does not guess one, because dropping an index looks the same. If `--table` excludes other
records of unnamed relations, a warning names them.

**Cost.** A `DROP INDEX` from before the archive can be listed too.

**Test.** `BackupTest.dumpFindsATruncateAndADropThatPrecedeTheFirstCatalogRead`.
