# What a publication's name denotes along the log

## Problem

A stream reads old log with names from today. It silently [skipped a backlog](bugs/renamed-publication-skips-backlog.md) after a rename or
with a newer publication (100 of 100 orders), and [missed a drop](bugs/recreated-publication-omits-changes.md) that was staged or overwritten.
PostgreSQL 15 reads its catalog as of each change. A node has only the present one.

The error must also come *before* the omitted change. Afterward a keepalive has let the consumer confirm it, and the older publication can no
longer deliver it.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| How to log a statement | A new entry type: it needs its own path through savepoints and stages | A row change of a table that no publication has. 0.4.0 would skip it and count its LSN, but like every new record it waits for `finalize`. |
| Whether a name existed at the stream's position | Matching the present ID, which skips the backlog of a recreated publication. A creation position in the catalog, which a transaction does not know before its commit, and old publications lack. Failing at the creation event, which is too late. | Read ahead to the first entry with that name. It also works on the log of 0.4.0. |
| When to read ahead | At every start, which reads a whole backlog twice if a publication is idle | Only when a logged change is about to be omitted, or an unlogged one is of its present tables, or the catalog lacks the name; at most once for each name and stream. A delivered change settles its names without it. |
| A drop and a creation in one transaction | Always an error, which breaks migrations that work | An error only if the transaction changed rows in between, and changed one of the publication's tables at all. Each event has the transaction's change count. |
| A new publication beside an older one | An error for any earlier change, as in PostgreSQL 15, which stops a subscriber that only adds a table | An error only for a logged change of its tables that no other requested publication selects. An unpublished table has no consumer to fall behind. |

## Wrong guesses

Only the dropped publication's tables, and the present ones, were compared with a transaction's changes. A second tester (a model) lost the
first rows of a table that was created between the drop and the creation, and the backlog of a table that the publication had lost since. A
creation now logs its tables too.

The change count first came from the commit's row counts alone. Those include the insertions of a table rewrite, so `DROP PUBLICATION`,
`ALTER COLUMN TYPE` and `CREATE PUBLICATION` failed the stream. Rewrites are now excluded, and truncations included.

## Limits

- For commits under cluster version 1, only the net writes of a publication's key are known. A drop that such a transaction hides stays
  unnoticed, and its `SET (publish)` looks like a creation, which can give a needless `42704` to a stream that starts before it.
- By reading, a rename or creation in a staged transaction under cluster version 1 can still hide the backlog, because its key is written later.
- A stream starts with a scan of the catalog's tables.
