# Two volatile calls got one value

Found by an independent tester (a model). `SELECT DISTINCT email, gen_random_uuid(), gen_random_uuid()` returned the same
UUID twice, so a secret token equaled a public ID.

**Cause.** Volatile keys are computed once, and every equal expression was replaced with the first.

**Fix.** Each item of the select list that is a key has its own value, and they are computed in the written order. A
comparison with PostgreSQL found more of the kind, which are fixed too: equal aggregates with a volatile `FILTER` shared a result; and an aggregate's `ORDER BY` or `DISTINCT`, and a window's key, called the function a second time. So did a key of `GROUP BY` that
recurred inside another expression; such a query is now bound again, with a column for the key.

**Cost.** None. The manual lists the remaining differences in the number of calls.

**Test.** The script `volatility.sql` of `PostgresDifferentialTest`, which also compares the number of calls.
