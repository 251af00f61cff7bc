# Three forms in PostgreSQL's dumps did not restore

Found by an independent tester (a model). `pg_dump` prints `VARIADIC ARRAY[...]` for the path of `jsonb_extract_path`,
`NULL::unknown` for a null argument, and `"*VALUES*"` in the `ORDER BY` of `VALUES`.

**Cause.** The parser knew neither the keyword nor the type, and `VALUES` had no name.

**Fix.** The array is read as the remaining arguments, the cast is skipped, and `VALUES` has that name.

**Cost.** None. Other uses of `VARIADIC` remain refused.

**Test.** The script `stored-expressions.sql` of `PostgresDifferentialTest`.
