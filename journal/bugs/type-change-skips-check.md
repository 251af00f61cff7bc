# A type change left a validated check that a row violates

Found by an independent tester (a model). A column with `COLLATE "C"` and `CHECK (email = lower(email))` was changed to the
default collation, or to another type during an online validation. The check stayed or became validated, and every update of
the row failed.

**Cause.** `ColumnTypeChange` compared only the types, not the collations, and did nothing about checks that were not yet
validated.

**Fix.** A change of collation checks the rows too. Both kinds of change end an online validation of a check on that column.

**Cost.** A change of collation reads the table if a check uses the column.

**Test.** The script `migrations.sql` of `PostgresDifferentialTest`, and
`OnlineSchemaChangeTest.typeChangeEndsTheAdditionAndTheValidationOfAConstraint`.
