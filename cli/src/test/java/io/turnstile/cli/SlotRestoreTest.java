package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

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

final class SlotRestoreTest {
  private static final String CREATE_SLOT =
      "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  /** Each cluster commits more than the earlier ones, so a log from position 0 has their LSNs. */
  @Test
  void restoredClusterRefusesTheLsnsOfItsSourceAndOfAnotherRestore(@TempDir Path directory)
      throws Exception {
    LocalCluster source = testCluster.start(1);
    String backup = directory.resolve("backup").toString();
    List<Long> foreignLsns = new ArrayList<>();
    try (Connection connection = testCluster.connect(source.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE t (id int PRIMARY KEY)");
      Queries.execute(connection, "CREATE PUBLICATION p FOR TABLE t");
      foreignLsns.add(FeedClient.readCurrentLsn(connection));
      testCluster.runClientCommand("backup", "--output", backup).assertSuccess();
      insertRows(connection, 10);
      foreignLsns.add(FeedClient.readCurrentLsn(connection));
    }
    source.getNode(0).kill();

    for (int restoreCount = 1; restoreCount <= 2; restoreCount++) {
      var settings =
          new LocalCluster.Settings(
              LocalCluster.findFreeBasePort(1), true, List.of("--memory", "768MiB"));
      try (var restored = LocalCluster.create(directory.resolve("r" + restoreCount), settings)) {
        String dataDirectory = restored.planNode(0).getDataDirectory().toString();
        TestCluster.runCommand(
                "restore", "--new-cluster", "--backup", backup, "--data-dir", dataDirectory)
            .assertSuccess();
        restored.waitUntilServing(restored.addNodes(1, NodeOptions.NONE), TestCluster.TIMEOUT);
        String url = restored.getJdbcUrl(restored.getNode(0));
        try (Connection connection = DriverManager.getConnection(url);
            var feed = new FeedClient(url)) {
          Queries.execute(connection, CREATE_SLOT);
          insertRows(connection, 100 * restoreCount);
          for (long lsn : foreignLsns) {
            assertFails(() -> feed.startStream("s", "p", lsn), "22023");
          }
          feed.startStream("s", "p", 0);
          List<FeedClient.Event> first = feed.readTransaction();
          assertThat(first.get(1).text()).isEqualTo("I t {id=0}");
          feed.endStream();
          feed.startStream("s", "p", first.getLast().lsn());
          assertThat(feed.readChanges()).containsExactly("I t {id=1}");
          foreignLsns.add(FeedClient.readCurrentLsn(connection));
        }
      }
    }
  }

  private static void insertRows(Connection connection, int rowCount) throws SQLException {
    for (int id = 0; id < rowCount; id++) {
      Queries.execute(connection, "INSERT INTO t VALUES (" + id + ")");
    }
  }
}
