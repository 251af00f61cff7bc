# A foreign key depended on the wrong one of two equal keys

Found by an independent tester (a model). A foreign key referred to a `UNIQUE` column that later became the primary key too.
`DROP CONSTRAINT ... CASCADE` of that key dropped the foreign key, and orphans were then accepted.

**Cause.** A foreign key did not record its index, and counted as using the first that fits, which is always the primary
key.

**Fix.** Catalog version 4 records whether a foreign key uses the primary key, and which unique indexes are newer than that.

**Failed attempts.** Keeping every foreign key that another index supports kept those that PostgreSQL drops. Relation IDs do not give the age of an
index, because nodes reserve them in blocks and a rewrite assigns new ones.

**Cost.** A new catalog version. A foreign key from an earlier one has no record, and stays until both keys are dropped.

**Test.** The script `migrations.sql` of `PostgresDifferentialTest`, and its `scenarioMatchesPostgres`.
