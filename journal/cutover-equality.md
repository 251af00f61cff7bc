# Equality at the moment of the switch

## Problem

The comparison can take hours, and precedes the pause. Testers (models) lost rows with exit code 0 through changes that no stream carries.
The way back compared only after the switch.

## Options

| Option | Result, by reasoning |
|---|---|
| Compare everything in the pause | The pause would grow with the data. |
| Hold locks from the snapshot to the pause | A lock against `ATTACH` also stops vacuums for hours, and none protects a publication. |
| Reject schema changes by an event trigger for that time | It needs a superuser, and stays on a live database after a kill. It is used only in the pause. |
| Refuse partitioned tables and the like | They work today. |
| **A fingerprint for each table and side, read in the compared snapshots** | Chosen. A table whose fingerprint differs in the pause is compared there, or the pause times out. |

In PostgreSQL the fingerprint has each partition's OID and `relfilenode`, and the `xmin` of its rows in `pg_attribute`, `pg_inherits`, `pg_enum`
and the publication's catalogs. The `xmin` shows a change that was reverted, such as a detachment around an update.

Turnstile's catalog has no such trace. Its `pg_class.relfilenode` now shows a rewrite. For a publication that loses a table and regains it, a
stored revision would have changed a format and waited for `finalize`. Instead, a node refuses to alter the migration's publication while
a view exists, which the return creates before its snapshots. A node of 0.4.0 does not.

PostgreSQL's subscriber cannot stop at an LSN, so the way back opens both snapshots in a first pause, and switches in a second.

## Limits

- Without a superuser in PostgreSQL, and always in Turnstile, a schema change between the pause's last check and the decision is accepted. It has
  the same effect as one directly after the cutover.
- An operator who writes on the following side during the comparison, through `READ WRITE` or the fence's bypass, is not noticed.
- `--skip-comparison` skips the fingerprints too.

## Cost

The pause reads both catalogs once more. A large table that is rewritten during the comparison makes the cutover time out, and it must be repeated.

**Test.** `CutoverSchemaChangeTest`, on PostgreSQL 15 and 18.
