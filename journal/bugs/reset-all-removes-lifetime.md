# `RESET ALL` behind PgBouncer made a drain fail statements

**Found by.** An independent tester (a model).

**How it showed.** An asyncpg pool sends `RESET ALL` at each release. A stopping node then ended PgBouncer's connections at once, and other clients
got `57P01`.

**Cause.** PgBouncer declares `turnstile.connection_lifetime` with `SET`, once for each connection, and `RESET ALL` removed it.

**Fix.** `RESET ALL` and `DISCARD ALL` keep that setting, which describes the connection and not one client's session. `RESET` by name still removes
it.

**Cost.** None.

**Test.** `QueryProtocolTest.resettingAllSettingsKeepsTheDeclaredLifetime`
