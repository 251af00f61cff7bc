# The time zone of the migrating user hid the configured one

**Found by** an independent tester (a model), who reviewed the [state machine](../cutover-state-machine.md).

**How it showed.** With `ALTER ROLE admin SET timezone`, the application's role got UTC in Turnstile, without a notice.

**Cause.** `pg_settings` shows only the value that wins for the session.

**Fix.** A superuser also reads `pg_file_settings`. For another user the configured value stays hidden.

**Test.** `CutoverSchemaChangeTest.findsTheConfiguredTimeZoneBehindThatOfItsOwnUser`.
