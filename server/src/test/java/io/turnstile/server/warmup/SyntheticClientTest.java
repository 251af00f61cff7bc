package io.turnstile.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.pgwire.PgServer;
import io.turnstile.runtime.SystemEnvironment;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SyntheticClientTest {
  @AutoClose private final SystemEnvironment environment = new SystemEnvironment();
  @TempDir Path directory;

  @Test
  void continuesAfterASerializationFailureInATransaction() throws Exception {
    try (var node =
            new ScratchNode(environment, directory.resolve("node"), directory.resolve("native"));
        PgServer server = node.start(Optional.empty(), 1);
        Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/turnstile?user=turnstile")) {
      var client = new SyntheticClient(failFirstDeletion(connection));
      client.createTables();

      client.runRound(1);
      assertThat(connection.getAutoCommit()).isTrue();
      client.runRound(3);

      // Each round inserts an entry, and only the second has deleted one.
      try (var statement = connection.createStatement();
          ResultSet rows =
              statement.executeQuery("SELECT array_agg(entry_id)::text FROM entries")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString(1)).isEqualTo("{3}");
      }
    }
  }

  private static Connection failFirstDeletion(Connection connection) {
    var hasFailed = new AtomicBoolean();
    return (Connection)
        Proxy.newProxyInstance(
            SyntheticClientTest.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) -> {
              if (method.getName().equals("prepareStatement")
                  && arguments[0].toString().startsWith("DELETE")
                  && !hasFailed.getAndSet(true)) {
                throw new SQLException("the transaction lost its row locks", "40001");
              }
              return method.invoke(connection, arguments);
            });
  }
}
