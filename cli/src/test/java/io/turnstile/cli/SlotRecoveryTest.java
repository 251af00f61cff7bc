package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
final class SlotRecoveryTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  /** The slot's own position survives the recovery, but its consumer can have received more. */
  @Test
  void slotIsLostAfterForcedRecovery() throws Exception {
    LocalCluster cluster = testCluster.start(3);
    testCluster.waitUntilAllVote();
    LocalNode survivor = cluster.getNode(0);
    long oldLsn;
    try (Connection connection = testCluster.connect(survivor)) {
      Queries.execute(connection, "CREATE PUBLICATION p FOR ALL TABLES");
      Queries.execute(connection, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
      oldLsn = FeedClient.readCurrentLsn(connection);
      Queries.execute(connection, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    }
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    testCluster.recoverCluster();
    cluster.waitUntilServing(List.of(survivor), TestCluster.TIMEOUT);

    try (var feed = new FeedClient(cluster.getJdbcUrl(survivor))) {
      assertThat(
              PublisherTest.query(
                  feed.getConnection(), "SELECT wal_status, restart_lsn FROM pg_replication_slots"))
          .containsExactly("lost|null");
      assertThatThrownBy(() -> feed.startStream("s", "p", 0))
          .hasFieldOrPropertyWithValue("SQLState", "55000")
          .hasMessageContaining("forced recovery");

      // With a new slot of that name, the consumer would skip the first row.
      Queries.execute(feed.getConnection(), "DROP_REPLICATION_SLOT s");
      String[] slot =
          PublisherTest.query(feed.getConnection(), "CREATE_REPLICATION_SLOT s LOGICAL pgoutput")
              .getFirst()
              .split("\\|", -1);
      PublisherTest.assertFails(() -> feed.startStream("s", "p", oldLsn), "22023");
      Queries.execute(feed.getConnection(), "INSERT INTO t VALUES (2)");
      feed.startStream("s", "p", FeedClient.parseLsn(slot[1]));
      assertThat(feed.readChanges()).containsExactly("I t {id=2}");
    }
  }
}
