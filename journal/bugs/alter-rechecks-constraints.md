# `ALTER TABLE` evaluated unrelated checks

Found by an independent tester (a model). A table had `CHECK (expires_at > now())` and an expired row. Altering another
column failed with `23514`.

**Cause.** Rewrites, `SET NOT NULL`, `ADD COLUMN` and type changes of a referenced table all passed each row through every
constraint.

**Fix.** Each passes only the constraints on the columns that it converts.

**Cost.** None.

**Test.** The script `migrations.sql` of `PostgresDifferentialTest`.
