# A row that the query excludes raised an error

Found by an independent tester (a model). `SELECT percent FROM occupancy WHERE event_id = 1` failed with a division by zero
for another event. Casts in `WITH` queries and in join keys did the same.

**Cause.** A subquery's outputs, and the hash keys over them, were computed before the enclosing query's conditions, unless
those compared a plain column with a constant. PostgreSQL merges the subquery into the enclosing query.

**Fix.** The conditions on that relation alone come first. If an output still fails with a data exception, its slot holds the error, which
is thrown when the column is read. A filter throws it only if none of its other conditions excludes the row, and a condition that was
copied into a subquery passes such a row on.

A subquery in an output is treated alike, also if it returns too many rows. It runs again for the next row, so a cached result and a partly read
`WITH` query keep their error and throw it again. Otherwise the first would be computed for each row, and the second would skip the row that failed.

**Failed attempts.** Moving conditions alone did not cover joins, `CASE`, `UNION ALL` or a second view.

**Cost.** A class check for each read of a column. A streamed `WITH` query with computed outputs evaluates its conditions twice. An output that
contains a volatile or locking subquery, or is beside a volatile one, still fails at once.

**Test.** The script `queries.sql` of `PostgresDifferentialTest`, and `PlanningTest.excludedRowRaisesNoErrorThroughTwoViews`.
