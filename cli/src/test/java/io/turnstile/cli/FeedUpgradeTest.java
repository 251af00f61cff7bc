package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.assertFails;
import static io.turnstile.cli.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.FeedClient.Event;
import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The feed of this release beside that of the real previous one. */
final class FeedUpgradeTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void eachReleaseStreamsTheLogOfTheOtherWithTheSameLsns(@TempDir Path directory) throws Exception {
    LocalCluster cluster = testCluster.create(2, 2);
    cluster.waitUntilServing(cluster.addNodes(1, PreviousRelease.createNodeOptions()), TIMEOUT);
    cluster.waitUntilServing(
        cluster.addNodes(1, new NodeOptions(List.of("--never-vote"), List.of())), TIMEOUT);
    String previousUrl = cluster.getJdbcUrl(cluster.getNode(0));
    String currentUrl = cluster.getJdbcUrl(cluster.getNode(1));
    execute(previousUrl, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int)");
    execute(previousUrl, "CREATE PUBLICATION p FOR TABLE t, u");
    execute(previousUrl, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    for (String url : List.of(previousUrl, currentUrl)) {
      execute(
          url,
          "CREATE PUBLICATION other; INSERT INTO t VALUES (1); DROP PUBLICATION other; TRUNCATE t, u");
    }
    List<Event> events = readTwoTransactions(previousUrl, "p");
    assertThat(events)
        .extracting(Event::text)
        .containsExactly("B", "I t {id=1}", "T t,u", "C", "B", "I t {id=1}", "T t,u", "C");
    assertThat(readTwoTransactions(currentUrl, "p")).isEqualTo(events);

    // The previous release logs no events, so these are inferred.
    execute(previousUrl, "ALTER PUBLICATION p RENAME TO renamed; INSERT INTO u VALUES (1)");
    execute(previousUrl, "CREATE PUBLICATION newer FOR TABLE t; INSERT INTO t VALUES (9)");
    assertThat(readTwoTransactions(currentUrl, "renamed")).isEqualTo(events);
    assertFails(() -> readTwoTransactions(currentUrl, "newer"), "42704");
    try (var feed = new FeedClient(currentUrl)) {
      feed.startStream("s", "p", events.get(3).lsn());
      assertThat(feed.readTransaction()).isEqualTo(events.subList(4, 8));
      assertFails(feed::readChanges, "42704");
    }

    String backup = directory.resolve("backup").toString();
    testCluster.runClientCommand("backup", "--output", backup).assertSuccess();
    checkRollbackOfRestoredCluster(backup, directory.resolve("restored"));
  }

  /** The restored cluster keeps the previous cluster version, and begins at a high position. */
  private static void checkRollbackOfRestoredCluster(String backup, Path directory)
      throws Exception {
    var settings =
        new LocalCluster.Settings(
            LocalCluster.findFreeBasePort(1), true, List.of("--memory", "768MiB"));
    try (var restored = LocalCluster.create(directory, settings)) {
      String dataDirectory = restored.planNode(0).getDataDirectory().toString();
      TestCluster.runCommand(
              "restore", "--new-cluster", "--backup", backup, "--data-dir", dataDirectory)
          .assertSuccess();
      restored.waitUntilServing(restored.addNodes(1, NodeOptions.NONE), TIMEOUT);
      LocalNode node = restored.getNode(0);
      String url = restored.getJdbcUrl(node);
      execute(url, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
      execute(url, "INSERT INTO t VALUES (2)");
      node.stop();
      restored.startNode(node, PreviousRelease.createNodeOptions());
      restored.waitUntilServing(List.of(node), TIMEOUT);
      execute(url, "INSERT INTO t VALUES (3)");
      assertThat(readTwoTransactions(url, "newer"))
          .extracting(Event::text)
          .containsExactly("B", "I t {id=2}", "C", "B", "I t {id=3}", "C");
    }
  }

  private static List<Event> readTwoTransactions(String url, String publicationName)
      throws SQLException {
    try (var feed = new FeedClient(url)) {
      feed.startStream("s", publicationName, 0);
      List<Event> events = new ArrayList<>(feed.readTransaction());
      events.addAll(feed.readTransaction());
      feed.endStream();
      return events;
    }
  }

  private static void execute(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      Queries.execute(connection, sql);
    }
  }
}
