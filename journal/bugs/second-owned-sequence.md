# A column could own only one sequence

Found by an independent tester (a model), also in 0.3.0. Django's migration from `AutoField` to `BigAutoField` got `0A000` after a table rename: it drops the sequence by the table's new name,
so the old one remains beside the one that it creates. `ADD GENERATED ... AS IDENTITY` on a former serial column failed too.

**Cause.** `ColumnDefinition` had an optional owned sequence.

**Fix.** It has a list, which `DROP`, `RENAME`, `TRUNCATE ... RESTART IDENTITY` and `pg_depend` follow. An identity's sequence is the one that its default names. `pg_get_serial_sequence` returns the first.

**Cost.** None. An `Optional` is encoded as a list, so released catalogs decode unchanged.

**Test.** `owned-sequences.sql` in `PostgresDifferentialTest`.
