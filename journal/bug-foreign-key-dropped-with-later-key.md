# A foreign key was dropped with an unrelated primary key

Found by an independent tester (a model). A foreign key referred to a `UNIQUE` column that later became the primary key too.
`DROP CONSTRAINT ... CASCADE` of that key dropped the foreign key, and orphans were then accepted.

**Cause.** A foreign key does not record its index, and counted as using the first that fits, which is always the primary
key.

**Fix.** Dropping a primary key keeps the foreign keys that another unique index supports. Rejected: storing the index, which
existing keys would still lack.

**Cost.** If the primary key is the older of the two, PostgreSQL drops the foreign key or refuses, and Turnstile keeps it.

**Test.** The script `migrations.sql` of `PostgresDifferentialTest`.
