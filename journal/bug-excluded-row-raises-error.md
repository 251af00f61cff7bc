# A row that the query excludes raised an error

Found by an independent tester (a model). `SELECT percent FROM occupancy WHERE event_id = 1` failed with a division by zero
for another event. Casts in `WITH` queries and in join keys did the same.

**Cause.** A subquery's outputs, and the hash keys over them, were computed before the enclosing query's conditions, unless
those compared a plain column with a constant.

**Fix.** The conditions on that relation alone now come first, each after only the outputs that it reads, and before the hash
table is built.

**Cost.** A streamed `WITH` query with computed outputs evaluates those conditions twice. Conditions of joins and of further
enclosing queries still follow the outputs, as the manual states.

**Test.** The script `queries.sql` of `PostgresDifferentialTest`.
`PlanningTest.excludedRowStillRaisesAnErrorThroughTwoViews` shows what remains.
