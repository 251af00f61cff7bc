# An `IN` list with a column selected wrong rows

**Found by.** An independent tester (a model).

**How it showed.** `rate IN (0.1, 0.2, quantity)` omitted the `real` 0.1. Beside a column, a timestamp literal lost its offset, and `char(n)` compared differently.

**Cause.** PostgreSQL converts the elements without a column of the query to a common type, and compares the others one by one. Only volatile lists were split so.

**Fix.** `ComparisonBinder` splits every list whose columns do not fit the common type. Columns of enclosing queries count as constants.

**Cost.** Indexes and checks of earlier releases with such a list [need attention](upgrade-changes-indexed-values.md).

**Test.** `mixed_lists` in `expressions.sql` of `PostgresDifferentialTest`
