package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.turnstile.server.ClusterStatus;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.testing.KnownIssue;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A forced recovery has discarded commits that the consumer of a slot had received. */
@Execution(ExecutionMode.CONCURRENT)
final class LostSlotTest {
  private static final int DISCARDED_COMMIT_COUNT = 50;
  private static final String CREATE_SLOT =
      "SELECT pg_create_logical_replication_slot('orders_feed', 'pgoutput')";

  @RegisterExtension final TestCluster testCluster = new TestCluster();
  private LocalCluster cluster;
  private LocalNode survivor;
  private long consumerLsn;

  /** {@code voterOptions} decide the cluster version. */
  private void discardReceivedCommits(LocalCluster.NodeOptions voterOptions) throws Exception {
    cluster = testCluster.create(2, 2);
    LocalNode voter = cluster.addNodes(1, voterOptions).getFirst();
    survivor =
        cluster
            .addNodes(1, new LocalCluster.NodeOptions(List.of("--never-vote"), List.of()))
            .getFirst();
    cluster.waitUntilServing(cluster.getNodes(), TestCluster.TIMEOUT);
    try (Connection connection = testCluster.connect(survivor)) {
      Queries.execute(connection, "CREATE TABLE t (id serial PRIMARY KEY)");
      Queries.execute(connection, "CREATE PUBLICATION p FOR TABLE t");
      Queries.execute(connection, CREATE_SLOT);
      assertThat(PublisherTest.query(connection, "SELECT FROM pg_replication_slots")).hasSize(1);
    }
    survivor.stop();
    try (Connection connection = testCluster.connect(voter);
        var feed = new FeedClient(cluster.getJdbcUrl(voter))) {
      feed.startStream("orders_feed", "p", 0);
      for (int index = 0; index < DISCARDED_COMMIT_COUNT; index++) {
        Queries.execute(connection, "INSERT INTO t DEFAULT VALUES");
        consumerLsn = feed.readTransaction().getLast().lsn();
      }
    }
    voter.kill();
    cluster.startNode(survivor, LocalCluster.NodeOptions.NONE);
    testCluster.recoverCluster();
    cluster.waitUntilServing(List.of(survivor), TestCluster.TIMEOUT);
  }

  @Test
  void problemsOfTheClusterNameALostSlot() throws Exception {
    discardReceivedCommits(LocalCluster.NodeOptions.NONE);
    try (Connection connection = testCluster.connect(survivor)) {
      assertThat(PublisherTest.query(connection, "SELECT wal_status FROM pg_replication_slots"))
          .containsExactly("lost");
    }
    List<String> problems =
        cluster
            .getClient()
            .get(survivor.getHttpAddress(), "/cluster", ClusterStatus.class)
            .problems();
    KnownIssue.expectFailure(
        () -> assertThat(problems).anyMatch(problem -> problem.contains("slot")));
  }

  /** The consumer omits the new initial copy, so it would skip the rows before its LSN. */
  @Test
  void newSlotRefusesTheLsnOfADiscardedCommitThatTheLogHasPassed() throws Exception {
    discardReceivedCommits(LocalCluster.NodeOptions.NONE);
    try (Connection connection = testCluster.connect(survivor);
        var feed = new FeedClient(cluster.getJdbcUrl(survivor))) {
      long firstLsn = replaceSlotAndPassDiscardedPositions(connection);
      long lastLsn = FeedClient.readCurrentLsn(connection);
      assertThat(lastLsn).isGreaterThan(consumerLsn);
      PublisherTest.assertFails(() -> feed.startStream("orders_feed", "p", consumerLsn), "22023");
      PublisherTest.assertFails(
          () ->
              Queries.execute(
                  connection,
                  "SELECT pg_replication_slot_advance('orders_feed', '%s')"
                      .formatted(UnsignedValues.formatLsn(consumerLsn))),
          "22023");

      // SQL and the stream agree on the LSNs of the new history.
      feed.startStream("orders_feed", "p", lastLsn);
      Queries.execute(connection, "INSERT INTO t VALUES (-1)");
      long endLsn = FeedClient.readCurrentLsn(connection);
      assertThat(feed.readTransaction())
          .filteredOn(message -> message.lsn() != 0)
          .hasSize(3)
          .allSatisfy(message -> assertThat(message.lsn()).isBetween(lastLsn + 1, endLsn));
      assertThat(
              FeedClient.parseLsn(
                  PublisherTest.query(
                          connection, "SELECT confirmed_flush_lsn FROM pg_replication_slots")
                      .getFirst()))
          .isBetween(consumerLsn + 1, firstLsn);
    }
  }

  @Test
  void newSlotRefusesTheLsnOfACommitThatWasDiscardedBeforeFinalize() throws Exception {
    discardReceivedCommits(PreviousRelease.createNodeOptions());
    try (Connection connection = testCluster.connect(survivor);
        var feed = new FeedClient(cluster.getJdbcUrl(survivor))) {
      replaceSlotAndPassDiscardedPositions(connection);
      SQLException refusal =
          catchThrowableOfType(
              SQLException.class, () -> feed.startStream("orders_feed", "p", consumerLsn));
      KnownIssue.expectFailure(() -> assertThat((Throwable) refusal).isNotNull());
    }
  }

  /** Returns the LSN between the new slot's creation and the first row. */
  private static long replaceSlotAndPassDiscardedPositions(Connection connection)
      throws SQLException {
    Queries.execute(connection, "SELECT pg_drop_replication_slot('orders_feed')");
    Queries.execute(connection, CREATE_SLOT);
    long firstLsn = FeedClient.readCurrentLsn(connection);
    for (int index = 0; index < 4 * DISCARDED_COMMIT_COUNT; index++) {
      Queries.execute(connection, "INSERT INTO t VALUES (" + index + ")");
    }
    return firstLsn;
  }
}
