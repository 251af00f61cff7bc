# Volatile calls ran more or less often than in PostgreSQL

Found by an independent tester (a model), and by the generated differential test. `nextval` took other values left of `IN`, in window functions,
beside a set-returning function, inside an item with an equal `ORDER BY` key, and in a `WITH` query that was not read to its end.

**Cause.** Each operator chose its own time to evaluate an expression, which only a volatile one can show.

**Fix.** Plans with volatile calls follow PostgreSQL's executor. Others are unchanged.

| Construct | Now |
|---|---|
| `IN` | The left side runs once for all elements that read no column, and again for each other one. A comparison with the constant `NULL` runs nothing. |
| Window functions | An argument runs each time that the function reads it, in the window's order. Aggregates with one frame alternate for each input row. |
| Set-returning functions | They follow a sort that does not use them. Adjacent items run once more at the end of each set. |
| A sort or window key inside an item | The item is bound again, and reads the key's column. |
| `WITH` | A row is computed when the first scan reads it, so `LIMIT 1` takes one value or advisory lock. |

**Cost.** Beside a set-returning function, `nextval` now skips a value for each input row. What PostgreSQL decides by cost can still differ, so the
generator has no volatile join conditions, and no volatile subquery beside a sort.

**Test.** `PostgresDifferentialTest.generatedVolatileCallsMatchPostgres`, `scenarioMatchesPostgres`, and the script `volatility.sql`.
