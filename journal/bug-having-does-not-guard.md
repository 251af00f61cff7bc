# `HAVING` did not guard an aggregate's argument

Found by an independent tester (a model), also in 0.3.0. `SELECT g, sum(4 / g) FROM t GROUP BY g HAVING g <> 0` gave `22012`, where PostgreSQL returns rows.

**Cause.** PostgreSQL moves a conjunct without aggregates to `WHERE`. Here it ran after the aggregation.

**Fix.** Such a conjunct, if it has no subquery and neither it nor a key is volatile, also filters the aggregation's input. It stays in `HAVING`, because a query without keys returns a row for no input.

**Rejected.** Adding it to the join's conditions would change plans, and the number of volatile calls in `WHERE`.

**Second fix.** `NOT (a OR b)` in `HAVING` counts as two conjuncts, and a correlated `SELECT` without `FROM` suppresses an error if another condition is false, as a scan does.

**Open.** A guard outside a subquery with `GROUP BY` or `DISTINCT` does not move below it, and one in `HAVING` does not guard `WHERE`. Both would change the plans of plain queries.

**Cost.** One evaluation of the conjunct for each input row.

**Tests.** `guards.sql` in `PostgresDifferentialTest`. `ExcludedRowEffectsTest.someGuardsStillFollowTheDataError` is expected to fail.
