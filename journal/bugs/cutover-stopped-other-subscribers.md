# A cutover stopped the source's other subscribers

**Found by** an independent tester (a model).

**How it showed.** After an abandoned cutover, a subscriber of `FOR ALL TABLES` failed at every retry, because it lacked `turnstile_migration.sequences`.

**Cause.** That was an ordinary table, so its rows were published.

**Fix.** In PostgreSQL the migration has no table: the state is a view's definition, and each saved sequence is a type's comment behind a view. An
unlogged table would not survive a crash. Turnstile omits the migration's schema from `FOR ALL TABLES`.

**Test.** `CutoverSchemaChangeTest.otherPublicationsGetNoTableOfTheMigration`.
