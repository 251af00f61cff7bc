package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.FeedClient;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A slot delivers every transaction or fails, and its consumer cannot harm the cluster. */
@Execution(ExecutionMode.CONCURRENT)
final class ReplicationSlotFaultTest {
  private static final int RETENTION_BYTES = 1 << 20;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @Test
  void stalledSlotIsServedByLaterNodeAndLostBeforeDisksFill() throws Exception {
    cluster.create(/* isInsecure= */ true, "--log-retention=" + RETENTION_BYTES);
    SmallDisk disk = cluster.addResource(new SmallDisk(cluster.getNode(0).getDataDirectory()));
    cluster.startNodes(1, 1 << 20);
    execute("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE PUBLICATION p FOR TABLE t");
    execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    execute("INSERT INTO t VALUES (0)");
    try (FeedClient stalled = startFeed(0)) {
      // More than the socket buffers hold.
      for (int i = 0; i < 5; i++) {
        execute(
            "INSERT INTO t SELECT %d + n, (SELECT string_agg(md5((random() + n + m)::text), '') FROM generate_series(1, 64) m) FROM generate_series(1, 1000) n"
                .formatted(1000 * i));
      }
      assertThat(stalled.readChanges()).containsExactly("I t {id=0}");
    }

    // Node 1 never had the slot's log, and node 0 has kept it beyond its retention.
    cluster.startNode(1);
    cluster.waitUntilServing(1);
    try (FeedClient feed = startFeed(1)) {
      assertThat(feed.readChanges()).containsExactly("I t {id=0}");
      assertThat(feed.readChanges().size()).isEqualTo(1000);
    }

    disk.fillUntilFree(400 << 20);
    waitUntil(
        "the slot is lost",
        () -> cluster.readMetrics(1).contains("turnstile_replication_slot_lost{slot=\"s\"} 1.0"));
    assertThat(DataFiles.sumSizeBytes(cluster.getNode(0).getDataDirectory().resolve("log")))
        .isLessThan(4L * RETENTION_BYTES);
    execute("INSERT INTO t VALUES (-1)");
    for (int nodeIndex : List.of(0, 1)) {
      assertThatThrownBy(() -> startFeed(nodeIndex).close())
          .hasFieldOrPropertyWithValue("SQLState", "55000")
          .hasMessageContaining("every node has purged");
    }
    execute(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE wal_status = 'lost'");
    execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
  }

  private FeedClient startFeed(int nodeIndex) throws Exception {
    var feed = new FeedClient(cluster.getEndpoint(nodeIndex).url() + "?user=turnstile");
    try {
      feed.startStream("s", "p", 0);
      return feed;
    } catch (SQLException e) {
      feed.close();
      throw e;
    }
  }

  private void execute(String sql) throws Exception {
    try (Connection connection = cluster.connect(0)) {
      Queries.execute(connection, sql);
    }
  }
}
