# A new schema inherited `USAGE` from its name

Found by an independent reviewer (a model), by reading. A role without `USAGE` on a schema could call `nextval` on its sequence by a text
name, resolve its names to `regclass`, and had it as `current_schema()`. A name that should have skipped that schema got `42501` instead.
The object's own privilege was still required, and a plan that names the schema was refused.

**Cause.** A node remembers a passed check of `USAGE` by the schema's name, until the next revocation. The check passed for a schema that did
not exist yet, and `DROP SCHEMA` was no revocation. `SET SCHEMA` had been made one, which covered only the cached plans of a moved table.

**Fix.** An absent schema fails the check, and the resolver reports the object as undefined. Whatever removes a schema's name is a
revocation. `SET SCHEMA` no longer is.

Counting `CREATE SCHEMA` as the revocation would be one line, but then concurrent migrations that each create a tenant's schema would conflict.

**Cost.** Concurrent transactions that drop schemas conflict with each other, as all revocations do. An open transaction of a role gets
`42501` for a schema that was dropped or renamed after its snapshot; PostgreSQL gives `42P01`.

**Test.** `RevocationTest.newSchemaInheritsNoUsageFromItsName`, two of whose three cases failed.
