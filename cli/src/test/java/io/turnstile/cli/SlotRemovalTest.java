package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the first node has the unread log of a replication slot, because the other joined later. */
@Execution(ExecutionMode.CONCURRENT)
final class SlotRemovalTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  private LocalCluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastNodeWithUnreadLogStaysUntilTheSlotIsDropped(boolean hasPreviousRelease)
      throws Exception {
    startWithSlot(hasPreviousRelease ? PreviousRelease.createNodeOptions() : NodeOptions.NONE);
    List<LocalNode> joiners = cluster.addNodes(1, NodeOptions.NONE);
    cluster.waitUntilServing(joiners, TIMEOUT);

    CommandResult refusal = testCluster.runClientCommand(joiners, "node", "remove", "1");

    assertThat(refusal.output()).contains("slot=feed-orders has not read");
    assertThat(refusal.exitCode()).isEqualTo(ExitCode.FAILURE);
    executeSql("SELECT pg_drop_replication_slot('orders')");
    waitUntil(
        "the node is removed",
        () -> testCluster.runClientCommand(joiners, "node", "remove", "1").exitCode() == 0);
  }

  @Test
  void dropSlotGivesUpAFeedOnlyWithoutAMajority() throws Exception {
    startWithSlot(NodeOptions.NONE);
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    testCluster.waitUntilAllVote();
    assertThat(testCluster.runClientCommand("log", "drop-slot", "feed-orders").output())
        .contains("pg_drop_replication_slot");
    cluster.getNode(1).kill();

    assertThat(testCluster.runClientCommand("log", "drop-slot", "feed-orders").output())
        .contains("The nodes that answer keep no log for them");

    testCluster.restart(cluster.getNode(1));
    waitUntil(
        "the slot is dropped",
        () ->
            !testCluster.runClientCommand("log", "slots").assertSuccess().contains("feed-orders"));
  }

  @Test
  void dropSlotKeepsAFeedWhoseConsumerIsConnected() throws Exception {
    startWithSlot(NodeOptions.NONE);
    executeSql("CREATE PUBLICATION orders FOR ALL TABLES");
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    testCluster.waitUntilAllVote();
    try (var consumer = new FeedClient(cluster.getJdbcUrl(cluster.getNode(0)))) {
      consumer.startStream("orders", "orders", 0);
      cluster.getNode(1).kill();

      CommandResult refusal = testCluster.runClientCommand("log", "drop-slot", "feed-orders");

      assertThat(refusal.output()).contains("slot feed-orders is in use");
      testCluster.restart(cluster.getNode(1));
      assertThat(testCluster.runClientCommand("log", "slots").assertSuccess())
          .contains("feed-orders");
    }
  }

  private void startWithSlot(NodeOptions release) throws Exception {
    cluster = testCluster.create(2, 2);
    cluster.waitUntilServing(cluster.addNodes(1, release), TIMEOUT);
    executeSql("SELECT pg_create_logical_replication_slot('orders', 'pgoutput')");
    executeSql("CREATE TABLE orders (id int PRIMARY KEY)");
  }

  private void executeSql(String sql) throws Exception {
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, sql);
    }
  }
}
