# Six small differences in expressions and time zones

**Found by.** An independent tester (a model).

**How it showed.** A row with a `real` matched an `IN` list that PostgreSQL does not match. `SET TIME ZONE 16` had the opposite sign. `SET TIME ZONE
'EST'`, `AT TIME ZONE` with an interval, and `IS DISTINCT FROM NULL` on `json` were rejected. `N'abc'` got a misleading error.

**Cause.** Rows took the list's common type; a number above 15 was read as a POSIX offset; the JDK omits three zones; the others were missing.

**Fix.** Each now behaves as in PostgreSQL. `N'abc'` gets `0A000`, like the type `nchar`, which the manual does not list.

**Cost.** None. Offsets above 18 hours are refused, as the JDK has none.

**Test.** The last lines of `expressions.sql`, `sessions.sql` and `unsupported.sql` in `PostgresDifferentialTest`
