package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;

/**
 * Rejects the application's writes in PostgreSQL, with a statement trigger on each table. Unlike a
 * setting, it applies to open sessions and to superusers. Reads continue, and so do the writes of a
 * subscription, which fire no such trigger.
 */
record PostgresFence(Server postgres) {
  private static final String FUNCTION =
      "CREATE OR REPLACE FUNCTION %s.check_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %%s; END$$"
          .formatted(NAME);
  private static final String REJECTION =
      "RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to Turnstile'";

  /** Takes no lock on any table, and can be part of a transaction. */
  static final String OPEN_STATEMENT = FUNCTION.formatted("RETURN NULL");

  boolean isClosed() {
    return postgres.hasRows(
        "pg_proc WHERE oid = to_regproc('%s.check_write') AND prosrc LIKE '%%RAISE%%'"
            .formatted(NAME));
  }

  /**
   * Returns once every write has committed and is flushed. Each trigger waits for its table's
   * writers in a transaction of its own, so it holds no lock that could deadlock with them.
   */
  void close(Deadline deadline) {
    var tables = postgres.listRelations("c.relkind IN ('r', 'p')");
    postgres.execute(
        "CREATE SCHEMA IF NOT EXISTS %s; %s".formatted(NAME, FUNCTION.formatted(REJECTION)));
    // PostgreSQL cancels an autovacuum only after this timeout, which only a superuser can lower.
    postgres.execute(
        "SELECT set_config('deadlock_timeout', '20ms', false) WHERE current_setting('is_superuser')::bool");
    for (String table : tables) {
      try {
        postgres.execute(
            """
            SET LOCAL synchronous_commit = %s; SET LOCAL lock_timeout = %d;
            CREATE OR REPLACE TRIGGER %s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
            EXECUTE FUNCTION %3$s.check_write()"""
                .formatted(
                    table.equals(tables.getLast()) ? "on" : "off",
                    Math.max(1, deadline.getRemainingTime().toMillis()),
                    NAME,
                    table));
      } catch (SqlException e) {
        throw e.getState() == SqlState.LOCK_NOT_AVAILABLE
            ? new MigrationException(
                MigrationException.Kind.TIMEOUT,
                "a writer or a vacuum of " + table + " has outlasted --max-pause")
            : e;
      }
    }
  }

  void open() {
    if (isClosed()) {
      postgres.execute(OPEN_STATEMENT);
    }
  }

  /** Drops the triggers of the open fence. Returns false if a table is never free for a moment. */
  boolean tryRemove(Deadline deadline) {
    try {
      for (String table :
          postgres.listRelations(
              "c.oid IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '%s')".formatted(NAME))) {
        Migration.repeatUntilDone(
            deadline,
            () ->
                postgres.execute(
                    "SET LOCAL lock_timeout = '100ms'; DROP TRIGGER IF EXISTS %s ON %s"
                        .formatted(NAME, table)));
      }
      postgres.execute("DROP SCHEMA IF EXISTS %s CASCADE".formatted(NAME));
      return true;
    } catch (SqlException e) {
      if (e.getState() != SqlState.LOCK_NOT_AVAILABLE) {
        throw e;
      }
      return false;
    }
  }
}
