# A cast in a `SET` that applied to no row failed the statement

Found by an independent tester (a model), before any release had it.

**How it showed.** `UPDATE holds SET expires = ?::date WHERE ? <> ''` with two empty strings gave `22007`. PostgreSQL and 0.3.0 update no row. Upserts failed too.

**Cause.** [Constants in `SET`](unchecked-constants.md) are evaluated when the statement starts. That used the immutability rule of indexes, which accepts conversions between text and dates, times, intervals or arrays.
PostgreSQL declares most of these stable, and evaluates them only for a row. `INSERT ... SELECT` has used the same rule since before 0.3.0.

**Fix.** Folding has its own rule, `Immutability.isFoldable`, which excludes these conversions, also inside `||`. Indexes accept what they did.
The new test showed one more difference: beside a volatile call in `INSERT ... SELECT`, a typed constant is now converted to its column's type only for a row.

**Cost.** These conversions run for each row.

**Test.** `PostgresDifferentialTest.stableConversionIsEvaluatedOnlyForARow`.
