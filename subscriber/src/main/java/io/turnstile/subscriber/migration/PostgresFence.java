package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.Map;

/**
 * Rejects the application's writes in PostgreSQL, with a statement trigger on each table. Unlike a
 * setting, it applies to open sessions and to superusers. Reads continue, and so do the writes of a
 * subscription, which fire no such trigger. The {@link ServerSequences} close and open with it.
 */
record PostgresFence(Server postgres) {
  private static final String FUNCTION =
      "CREATE OR REPLACE FUNCTION %s.check_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %%s; END$$"
          .formatted(NAME);
  private static final String REJECTION =
      "RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to Turnstile'";

  /** Returns statements for one transaction. They lock no table of the application. */
  String formatOpening(Map<String, ServerSequences.State> sequenceStates) {
    return new ServerSequences(postgres).formatOpening(sequenceStates)
        + FUNCTION.formatted("RETURN NULL");
  }

  boolean isClosed() {
    return postgres.hasRows(
        "pg_proc WHERE oid = to_regproc('%s.check_write') AND prosrc LIKE '%%RAISE%%'"
            .formatted(NAME));
  }

  /**
   * Returns once every write has committed and is flushed. Each trigger and sequence waits for its
   * users in a transaction of its own, so it holds no lock that could deadlock with them.
   */
  void close(Deadline deadline) {
    var tables = postgres.listRelations("c.relkind IN ('r', 'p')");
    postgres.execute(ServerSequences.formatPreparation() + FUNCTION.formatted(REJECTION));
    // PostgreSQL cancels an autovacuum only after this timeout, which only a superuser can lower.
    postgres.execute(
        "SELECT set_config('deadlock_timeout', '20ms', false) WHERE current_setting('is_superuser')::bool");
    for (String table : tables) {
      executeStep(
          """
          CREATE OR REPLACE TRIGGER %s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
          EXECUTE FUNCTION %1$s.check_write()"""
              .formatted(NAME, table),
          "a writer or a vacuum of " + table,
          deadline);
    }
    // The writers have ended, so none of them fails at a sequence.
    for (String closing : new ServerSequences(postgres).formatClosings(postgres.listSequences())) {
      executeStep(closing, "a transaction that has used a sequence", deadline);
    }
    // This commit flushes the earlier ones.
    postgres.execute("SET LOCAL synchronous_commit = on; " + FUNCTION.formatted(REJECTION));
  }

  private void executeStep(String statements, String blocker, Deadline deadline) {
    try {
      postgres.execute(
          "SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = %d; %s"
              .formatted(Math.max(1, deadline.getRemainingTime().toMillis()), statements));
    } catch (SqlException e) {
      throw e.getState() == SqlState.LOCK_NOT_AVAILABLE
          ? new MigrationException(
              MigrationException.Kind.TIMEOUT, blocker + " has outlasted --max-pause")
          : e;
    }
  }

  void open() {
    if (isClosed()) {
      postgres.execute(formatOpening(Map.of()));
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
