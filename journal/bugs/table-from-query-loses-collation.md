# `CREATE TABLE AS` dropped a collation

**Found by** an independent tester (a model).

**How it showed.** The copy of a column with `COLLATE "C"` had the default collation, so `lower` and `ILIKE` gave other rows on the copy than
on the original, and a unique index on `lower(name)` got `23505`.

**Cause.** The planner derives collations beside its expressions, and a result column did not carry one.

**Fix.** A result column has its expression's derived collation, which `CREATE TABLE AS` declares.

**Test.** The end of `differential/collations.sql`, in `PostgresDifferentialTest.scriptMatchesPostgres`.
