# New tables and sequences accepted writes while Turnstile followed

**Found by** an independent tester (a model).

**How it showed.** After `migrate start`, a sequence was created on both sides, and both returned the same `nextval`. A new table accepted rows
in Turnstile until `REFRESH PUBLICATION`, which then refused it.

**Cause.** Only the commands closed objects, and they run at other times than a schema change.

**Fix.** While the subscription `turnstile_migration` exists, `CREATE TABLE` and `CREATE SEQUENCE` close their objects in their own transaction,
and record them with the subscription. Its drop, the cutover's last step, opens those that the cutover has not. Only the last option was built.

| Option | Result |
|---|---|
| Let the worker poll PostgreSQL's catalog | Leaves an interval, and the following side gets a table first. |
| Close every new object | A cluster can receive several databases in turn. The first application's new tables would reject its writes. |
| Close without a record | An object that only Turnstile has would stay closed after the cutover. |
| **Close an object if the cluster, or its schema of the migration, has no writable table** | Chosen. It needs no phase, because the decision makes the tables writable. |

**What failed.** In the first version `ALTER SEQUENCE` continued from the closed sequence's limit, as an independent tester (a model) found. A wider
type opened it, and another increment kept it closed after the cutover. It now moves to its new limit.

**Cost.** Each creation reads one more key, and during a migration scans the catalog's tables. A subscribed table whose default uses a new
sequence that PostgreSQL lacks stops the subscription until `ALTER SEQUENCE ... RESTART`.

**Inherent.**

- In a schema that another application writes too, nothing tells whose a new object is.
- PostgreSQL runs no event trigger for `EXPLAIN ANALYZE CREATE TABLE AS`, and only a superuser can create one at all. Its other hooks need a
  compiled extension. Revoking `CREATE` binds no superuser, and would stop the documented steps for a new table. Such a table exists only in
  PostgreSQL, and no step of the migration deletes its rows.

**Tests.** `CutoverSchemaChangeTest.newSequenceIsClosedInTurnstileAtOnce` and `newTableOfAnotherApplicationAcceptsWrites`. The first, and
`UnprivilegedMigrationTest`, each have an assertion on PostgreSQL that is expected to fail.
