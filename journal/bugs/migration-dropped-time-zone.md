# A migration dropped the source's time zone

**Found by** an independent tester (a model).

**How it showed.** The same `INSERT` stored an instant 4 hours earlier after the cutover.

**Cause.** The schema dump has no setting of the database or the server.

**Fix.** `start` and `cutover` copy `TimeZone`, `search_path` and `IntervalStyle` to Turnstile's login roles. They read the server's values through
`psql`, because pgjdbc replaces the time zone in its startup message. A role that is created later gets none, since Turnstile has no
`ALTER DATABASE ... SET`; `check` says so.

**Test.** `CutoverSchemaChangeTest.movesADatabaseWithOtherDefaults`.
