# `migrate start` made updates fail in PostgreSQL 18

**Found by** an independent tester (a model).

**How it showed.** A table with `REPLICA IDENTITY FULL` and a generated column passed `check`. Once it was published, its updates and deletions got `42P10`.

**Cause.** PostgreSQL 18 requires every column of the identity to be published.

**Fix.** `check` and `start` report such a table before any effect. `publish_generated_columns` would not cover virtual columns, and Turnstile's
subscriber computes a generated column itself.

**Test.** `CutoverSchemaChangeTest.refusesAnIdentityWithWhichUpdatesWouldFail`.
