# An unfinished primary key could be neither seen nor dropped

Found by an independent tester (a model). After its node was killed, an online `ADD PRIMARY KEY` still rejected duplicates
and nulls, but no catalog listed it.

**Cause.** The key is kept apart from the table's indexes until it is published, and the catalogs and `DROP CONSTRAINT` read
only those.

**Fix.** `pg_class`, `pg_index` and `pg_constraint` list it, with `indisvalid` and `convalidated` false, and `DROP
CONSTRAINT` removes it with its copied rows. An unfinished unique constraint now has `convalidated` false too.

**Cost.** None.

**Test.** `OnlineSchemaChangeTest.unfinishedPrimaryKeyIsListedAndCanBeDropped`.
