# Where PostgreSQL itself gives both results

**Problem.** Four known differences from PostgreSQL were attributed to its plans, without evidence. One attempt to remove such a difference had
[lost rows](bugs/cascade-and-check-order.md). So each case was run on PostgreSQL 18.6 at `SERIALIZABLE`, with the same statements and logical contents under
different plans or physical orders, and on one node of Turnstile. Where PostgreSQL also gives Turnstile's result, the behavior stays.

"Sequential" sets `enable_indexscan`, `enable_indexonlyscan` and `enable_bitmapscan` to `off`. "Index" does so with `enable_seqscan`,
`enable_bitmapscan` and `enable_sort`. Each case is one block on new tables:

```sql
CREATE TABLE node (id int PRIMARY KEY, parent_id int REFERENCES node ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO node VALUES (1, NULL), (2, NULL);
CREATE TABLE seat (id int PRIMARY KEY, price int);
INSERT INTO seat SELECT n, n FROM generate_series(1, 5) n;
```

## Cascades in a self-referencing table

| Statements | Turnstile | PostgreSQL agrees | PostgreSQL gives `23503` |
|---|---|---|---|
| `INSERT INTO node VALUES (3, 4), (4, NULL); UPDATE node SET id = id + 10 WHERE id > 0`, with an index on `id DESC` | Row 13 refers to 14 | Index | Sequential |
| The same with the inserted rows swapped, without that index | Row 13 refers to 14 | Sequential | Index |
| `WITH d AS (DELETE FROM node RETURNING id) INSERT INTO node SELECT id + 10, 2 FROM d` | `INSERT 0 2`, and the table is empty | After an earlier `UPDATE node SET parent_id = NULL WHERE id = 1`, which only moves the row | Without it |
| The same with `FROM d JOIN generate_series(1, 2) g ON g = id` | Likewise | Merge join | Nested loop, hash join |

## Locks of rows that an enclosing condition excludes

The results are equal. The table has the keys that another session finds locked.

| Query | Turnstile | PostgreSQL agrees | PostgreSQL differs |
|---|---|---|---|
| `WITH c AS (SELECT id FROM seat FOR UPDATE) SELECT id FROM seat WHERE id IN (TABLE c) AND id = 2` | All | After an earlier `UPDATE seat SET price = 2 WHERE id = 2`, which only moves the row | 1 and 2 without it |
| The same with `ORDER BY id` in `c` | All | Only for the equivalent `price = 2` | 1 and 2, under each join method |
| `SELECT id FROM (SELECT id FROM seat WHERE pg_try_advisory_lock(id) INTERSECT SELECT id FROM seat) q WHERE id % 2 = 1`, with an index on `id % 2` | 1, 3 and 5 | Index | All, sequential |
| `SELECT * FROM (SELECT * FROM seat FOR UPDATE) q WHERE id + 0 * random() = 1` | All | **Under no plan tried** | 1 |
| `SELECT (SELECT id FROM (SELECT DISTINCT id FROM (SELECT * FROM seat FOR UPDATE) a) q WHERE id = g) FROM generate_series(1, 1) g` | All | **Under no plan tried** | 1 |

The second and the last two remain open bugs, whose [attempted fixes](bugs/locks-of-excluded-rows.md) broke other cases. Their excess locks delay writers, and hide rows
from `SKIP LOCKED`.

## The select list of a sorted cursor

`seat` has an index on `price`. The table has the result of the second `FETCH 1`.

| Cursor | Between the fetches | Turnstile | PostgreSQL agrees | PostgreSQL differs |
|---|---|---|---|---|
| `SELECT current_setting('app.id') FROM seat ORDER BY price` | `SET LOCAL app.id = 2`, after 1 | 2 | Index | 1, sequential |
| `SELECT (SELECT id FROM seat WHERE id = s.id / s.id FOR UPDATE) FROM seat s ORDER BY price` | `UPDATE seat SET price = 0 WHERE id = 1` | Null | Index, and sequential | 1, sequential with `cursor_tuple_fraction = 1` |

With `ORDER BY -price` and no index for it, PostgreSQL gave 1 for the first cursor, and Turnstile 2.

## A cursor after a lock wait

A writer has run `UPDATE seat SET price = 9 WHERE id IN (2, 5)`. A block declares `SELECT price FROM seat ORDER BY id`, fetches one row,
runs `SELECT price FROM seat WHERE id = 5 FOR UPDATE`, and fetches again.

| The writer commits | Turnstile | PostgreSQL, `SERIALIZABLE` | PostgreSQL, `READ COMMITTED` |
|---|---|---|---|
| Before the `DECLARE` | 1, 9, 9 | 1, 9, 9 | 1, 9, 9 |
| During the lock wait | 1, 9, 9 | 1, `40001` | 1, 9, 2; with `FOR UPDATE` in the cursor 1, 9, 9 |

This one depends on the schedule, and not on the plan. Turnstile gives the result that PostgreSQL gives for the same two transactions in serial order, because it moves the
snapshot only if every earlier read holds there. For the second schedule and a cursor without locks, PostgreSQL never gives it. Its results there are an error
and a mixture of two states. Imitating the error was rejected, because it would only fail transactions that are serializable.
