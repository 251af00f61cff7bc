# A lateral subquery reused volatile results

Found by an independent tester (a model). With `LEFT JOIN LATERAL`, consecutive rows with equal correlation values got the
same `nextval` and `gen_random_uuid()`, so tickets shared numbers. A correlated `WITH` query did the same.

**Cause.** Their results were cached for as long as the outer values stayed equal, whether or not they were volatile.

**Fix.** A volatile relation that refers to its own `FROM` clause is not cached. One that refers only to an enclosing query,
and such a `WITH` query, is cached for one execution of its query (`CacheReset`). Rejected: never caching those, which would
give one row different values within a join.

**Not a defined result.** An uncorrelated volatile subquery in a correlated join runs once here. PostgreSQL's plan decides: one such query returns
2, 2, 2, but 2, 3, 4 with `enable_material = off`. Running it for each execution was tried: of 14 queries, 6 then matched PostgreSQL and 5 stopped matching.

**Cost.** Such subqueries run once for each row, as in PostgreSQL.

**Test.** The script `volatility.sql` of `PostgresDifferentialTest`, which also compares the number of calls.
