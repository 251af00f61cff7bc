# Planning and some functions ignored cancellation

Found by an independent tester (a model). Five statements ran for minutes despite `statement_timeout`, a cancel request and
`pg_terminate_backend`: 100,000 conditions, 30,000 aggregates, `?&` on large arrays, input of an array of long numbers, and `LIKE`
with short retries.

**Cause.** The planner and the code of the types have no execution context, so they could not check. `LIKE` checked only after a
long partial match. `?&` and the removal of planned conditions were quadratic.

**Fix.** `CancellationChecks` holds the check of the running step in a scoped value. The planner calls it for each node and each
comparison of expressions, and the types for each operation on a large value. The cleanup of a failed online schema change runs
without it. `LIKE` counts its steps, and the two quadratic loops use sets.

**Cost.** A test of the size for each comparison of values. One operation on one value, such as parsing 131,072 digits, is still
not interrupted.

**Tests.** `ExpensiveStatementTest.endsAtTheStatementTimeout`, `planningEndsAtTheStatementTimeout` and
`plansManyConditionsAndFindsManyJsonKeys`.
