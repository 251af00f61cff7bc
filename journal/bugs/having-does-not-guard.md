# `HAVING` did not guard an aggregate's argument

Found by an independent tester (a model), also in 0.3.0. `SELECT g, sum(4 / g) FROM t GROUP BY g HAVING g <> 0` gave `22012`, where PostgreSQL returns rows.

**Cause.** PostgreSQL moves a conjunct without aggregates to `WHERE`. Here it ran after the aggregation.

**Fix.** Such a conjunct, if it has no subquery and neither it nor a key is volatile, also filters the aggregation's input. It stays in `HAVING`, because a query without keys returns a row for no input.

**Rejected.** Adding it to the join's conditions would change plans, and the number of volatile calls in `WHERE`.

**Second fix.** `NOT (a OR b)` in `HAVING` counts as two conjuncts, and a correlated `SELECT` without `FROM` suppresses an error if another condition is false, as a scan does.

**Third fix.** A condition on the plain key columns of a subquery, view or `WITH` query is repeated directly below its `GROUP BY` or `DISTINCT`, which
changes no scan or join. One that could distinguish equal keys, such as 1.0 and 1.00, is not. A `HAVING` conjunct on outer rows or parameters suppresses the
data errors of `WHERE`.

**Open.** A guard on a computed key, or a comparison with an outer row, stays above the grouping. The latter would invalidate the subquery's cached rows.

**Not guards.** In 36,000 random queries, 77 got `22012` where PostgreSQL returned rows. None of the 42 shortest tested its divisor against zero before
dividing: PostgreSQL had reordered or folded unrelated conditions, or chosen another join order.

**Cost.** One evaluation of the conjunct for each input row.

**Tests.** `guards.sql` in `PostgresDifferentialTest`. `ExcludedRowEffectsTest.someGuardsStillFollowTheDataError` is expected to fail.
