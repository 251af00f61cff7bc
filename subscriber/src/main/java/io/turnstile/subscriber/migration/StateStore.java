package io.turnstile.subscriber.migration;

import static io.turnstile.sql.parser.Identifiers.quoteLiteral;
import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.subscriber.migration.MigrationState.Phase;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The row with one server's {@link MigrationState}. Each change of the server is one message and
 * one transaction, which fails unless the row has the version that this command has last seen.
 *
 * <p>In PostgreSQL the row is the definition of a function, which a view calls. A publication
 * {@code FOR ALL TABLES} would send a table's rows to subscribers that lack the table, and so stop
 * them. A replacement of the view would wait for {@code pg_dump}.
 */
final class StateStore {
  static final String TABLE = NAME + ".state";

  private static final String FUNCTION = NAME + ".get_state()";
  private static final String COLUMNS =
      "migration_id, version, attempt_id, phase, closed_table_oids, has_reverse_stream";

  private final Server server;
  private final String sourceLiteral;
  private @Nullable MigrationState state;

  /** {@code sourceId} is the row's key, because one cluster can receive several databases. */
  StateStore(Server server, String sourceId) {
    this.server = server;
    sourceLiteral = quoteLiteral(sourceId);
  }

  /** Identifies PostgreSQL's database. The stored value also survives {@code pg_upgrade}. */
  static String readSourceId(Server postgres) {
    return postgres.queryValue(
        postgres.hasRelation(TABLE)
            ? "SELECT source_id FROM " + TABLE
            : "SELECT system_identifier || '/' || d.oid FROM pg_control_system(), pg_database d WHERE datname = current_database()");
  }

  /** Returns the state as of the last read or successful change. */
  MigrationState getState() {
    return Objects.requireNonNull(state);
  }

  Phase getPhase() {
    return getState().phase();
  }

  Optional<MigrationState> readState() {
    state =
        server.hasRelation(TABLE)
            ? server
                .queryRows(
                    "SELECT %s FROM %s WHERE source_id = %s"
                        .formatted(COLUMNS, TABLE, sourceLiteral))
                .stream()
                .map(StateStore::parseState)
                .findAny()
                .orElse(null)
            : null;
    return Optional.ofNullable(state);
  }

  private static MigrationState parseState(List<String> row) {
    return new MigrationState(
        UUID.fromString(row.get(0)),
        UUID.fromString(row.get(1)),
        UUID.fromString(row.get(2)),
        Phase.valueOf(row.get(3)),
        Arrays.stream(row.get(4).split(","))
            .filter(oid -> !oid.isEmpty())
            .map(Long::valueOf)
            .toList(),
        row.get(5).equals("t"));
  }

  /** Fails if the row exists. */
  void insertState(MigrationState initial) {
    server.execute(
        "SET LOCAL synchronous_commit = on; CREATE SCHEMA IF NOT EXISTS %s;".formatted(NAME)
            + (server.isTurnstile()
                ? """
                CREATE TABLE IF NOT EXISTS %s (source_id text PRIMARY KEY, migration_id uuid, version uuid,
                  attempt_id uuid, phase text, closed_table_oids text, has_reverse_stream boolean);
                INSERT INTO %<s VALUES (%s, %s)"""
                    .formatted(TABLE, sourceLiteral, formatValues(initial))
                : "CREATE %s CREATE VIEW %s AS SELECT * FROM %s"
                    .formatted(formatFunction(initial), TABLE, FUNCTION)));
    state = initial;
  }

  /** Stores {@code newState} durably, in one transaction with {@code statements}. */
  void changeState(MigrationState newState, String statements) {
    String compareAndSet =
        server.isTurnstile()
            ? formatRowUpdate(newState)
            : formatViewComparison("EXCLUSIVE") + "CREATE OR REPLACE " + formatFunction(newState);
    executeScript("SET LOCAL synchronous_commit = on;" + compareAndSet + statements);
    state = newState;
  }

  /** Runs {@code statements} in a transaction that commits only in the current state. */
  void executeInState(String statements) {
    executeScript(
        (server.isTurnstile() ? formatRowUpdate(getState()) : formatViewComparison("ROW SHARE"))
            + statements);
  }

  /** For statements that cannot be part of a transaction: an item of {@code FROM} with the row. */
  String formatCurrentRow() {
    return "%s WHERE %s".formatted(TABLE, formatVersionCondition());
  }

  /** Turnstile has no statement that raises an error, so a failed comparison divides by zero. */
  private String formatRowUpdate(MigrationState newState) {
    return "WITH changed AS (UPDATE %s SET (%s) = (%s) WHERE %s RETURNING 1) SELECT 1 / count(*) FROM changed;"
        .formatted(TABLE, COLUMNS, formatValues(newState), formatVersionCondition());
  }

  /** The lock excludes another change until the transaction ends, and conflicts with no reader. */
  private String formatViewComparison(String lockMode) {
    return "LOCK TABLE %s IN %s MODE; SELECT 1 / count(*) FROM %s;"
        .formatted(TABLE, lockMode, formatCurrentRow());
  }

  private void executeScript(String script) {
    try {
      server.execute(script);
    } catch (SqlException e) {
      throw e.getState() == SqlState.DIVISION_BY_ZERO
          ? new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "%s: another command or a delayed statement has changed %s"
                  .formatted(server.getName(), TABLE))
          : e;
    }
  }

  private String formatFunction(MigrationState values) {
    return """
        FUNCTION %s RETURNS TABLE (source_id text, migration_id text, version text, attempt_id text,
          phase text, closed_table_oids text, has_reverse_stream boolean) LANGUAGE sql AS %s;"""
        .formatted(
            FUNCTION, quoteLiteral("SELECT %s, %s".formatted(sourceLiteral, formatValues(values))));
  }

  private String formatVersionCondition() {
    return "source_id = %s AND version = '%s'".formatted(sourceLiteral, getState().version());
  }

  private static String formatValues(MigrationState values) {
    return "'%s', '%s', '%s', '%s', '%s', %s"
        .formatted(
            values.migrationId(),
            values.version(),
            values.attemptId(),
            values.phase(),
            values.closedTableOids().stream().map(String::valueOf).collect(Collectors.joining(",")),
            values.hasReverseStream());
  }
}
