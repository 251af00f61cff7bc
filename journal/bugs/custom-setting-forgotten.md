# A custom setting became unknown after its transaction

**Found by.** An independent tester (a model).

**How it showed.** After `set_config('app.tenant', '7', true)` and `COMMIT`, `current_setting('app.tenant')` got `42704`. PostgreSQL returns the empty string.

**Cause.** The name was discarded with its value.

**Fix.** `Settings` keeps the names for the session. Only a server-side retry forgets those of its earlier attempt.

**Cost.** About 100 bytes of the client budget for each name, until the session ends.

**Test.** The `kept.*` settings in `sessions.sql` of `PostgresDifferentialTest`
