# Checks and rewrites recomputed stored generated values

**Found by** an independent tester (a model), who read `TableWriter.checkRow` and then reproduced it beside PostgreSQL.

**How it showed.** After `numeric(8,2)` was widened to `numeric`, or after a refresh of the time zone rules, a generated column's expression
no longer gave its stored value. An `UPDATE` of another column then changed 0.33 to 0.3333..., `ADD CHECK` validated rows that violated it, a
rewrite changed a referenced key and left an orphan, and an online `ADD PRIMARY KEY` left an index that returned deleted rows.

**Cause.** One method both computed the generated columns and checked the row. Every caller that only meant to check or copy a row worked
with values that were not the stored ones.

**Fix.** The stored value is authoritative. `checkRow` changes nothing. `completeRow` computes the columns of a new row, or the new columns of
a rewritten one, and an update computes those that read an assigned column. A type change converts the stored value.

Forcing a rewrite on widening was rejected, because it misses the time zone rules.

**A wrong guess.** `ON CONFLICT DO UPDATE` first followed the rule of `UPDATE`. The generated test showed that PostgreSQL computes every
generated column there, whichever columns are assigned. That is safe, because an update checks all constraints.

**Tests.** `PostgresDifferentialTest.storedGeneratedValuesMatchPostgres` runs random schema changes and writes against PostgreSQL. All its 20
seeds failed without the fix.
