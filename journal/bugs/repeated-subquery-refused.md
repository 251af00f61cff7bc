# A repeated subquery did not match itself

Found by an independent tester (a model). Django repeats a subquery of the select list in `GROUP BY`, or in `ORDER BY` under
`DISTINCT`, and got `42803` or `42P10`. So did window calls, set-returning calls and ordered aggregates.

**Cause.** Each mention had a slot of its own, and expressions are compared by slot.

**Fix.** Two subqueries in one scope are equivalent if their syntax is equal; the literals that were compared are pinned in
the cached plan. Equal calls that are not volatile share a slot.

Two references with different qualifiers are equal if they resolve to the same column.

**Cost.** None. As in PostgreSQL, a repetition with other aliases is not recognized.

**Test.** The script `queries.sql` of `PostgresDifferentialTest`.
