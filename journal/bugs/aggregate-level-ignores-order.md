# An aggregate's `ORDER BY` did not decide its query level

Found by reading, also in 0.3.0. `SELECT (SELECT array_agg(1 ORDER BY g)) FROM generate_series(1, 2) g` returned two rows, where PostgreSQL returns one.
`array_agg(outer_column ORDER BY inner_column)` got `0A000`.

**Cause.** An aggregate belongs to the innermost query whose columns it reads. Only its arguments and `FILTER` were searched for them.

**Fix.** Its sort keys count too. The second form now works. The first gets `0A000`, like every aggregate of an enclosing query in 0.3.0.
An independent tester (a model) had noticed that the manual did not list that refusal; it does now.

**Cost.** A stored view with the first form gets `0A000` instead of wrong rows.

**Test.** The last statements of `queries.sql` and `unsupported.sql` in `PostgresDifferentialTest`.
