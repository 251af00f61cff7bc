# `cutover --back` reported equal rows without the rows of a new table

**Found by** an independent tester (a model).

**How it showed.** A table was added after the cutover, and PostgreSQL was still copying it or had not been refreshed. The command exited with 0, dropped the
stream, and left 0 of 100,000 rows.

**Cause.** The way back was a second procedure. It never read `pg_subscription_rel`, and compared the tables of PostgreSQL's old publication.

**Fix.** One procedure serves both directions. `CutoverCheck` requires every table of the writing side to be published and copied, before the comparison
and again in the pause. The comparison lists the writing side's catalog.

**Test.** `CutoverSchemaChangeTest.returnKeepsTurnstileWritableUntilAllRowsAreEqual`.
