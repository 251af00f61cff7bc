# An aggregate called a volatile group key again

Found by an independent tester (a model). `SELECT sum(nextval('s') % 2) FROM t GROUP BY nextval('s') % 2` took two values for
each row, and so had other groups and sums than in PostgreSQL.

**Cause.** A volatile key was shared with the clauses after the grouping, but not with the inputs of aggregates.

**Fix.** The arguments, `FILTER` and `ORDER BY` of an aggregate read the key's column too.

**Cost.** None.

**Test.** The script `volatility.sql` of `PostgresDifferentialTest`.
