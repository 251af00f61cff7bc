# Valid schema statements were refused

Found by an independent tester (a model). They were: `USING` with a column that the statement drops; a column's check on a
later column; a foreign key before its unique key; a view with a function whose alias hides another; the 33rd label before
one enum label; an index on a rounded `timestamptz`; and `ADD COLUMN` on the parent of a deferred check.

**Cause.** `ALTER TABLE` ran its actions in too few phases. A renamed alias also renamed its column. Each label halved the
gap. Every conversion of a `timestamptz` counted as dependent on the time zone. A pending check blocked both tables.

**Fix.** Constraints follow all new columns, unique keys first, and a column that `USING` reads is dropped last. The alias
keeps its column name. A label next to an original one takes a sixteenth of the gap. A change of precision is immutable.
Actions that cannot affect a foreign key are blocked only on the table that was written.

**Cost.** The number of labels between two others is still limited, as the manual now states.

**Test.** The scripts `migrations.sql` and `stored-expressions.sql` of `PostgresDifferentialTest`, and
`StatementLimitsTest.enumTakesHundredsOfLabelsNextToOneLabel`.
