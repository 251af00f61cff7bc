package io.turnstile.subscriber.migration;

import io.turnstile.sql.parser.Identifiers;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.Connector;
import io.turnstile.subscriber.source.SqlConnection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One side of a migration, and the session on which a command controls it. After an error the next
 * statement has a new session, so no failed transaction remains. Used by one thread.
 */
final class Server implements AutoCloseable {
  /** Selects the relations {@code c}, in schemas {@code n}, that belong to the application. */
  static final String USER_RELATIONS =
      """
      pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        AND n.nspname !~ '^(pg_|information_schema$|%s$)' AND c.oid NOT IN (
          SELECT objid FROM pg_depend WHERE deptype = 'e' AND classid = 'pg_class'::regclass)"""
          .formatted(Migration.NAME);

  private final String name;
  private final Connector connector;
  private final Consumer<SqlConnection> sessionInitializer;
  private @Nullable SqlConnection session;
  private Optional<Deadline> deadline = Optional.empty();

  Server(ConnectionString address, String name, Consumer<SqlConnection> sessionInitializer) {
    this.name = name;
    this.sessionInitializer = sessionInitializer;
    connector = new Connector(address, name);
  }

  String getName() {
    return name;
  }

  Connector getConnector() {
    return connector;
  }

  /** The caller closes it. */
  Connector createConnector() {
    return new Connector(connector.getAddress(), name);
  }

  /** After {@code newDeadline}, a statement fails even if the server does not answer. */
  void setDeadline(Optional<Deadline> newDeadline) {
    deadline = newDeadline;
  }

  /** Returns a statement that ends the transaction's waits for locks at the deadline. */
  String formatLockTimeout() {
    return "SET LOCAL lock_timeout = %d;"
        .formatted(deadline.map(end -> Math.max(1, end.getRemainingTime().toMillis())).orElse(0L));
  }

  List<List<String>> queryRows(String sql) {
    return callOnSession(connection -> connection.queryRows(sql));
  }

  <T> T callOnSession(Function<SqlConnection, T> call) {
    SqlConnection connection = session;
    try {
      if (connection == null) {
        connection = openSession();
        session = connection;
      }
      SqlConnection current = connection;
      return callUntilDeadline(() -> call.apply(current));
    } catch (RuntimeException e) {
      if (connection != null) {
        connection.close();
      }
      session = null;
      throw e;
    }
  }

  private SqlConnection openSession() {
    SqlConnection connection = callUntilDeadline(() -> connector.connect(Connector.LONG_TIMEOUT));
    try {
      return callUntilDeadline(
          () -> {
            sessionInitializer.accept(connection);
            return connection;
          });
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private <T> T callUntilDeadline(Supplier<T> call) {
    return deadline.isPresent() ? deadline.get().callBeforeEnd(name, call) : call.get();
  }

  void execute(String sql) {
    var _ = queryRows(sql);
  }

  List<String> queryColumn(String sql) {
    return queryRows(sql).stream().map(List::getFirst).toList();
  }

  /** Returns the first value, or an empty string if there is none. */
  String queryValue(String sql) {
    return queryColumn(sql).stream().findFirst().orElse("");
  }

  boolean isTurnstile() {
    return callOnSession(SqlConnection::isTurnstile);
  }

  boolean hasRelation(String quotedName) {
    return !queryValue("SELECT to_regclass(%s)".formatted(Identifiers.quoteLiteral(quotedName)))
        .isEmpty();
  }

  boolean hasRows(String from) {
    return !queryRows("SELECT 1 FROM " + from + " LIMIT 1").isEmpty();
  }

  /** Returns the quoted names of the relations {@code c} that fulfil {@code condition}. */
  List<String> listRelations(String condition) {
    return queryRows(
            "SELECT n.nspname, c.relname FROM %s WHERE %s ORDER BY 1, 2"
                .formatted(USER_RELATIONS, condition))
        .stream()
        .map(Server::formatName)
        .toList();
  }

  /**
   * Returns each table's columns by its quoted name. A partitioned table counts as one. No stream
   * has a generated column, so it must be generated on both sides.
   */
  Map<String, List<String>> listColumnsByTable() {
    Map<String, List<String>> columnsByTable = new LinkedHashMap<>();
    for (List<String> row :
        queryRows(
            """
            SELECT n.nspname, c.relname,
              a.attname || CASE a.attgenerated WHEN '' THEN '' ELSE ' (generated)' END FROM %s
            LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
            WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition ORDER BY 1, 2, a.attnum"""
                .formatted(USER_RELATIONS))) {
      columnsByTable.computeIfAbsent(formatName(row), _ -> new ArrayList<>()).add(row.get(2));
    }
    return columnsByTable;
  }

  /** Describes each table, column and sequence of this server that {@code other} lacks. */
  List<String> listObjectsMissingFrom(Server other) {
    List<String> missing = new ArrayList<>();
    Map<String, List<String>> otherColumns = other.listColumnsByTable();
    listColumnsByTable()
        .forEach(
            (table, columns) -> {
              List<String> present = otherColumns.get(table);
              if (present == null) {
                missing.add("table " + table);
              } else {
                columns.stream()
                    .filter(column -> !column.isEmpty() && !present.contains(column))
                    .forEach(column -> missing.add("column " + table + "." + column));
              }
            });
    List<String> sequences = new ArrayList<>(listSequences());
    sequences.removeAll(other.listSequences());
    sequences.forEach(sequence -> missing.add("sequence " + sequence));
    return missing.stream().map(object -> object + " does not exist in " + other.name).toList();
  }

  List<String> listSequences() {
    return listRelations("c.relkind = 'S'");
  }

  /** {@code row} begins with a schema's name and a relation's. */
  static String formatName(List<String> row) {
    return Identifiers.quote(row.get(0)) + "." + Identifiers.quote(row.get(1));
  }

  @Override
  public void close() {
    connector.close();
  }
}
