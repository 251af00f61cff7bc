# A new primary key value checked a `NOT VALID` foreign key

Found by an independent tester (a model). `UPDATE children SET id = 2` failed with `23503` on a row that had been an orphan
before the key was added.

**Cause.** Every moved row was checked, because a check that is queued under its old key would miss it, and so could an
online validation.

**Fix.** A moved row is checked against a `NOT VALID` key only in those two cases. The statement records its queued checks,
and `VALIDATE CONSTRAINT` first commits a mark in the constraint's ID, which it removes if it fails.

**Cost.** One more commit for `VALIDATE CONSTRAINT`. After a failure of its node the mark stays until the next validation
ends.

**Test.** The script `migrations.sql` of `PostgresDifferentialTest`.
`OnlineSchemaChangeTest.orphanCannotMoveBehindARunningValidation`.
