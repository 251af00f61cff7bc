package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;

/** Connections to both sides of the subscription {@code s}, whose publication is {@code p}. */
record SubscriptionPair(Connection source, Connection target) {
  /** Starts one node without TLS. */
  static LocalCluster startCluster(Path directory, NodeOptions options) throws Exception {
    LocalCluster cluster = createCluster(directory);
    cluster.waitUntilServing(cluster.addNodes(1, options), TestCluster.TIMEOUT);
    return cluster;
  }

  static LocalCluster createCluster(Path directory) throws Exception {
    return LocalCluster.create(
        directory,
        new LocalCluster.Settings(
            LocalCluster.findFreeBasePort(1), true, List.of("--memory", "1GiB", "--shards", "2")));
  }

  static Connection connect(LocalCluster cluster) throws Exception {
    return DriverManager.getConnection(cluster.getJdbcUrl(cluster.getNode(0)));
  }

  void executeOnSource(String sql) throws SQLException {
    Queries.execute(source, sql);
  }

  void executeOnTarget(String sql) throws SQLException {
    Queries.execute(target, sql);
  }

  void executeOnBoth(String sql) throws SQLException {
    executeOnSource(sql);
    executeOnTarget(sql);
  }

  void createSubscription(String connectionString) throws SQLException {
    executeOnTarget("CREATE SUBSCRIPTION s CONNECTION '" + connectionString + "' PUBLICATION p");
  }

  boolean isReady() throws SQLException {
    return query(target, "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'").isEmpty();
  }

  String readError() throws SQLException {
    return query(target, "SELECT coalesce(error, '') FROM pg_stat_subscription").getFirst();
  }

  void waitUntilReady() throws Exception {
    waitUntil("every table is ready", this::isReady);
  }

  /** Each attempt of a failing copy without a key empties its table first. */
  void disableCopyWithRows(String tableName) throws Exception {
    String sql = "SELECT FROM " + tableName + " LIMIT 1";
    waitUntil(
        "the subscription is disabled with rows in " + tableName,
        () -> {
          executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
          if (query(target, sql).isEmpty()) {
            return false;
          }
          executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
          return !query(target, sql).isEmpty();
        });
  }

  void waitForError(String expectedText) throws Exception {
    waitUntil("the error has " + expectedText, () -> readError().contains(expectedText));
  }

  /** Waits until the source has sent everything that it has flushed so far. */
  void waitForBarrier() throws Exception {
    String lsn = query(source, "SELECT pg_current_wal_flush_lsn()").getFirst();
    waitUntil("lsn=" + lsn + " is applied", () -> hasApplied(lsn));
  }

  boolean hasApplied(String lsn) throws SQLException {
    return !query(target, "SELECT FROM pg_stat_subscription WHERE received_lsn >= '" + lsn + "'")
        .isEmpty();
  }

  void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    try {
      TestCluster.waitUntil(description, condition);
    } catch (AssertionError e) {
      throw new AssertionError(description + "; the subscription has error=" + readError(), e);
    }
  }

  void assertEqualRows(String sql) throws SQLException {
    List<String> expected = query(source, sql).stream().sorted().toList();
    List<String> actual = query(target, sql).stream().sorted().toList();
    assertThat(actual.size()).as("the row count of " + sql).isPositive().isEqualTo(expected.size());
    assertThat(actual).as(sql).isEqualTo(expected);
  }
}
