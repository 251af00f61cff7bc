# Schemas, and catalog lookups by OID

## Problem

The catalog was keyed by bare name. Two of eight public shop schemas, Drizzle and both job queues stopped at `CREATE SCHEMA`.
Each statement that touched a system table decoded the whole catalog, because only that could map an OID to an object. At 2,000 tables,
20 concurrent lookups of one table's columns got `53200`, and `pg_dump`, which asks once for each sequence, was quadratic.

## Names

| Option | Result |
|---|---|
| Entries keyed by ID, a name index, and references by ID | Not built. A plan would depend on two keys for each table, and all four releases' entries and stored texts would need converting. Expressions are text, so renames would still rewrite them. |
| Keyed by (schema, name); look each schema of the path up | An earlier attempt. The default path begins with `$user`, so each statement of the sale read one more, absent, key. |
| One key for a name, with the entries of all schemas | One read, but with a schema for each tenant one tenant's DDL conflicts with all others. |
| **Keyed by (name, schema), and a flag in `public`** | Chosen. |

An entry of `public` keeps its key and its encoding, so nothing is converted. Its version byte says whether another schema has ever had that name.
While none has, the name resolves alike under every path that contains `public`: the plan depends on that one key, and all users share it.
Creating `tenant.seats` sets the flag once, which invalidates those plans. Other plans are pinned to their path.

Stored text has the path `public`. The parser qualifies its types and `regclass` literals, because `nextval` would otherwise follow the session's path.

The price of references by name is that `ALTER SCHEMA RENAME` rewrites each of the schema's entries.

## Lookups

`CatalogIndex` maps OIDs, schemas and referenced names to entries. A scan of a system table takes an equality on an OID or a name as a lookup, also from
the outer side of a join. A lookup returns a superset, and the filter stays, so a missing key column costs only time. A name or a referenced OID can select many objects,
so those are used only with constants; a join on them hashes the whole table as before.

Constraints and defaults have no IDs. Their OIDs were hashes, made unique by loading everything. At 15,000 constraints in 2^30 values a collision has a
probability of 10%, which would break `pg_dump`. So the writer resolves collisions, and stores only the exceptions.

A node indexes the entries of earlier releases once, in the background. Until then lookups scan.

## Results

CPU milliseconds for one query, with tables of 20 columns and `--memory 1GiB`. The first column includes warm-up.

| Query | 20 tables | 2,000 tables |
|---|---|---|
| `'t'::regclass::text` | 1.9 | 1.1 |
| `pg_attribute` of one table | 2.2 | 1.2 |
| `information_schema.columns` of one table | 3.9 | 2.2 |

`CatalogLookupTest` requires equal read counts at two sizes. `LIKE` and `~`, which JDBC's metadata and psql's `\d` use for their first query, still read the whole catalog.

`pg_dump` of such tables, each with a sequence, two indexes and a grant; the second of two runs on one node with `--memory 1GiB`:

| Tables | 500 | 2,500 | 5,000 |
|---|---|---|---|
| CPU seconds of the SQL threads | 1.6 | 5.8 | 11.9 |
