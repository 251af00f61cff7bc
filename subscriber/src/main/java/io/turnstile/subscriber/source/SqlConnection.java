package io.turnstile.subscriber.source;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.copy.CopyOut;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/**
 * A connection to PostgreSQL or Turnstile, whose values have one canonical text. Failures are
 * {@link SqlException}s. One thread uses it, and any thread may close it.
 */
public final class SqlConnection implements AutoCloseable {
  /** A row of 16 MiB is twice that in hexadecimal, and an update can send two rows. */
  private static final long MAX_MESSAGE_BYTES =
      Math.min(80L << 20, Runtime.getRuntime().maxMemory() / 20);

  private static final int LOGIN_TIMEOUT_SECONDS = 20;
  private static final String SESSION_SETTINGS =
      """
      SET TimeZone = 'UTC'; SET IntervalStyle = 'postgres'; SET extra_float_digits = 3;
      SET client_min_messages = warning;
      SET bytea_output = 'hex'; SET standard_conforming_strings = on; SET row_security = off;
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
      SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings
        WHERE name IN ('transaction_timeout', 'idle_session_timeout');
      SELECT pg_catalog.set_config('search_path', '', false)""";

  /** A call of the driver. */
  public interface DriverCall<T extends @Nullable Object> {
    T run() throws SQLException;
  }

  /** The rows of a {@code COPY TO}. */
  public interface RowReader {
    /** Returns a line in the text format, or null after the last. */
    byte @Nullable [] readRow();
  }

  private final Connection connection;
  private final String peerName;
  private boolean isTurnstile;
  private LongConsumer messageListener = _ -> {};
  private volatile boolean isClosed;

  private SqlConnection(Connection connection, String peerName) {
    this.connection = connection;
    this.peerName = peerName;
  }

  /**
   * Connects.
   *
   * @param peerName begins each error message
   * @param isReplication whether the connection also takes replication commands
   * @param readTimeout zero for none
   */
  static SqlConnection open(
      ConnectionString address, String peerName, boolean isReplication, Duration readTimeout) {
    var properties = new Properties();
    PGProperty.APPLICATION_NAME.set(properties, "turnstile");
    address.addProperties(properties);
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "10");
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.SOCKET_TIMEOUT.set(properties, LOGIN_TIMEOUT_SECONDS);
    if (isReplication) {
      PGProperty.REPLICATION.set(properties, "database");
    }
    var opened =
        new SqlConnection(
            callDriver(
                peerName,
                () -> Objects.requireNonNull(new Driver().connect(address.getUrl(), properties))),
            peerName);
    try {
      opened.prepareSession(readTimeout);
      return opened;
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  private void prepareSession(Duration readTimeout) {
    call(
        () -> {
          MessageGuard.install(connection, this::checkMessageSize, true);
          execute(SESSION_SETTINGS);
          isTurnstile = queryValue("SELECT pg_catalog.version()").contains("(Turnstile)");
          connection.setNetworkTimeout(Runnable::run, (int) readTimeout.toMillis());
          return true;
        });
  }

  private void checkMessageSize(long sizeBytes) throws IOException {
    if (sizeBytes > MAX_MESSAGE_BYTES) {
      throw new IOException(
          "a message of sizeBytes=" + sizeBytes + " exceeds maxBytes=" + MAX_MESSAGE_BYTES);
    }
    messageListener.accept(sizeBytes);
  }

  /** {@code listener} gets the size of each message before it is in memory, and can block. */
  public void setMessageListener(LongConsumer listener) {
    messageListener = listener;
  }

  void removeReadTimeout() {
    call(
        () -> {
          connection.setNetworkTimeout(Runnable::run, 0);
          return true;
        });
  }

  /**
   * Discards the warnings so far, and fails if one of them has {@code state}, unless the server's
   * function {@code ignoredRoutine} has sent it.
   */
  void requireNoWarning(SqlState state, String ignoredRoutine, String hint) {
    SQLWarning first =
        this.<@Nullable SQLWarning>call(
            () -> {
              SQLWarning warnings = connection.getWarnings();
              connection.clearWarnings();
              return warnings;
            });
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      ServerErrorMessage message =
          warning instanceof PSQLWarning serverWarning
              ? serverWarning.getServerErrorMessage()
              : null;
      boolean isIgnored = message != null && ignoredRoutine.equals(message.getRoutine());
      if (state.getCode().equals(warning.getSQLState()) && !isIgnored) {
        throw new SqlException(state, peerName + ": " + warning.getMessage()).withHint(hint);
      }
    }
  }

  public boolean isTurnstile() {
    return isTurnstile;
  }

  public int getMajorVersion() {
    return call(() -> connection.getMetaData().getDatabaseMajorVersion());
  }

  PGConnection getDriverConnection() {
    return call(() -> connection.unwrap(PGConnection.class));
  }

  public void execute(String sql) {
    var _ = queryRows(sql);
  }

  /** Returns the row count in the command tag of {@code sql}. */
  long executeCounted(String sql) {
    return call(
        () -> {
          try (Statement statement = connection.createStatement()) {
            return statement.executeLargeUpdate(sql);
          }
        });
  }

  /** Returns the rows of all statements of {@code sql}. A null is an empty string. */
  public List<List<String>> queryRows(String sql) {
    return call(
        () -> {
          try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            List<List<String>> rows = new ArrayList<>();
            for (boolean hasRows = statement.execute(sql);
                hasRows || statement.getUpdateCount() >= 0;
                hasRows = statement.getMoreResults()) {
              if (hasRows) {
                addRows(statement.getResultSet(), rows);
              }
            }
            return rows;
          }
        });
  }

  private static void addRows(ResultSet result, List<List<String>> rows) throws SQLException {
    while (result.next()) {
      String[] values = new String[result.getMetaData().getColumnCount()];
      for (int i = 0; i < values.length; i++) {
        values[i] = Objects.requireNonNullElse(result.getString(i + 1), "");
      }
      rows.add(List.of(values));
    }
  }

  public List<String> queryColumn(String sql) {
    return queryRows(sql).stream().map(List::getFirst).toList();
  }

  /** Returns the first value, or an empty string if there is none. */
  public String queryValue(String sql) {
    return queryColumn(sql).stream().findFirst().orElse("");
  }

  /** The connection is busy until the reader has returned null. */
  public RowReader copyRows(String query) {
    CopyOut copy =
        call(() -> getDriverConnection().getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT"));
    return () -> this.<byte @Nullable []>call(copy::readFromCopy);
  }

  <T extends @Nullable Object> T call(DriverCall<T> call) {
    return callDriver(peerName, call);
  }

  private static <T extends @Nullable Object> T callDriver(String peerName, DriverCall<T> call) {
    try {
      return call.run();
    } catch (SQLException e) {
      throw translateFailure(peerName, e);
    }
  }

  private static SqlException translateFailure(String peerName, SQLException failure) {
    ServerErrorMessage error =
        failure instanceof PSQLException known ? known.getServerErrorMessage() : null;
    String message =
        error != null
            ? error.getMessage()
            : failure.getMessage() + describeCause(failure.getCause());
    SqlState state =
        Arrays.stream(SqlState.values())
            .filter(known -> known.getCode().equals(failure.getSQLState()))
            .findAny()
            .orElse(error == null ? SqlState.CONNECTION_FAILURE : SqlState.DATA_EXCEPTION);
    var translated = new SqlException(state, peerName + ": " + message);
    return error == null || error.getHint() == null
        ? translated
        : translated.withHint(error.getHint());
  }

  private static String describeCause(@Nullable Throwable cause) {
    return cause == null
        ? ""
        : " ("
            + Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName())
            + ")";
  }

  /** Asks the server to end the running statement, which a closed socket does not. */
  void cancelStatement() {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException _) {
      // The connection has ended.
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Closes the socket, which also ends a blocked call. */
  @Override
  public void close() {
    isClosed = true;
    try {
      connection.abort(Runnable::run);
    } catch (SQLException _) {
      // It has ended already.
    }
  }
}
