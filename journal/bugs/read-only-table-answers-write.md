# A read-only table answered writes from its stale copy

**Found by.** An independent tester (a model), whose clients wrote to both sides of a migration.

**How it showed.** While `migrate start` copied, Turnstile answered 364 updates of rows that had not arrived yet with `UPDATE 0`. An application
that tries PostgreSQL after `25006` would have taken those rows for absent. `ON CONFLICT DO NOTHING` and `23505` followed the stale rows too.

**Cause.** `READ ONLY` was checked for each changed row, after the scan and the unique checks.

**Fix.** `INSERT`, `UPDATE`, `DELETE` and `COPY` check it before they read, as PostgreSQL's side does with its statement trigger. A cascade into a
read-only table is now refused even if it matches no row.

**Test.** `ReadOnlyTableTest`
