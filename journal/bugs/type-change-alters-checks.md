# A type change altered or skipped a check

Found by an independent tester (a model). After a change from `text` to `char(3)`, `CHECK (a IN ('x ', 'y'))` accepted `'x'`.
A change that kept the type did not evaluate a check that depends on the time zone. Seeds 27, 112 and 148 of the generated
type changes showed such differences.

**Cause.** A stored `IN` list took the common type of its elements and the new column; PostgreSQL stores `= ANY` of a typed
array. And checks were evaluated only for another type.

**Fix.** A type change writes the casts that keep the type of each list, and evaluates the checks on its column that are not
immutable.

**Cost.** Widening a column reads the table if such a check uses it.

**Test.** The script `stored-expressions.sql` of `PostgresDifferentialTest`. `generatedTypeChangesMatchPostgres` now also
runs the three seeds.
