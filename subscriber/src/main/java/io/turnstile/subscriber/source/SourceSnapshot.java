package io.turnstile.subscriber.source;

import java.util.ArrayList;
import java.util.List;

/** Read-only transactions that all see exactly the commits below {@code lsn}. */
public record SourceSnapshot(long lsn, List<SqlConnection> connections) implements AutoCloseable {
  /** For tables that nothing writes during this call. The LSN is unknown, and so 0. */
  public static SourceSnapshot openCurrent(Connector connector, int connectionCount) {
    return open(connector, connectionCount, 0, "SELECT pg_current_wal_lsn()");
  }

  /** {@code firstStatement} fixes the snapshot of each transaction. */
  static SourceSnapshot open(
      Connector connector, int connectionCount, long lsn, String firstStatement) {
    List<SqlConnection> connections = new ArrayList<>();
    for (int i = 0; i < connectionCount; i++) {
      SqlConnection connection = connector.connect(Connector.LONG_TIMEOUT);
      connections.add(connection);
      connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; " + firstStatement);
    }
    return new SourceSnapshot(lsn, connections);
  }

  @Override
  public void close() {
    connections.forEach(SqlConnection::close);
  }
}
