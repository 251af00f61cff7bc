# The last statement of a query string was outside its block

Found by an independent tester (a model), also in 0.3.0. `SET LOCAL ...; DECLARE ...` in one query string got `25P01`. So did a final `LOCK TABLE`, and a final `SET LOCAL` got a warning.

**Cause.** `CommandExecutor` inferred an implicit transaction block only from a following statement. In PostgreSQL the block includes the last statement.

**Fix.** It also tests `PreparedCommand.isPartOfScript`. **Cost.** None.

**Test.** `PostgresDifferentialTest.scenarioMatchesPostgres`.
