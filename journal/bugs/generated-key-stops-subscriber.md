# A generated column in a key stops a PostgreSQL subscriber

**Found by** an independent tester (a model). **Open.**

**How it shows.** With the key `(bucket, id)`, where `bucket` is generated from `id`, the first `INSERT` stops the subscriber at every retry.
It works if the subscriber declares `bucket` as an ordinary column.

**Cause.** The stream includes every generated column of the replica identity, and a PostgreSQL subscriber refuses to receive a column that it
generates.

**What failed.** Omitting such a column when the rest of the identity determines it, as PostgreSQL 15 does, passed the reproduction, which only
inserts. A second tester (a model) then showed that it was worse, and it was reverted:

| Subscriber | With the column | Without it |
|---|---|---|
| PostgreSQL, the same table | Stops at the first `INSERT` | Stops at the first `UPDATE`, because it lacks a column of its own key |
| PostgreSQL or Turnstile, an ordinary column | Works | Stops with `23502` |
| Turnstile, the same table of 200,000 rows | Applies 3,000 updates in 0.2 s | Scans the table for each, and needs over 30 s |

No message satisfies the first subscriber. PostgreSQL 18 refuses updates and deletions on such a published table, which would stop an
application at its upgrade.
