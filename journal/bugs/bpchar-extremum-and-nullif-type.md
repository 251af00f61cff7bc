# `min` and `max` of equal `bpchar` values, and the type of `nullif(time, interval)`

Found by an independent tester (a model), also in 0.3.0. The aggregates returned the last value's padding, and `nullif` had the type `time`.

**Cause.** Both followed PostgreSQL's rule for other types. It keeps the first of two equal `bpchar` values, and converts a `time` to compare it with an `interval`.

**Fix.** Both now do the same. **Cost.** None.

**Test.** `expressions.sql` in `PostgresDifferentialTest`.
