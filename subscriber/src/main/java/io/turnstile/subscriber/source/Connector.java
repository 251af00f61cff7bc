package io.turnstile.subscriber.source;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Opens the connections of one task to one server, and closes them together. Thread-safe. */
public final class Connector implements AutoCloseable {
  /** For statements that wait for other transactions, or read a table. */
  public static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

  private final ConnectionString address;
  private final String peerName;

  // Guarded by this.
  private final List<SqlConnection> connections = new ArrayList<>();
  private boolean isClosed;

  /** {@code peerName}, such as {@code source}, begins each error message. */
  public Connector(ConnectionString address, String peerName) {
    this.address = address;
    this.peerName = peerName;
  }

  public ConnectionString getAddress() {
    return address;
  }

  public SqlConnection connect(Duration readTimeout) {
    return addConnection(SqlConnection.open(address, peerName, false, readTimeout));
  }

  public SqlConnection connectForReplication(Duration readTimeout) {
    return addConnection(SqlConnection.open(address, peerName, true, readTimeout));
  }

  private synchronized SqlConnection addConnection(SqlConnection connection) {
    if (isClosed) {
      connection.close();
      throw new SqlException(SqlState.QUERY_CANCELED, peerName + ": the task has ended");
    }
    connections.removeIf(SqlConnection::isClosed);
    connections.add(connection);
    return connection;
  }

  /** Blocks for up to the driver's timeout for each connection. */
  public void cancelStatements() {
    listConnections().forEach(SqlConnection::cancelStatement);
  }

  private synchronized List<SqlConnection> listConnections() {
    return List.copyOf(connections);
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    listConnections().forEach(SqlConnection::close);
  }
}
