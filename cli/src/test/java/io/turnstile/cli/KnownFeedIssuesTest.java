package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Open bugs of the change feed, on one node beside one PostgreSQL. Each test has its own names. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
final class KnownFeedIssuesTest {
  private LocalCluster cluster;
  private PostgresProcess postgres;
  private String jdbcUrl;

  @BeforeAll
  void startServers(@TempDir Path directory, @TempDir Path postgresDirectory) throws Exception {
    postgres = new PostgresProcess(postgresDirectory);
    List<String> flags = List.of("--memory", "1GiB", "--shards", "2");
    cluster =
        LocalCluster.create(
            directory, new LocalCluster.Settings(LocalCluster.findFreeBasePort(1), true, flags));
    cluster.waitUntilServing(
        cluster.addNodes(1, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
    jdbcUrl = cluster.getJdbcUrl(cluster.getNode(0));
  }

  @AfterAll
  void stopServers() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
    if (postgres != null) {
      postgres.close();
    }
  }

  @Test
  void postgresSubscriberAppliesARowWhoseKeyHasAGeneratedColumn() throws Exception {
    String createTable =
        "CREATE TABLE seats (id int, n int, g int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (g, id))";
    try (Connection publisher = DriverManager.getConnection(jdbcUrl);
        Connection subscriber = postgres.connect()) {
      Queries.execute(publisher, createTable + "; CREATE PUBLICATION seats FOR TABLE seats");
      Queries.execute(subscriber, createTable);
      Queries.execute(
          subscriber,
          "CREATE SUBSCRIPTION seats CONNECTION 'postgresql://turnstile@%s/turnstile' PUBLICATION seats WITH (copy_data = false)"
              .formatted(cluster.getNode(0).getSqlAddress()));
      Queries.execute(publisher, "INSERT INTO seats VALUES (1, 5)");
      waitUntil(
          "the subscriber applies or refuses the row",
          () ->
              !query(subscriber, "TABLE seats").isEmpty()
                  || query(subscriber, "SELECT pg_read_file('../server.log')")
                      .getFirst()
                      .matches("(?s).*ERROR: [^\n]*column: \"g\".*"));
      List<String> rows = query(subscriber, "TABLE seats");
      Queries.execute(subscriber, "ALTER SUBSCRIPTION seats DISABLE");
      KnownIssue.expectFailure(() -> assertThat(rows).containsExactly("1|5|2"));
    }
  }

  @Test
  void truncationsOfASubscriptionKeepTheirStatementBoundaries() throws Exception {
    String createTables =
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY REFERENCES t);"
            + " CREATE PUBLICATION p FOR TABLE t, u";
    try (Connection source = postgres.connect();
        Connection target = DriverManager.getConnection(jdbcUrl);
        var feed = new FeedClient(jdbcUrl)) {
      Queries.execute(source, createTables);
      Queries.execute(target, createTables);
      Queries.execute(
          target,
          "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
              .formatted(postgres.getConnectionString()));
      Queries.execute(source, "INSERT INTO t VALUES (1)");
      waitUntil("the row arrives", () -> !query(target, "TABLE t").isEmpty());
      Queries.execute(target, "SELECT pg_create_logical_replication_slot('onward', 'pgoutput')");
      feed.startStream("onward", "p", 0);

      Queries.execute(source, "TRUNCATE u; TRUNCATE t, u");
      List<String> changes = feed.readChanges();
      KnownIssue.expectFailure(() -> assertThat(changes).containsExactly("T u", "T t,u"));
    }
  }

  @Test
  void blockingPidsNameTheLargeTransactionThatANewSlotWaitsFor() throws Exception {
    try (Connection load = DriverManager.getConnection(jdbcUrl);
        Connection creator = DriverManager.getConnection(jdbcUrl);
        Connection observer = DriverManager.getConnection(jdbcUrl)) {
      String loadPid = query(load, "SELECT pg_backend_pid()").getFirst();
      String creatorPid = query(creator, "SELECT pg_backend_pid()").getFirst();
      beginLargeTransaction(load, "orders");
      Queries.execute(creator, "SET lock_timeout = '2s'");
      String statement = "SELECT pg_create_logical_replication_slot('waiting', 'pgoutput')";
      CompletableFuture<String> sqlState =
          CompletableFuture.supplyAsync(
              () -> tryExecute(creator, statement), Thread::startVirtualThread);
      List<String> blockingPids = new ArrayList<>();
      waitUntil(
          "the wait of the new slot ends",
          () -> {
            blockingPids.addAll(
                query(observer, "SELECT unnest(pg_blocking_pids(" + creatorPid + "))"));
            return sqlState.isDone();
          });
      assertThat(sqlState.join()).isEqualTo("55P03");
      Queries.execute(load, "ROLLBACK");
      KnownIssue.expectFailure(() -> assertThat(blockingPids).contains(loadPid));
    }
  }

  @Test
  void replicationCommandDoesNotWaitForItsOwnLargeTransaction() throws Exception {
    try (var feed = new FeedClient(jdbcUrl)) {
      Connection connection = feed.getConnection();
      beginLargeTransaction(connection, "refunds");
      Queries.execute(connection, "SET lock_timeout = '200ms'");
      String sqlState =
          tryExecute(connection, "CREATE_REPLICATION_SLOT own LOGICAL pgoutput NOEXPORT_SNAPSHOT");
      Queries.execute(connection, "ROLLBACK");
      assertThat(sqlState).isIn("25001", "55P03");
      KnownIssue.expectFailure(() -> assertThat(sqlState).isEqualTo("25001"));
    }
  }

  /** Returns once the log has published changes of the open transaction. */
  private static void beginLargeTransaction(Connection connection, String tableName)
      throws SQLException {
    Queries.execute(connection, "CREATE TABLE " + tableName + " (id serial PRIMARY KEY, v text)");
    Queries.execute(connection, "CREATE PUBLICATION %s FOR TABLE %<s".formatted(tableName));
    Queries.execute(connection, "BEGIN");
    for (int index = 0; index < 2; index++) {
      Queries.execute(
          connection,
          "INSERT INTO %s (v) SELECT repeat('x', 5000) FROM generate_series(1, 2400)"
              .formatted(tableName));
    }
  }

  /** Returns the SQLSTATE, which is empty after a success. */
  private static String tryExecute(Connection connection, String statement) {
    try {
      Queries.execute(connection, statement);
      return "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
