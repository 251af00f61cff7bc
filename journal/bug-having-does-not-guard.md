# `HAVING` did not guard an aggregate's argument

Found by an independent tester (a model), also in 0.3.0. `SELECT g, sum(4 / g) FROM t GROUP BY g HAVING g <> 0` gave `22012`, where PostgreSQL returns rows.

**Cause.** PostgreSQL moves a conjunct without aggregates to `WHERE`. Here it ran after the aggregation.

**Fix.** Such a conjunct, if it has no subquery and neither it nor a key is volatile, also filters the aggregation's input. It stays in `HAVING`, because a query without keys returns a row for no input.

**Rejected.** Adding it to the join's conditions would change plans, and the number of volatile calls in `WHERE`.

**Open.** A guard outside a subquery with `GROUP BY` or `DISTINCT` does not move below it. One in `HAVING` does not guard `WHERE` or leave a `NOT` that also covers an aggregate, and a `SELECT` without `FROM` evaluates its conditions in their order.

**Cost.** One evaluation of the conjunct for each input row.

**Tests.** `guards.sql` in `PostgresDifferentialTest`. `ExcludedRowEffectsTest.someGuardsStillFollowTheDataError` is expected to fail.
