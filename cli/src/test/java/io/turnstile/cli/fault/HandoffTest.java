package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.server.NodeStatus;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** P1 and P2: the start time of a transaction, and the lag of a source, affect no handoff. */
@Execution(ExecutionMode.CONCURRENT)
final class HandoffTest {
  private static final int ORIGIN = 1;
  private static final int JOINER = 2;
  private static final List<Integer> LAGGING_NODES = List.of(1, 2);

  /** Enough for every shard to receive some. */
  private static final int ROWS_PER_TRANSACTION = 100;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @Test
  void longTransactionsCommitAcrossTheBarriersAndATailReconnect() throws Exception {
    cluster.startWithOnlyVoter(2, 4 << 20);
    cluster.startLoad();
    try (Connection shortWriter = cluster.connect(ORIGIN);
        Connection longWriter = cluster.connect(ORIGIN);
        Connection lastWriter = cluster.connect(ORIGIN)) {
      Queries.execute(shortWriter, "CREATE TABLE purchase (id int PRIMARY KEY)");
      insertRows(shortWriter, 0);
      insertRows(longWriter, 1);
      insertRows(lastWriter, 2);
      Instant startTime = Instant.now();
      ObservedJoin join = ObservedJoin.startHeldAt(cluster, JOINER, 50);

      reconnectTails();
      Thread.sleep(Duration.between(Instant.now(), startTime.plusSeconds(2)));
      shortWriter.commit();
      reconnectTails();
      Thread.sleep(Duration.between(Instant.now(), startTime.plusSeconds(TestSize.select(8, 30))));
      longWriter.commit();
      assertThat(cluster.getStatus(JOINER).phase()).isEqualTo(Phase.COPYING);

      assertThat(join.finish().copyRestartCount()).isZero();
      assertThat(countPurchases("1h")).isEqualTo(2 * ROWS_PER_TRANSACTION);
      lastWriter.commit();
      assertThat(countPurchases("0")).isEqualTo(3 * ROWS_PER_TRANSACTION);
    }
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void writerRestartedWithItsClockTenMinutesBackLosesNothing() throws Exception {
    String library =
        TestCluster.requireProgram("ls /usr/lib/*/faketime/libfaketimeMT.so.1")
            .lines()
            .findFirst()
            .orElseThrow();
    // With TLS, because the certificates are only seconds old.
    cluster.create(/* isInsecure= */ false);
    cluster.startNodes(2, 4 << 20);
    cluster.startLoad();
    ObservedJoin join = ObservedJoin.startHeldAt(cluster, JOINER, 50);

    cluster.kill(ORIGIN);
    cluster.startNode(
        ORIGIN,
        new NodeOptions(
            List.of(),
            List.of(),
            Map.of(
                "LD_PRELOAD", library,
                "FAKETIME", "-10m",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0")));
    cluster.waitUntilServing(ORIGIN);
    try (Connection writer = cluster.connect(ORIGIN)) {
      long latestSecond = EpochClock.getSeconds() - Duration.ofMinutes(5).toSeconds();
      assertThat(Queries.queryLong(writer, "SELECT extract(epoch FROM now())::bigint"))
          .isLessThan(latestSecond);
      Queries.execute(writer, "CREATE TABLE purchase (id int PRIMARY KEY)");
      insertRows(writer, 0);
      writer.commit();
    }
    cluster.waitForStatus(ORIGIN, "commits the sale's writes", status -> status.writeCount() > 100);
    assertThat(cluster.getStatus(JOINER).phase()).isEqualTo(Phase.COPYING);
    join.finish();
    assertThat(countPurchases("1h")).isEqualTo(ROWS_PER_TRANSACTION);
    cluster.checkAllNodes();
  }

  /**
   * The leadership can move at any time, and the sequencer is no source. Two of the three voters
   * therefore lag, so that at least one of them is a source of each join.
   */
  @Test
  void successiveJoinsFromASourceWhoseApplyLagsLoseNothing() throws Exception {
    var isLagging = new AtomicBoolean();
    cluster.create(/* isInsecure= */ true);
    cluster.startNode(0);
    for (int nodeIndex : LAGGING_NODES) {
      Debugger debugger = cluster.addResource(new Debugger());
      debugger.addBreakpoint(
          "io.turnstile.storage.Applier",
          "finishHeadPass",
          _ -> Thread.sleep(isLagging.get() ? 300 : 0));
      cluster.startNode(nodeIndex, new NodeOptions(List.of(), List.of(debugger.listen())));
    }
    cluster.startNodes(3, 2 << 20);
    cluster.startLoad(ClientLoad.DEFAULT_WRITES_PER_SECOND, 0);

    for (int joinCount = 0; joinCount < TestSize.select(3, 50); joinCount++) {
      // Otherwise all joins would share the first checkpoints.
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        cluster.waitUntilSnapshotsAreDeleted(nodeIndex);
      }
      isLagging.set(true);
      long sentBytes = 0;
      for (int nodeIndex : LAGGING_NODES) {
        sentBytes -=
            cluster
                .waitForStatus(nodeIndex, "lags", status -> status.lagPositions() > 0)
                .snapshotBytesSent();
      }
      NodeStatus joiner = ObservedJoin.start(cluster, 3, NodeOptions.NONE).finish();
      assertThat(joiner.copyRestartCount()).as(joiner.lastRestartReason()).isZero();
      for (int nodeIndex : LAGGING_NODES) {
        sentBytes += cluster.getStatus(nodeIndex).snapshotBytesSent();
      }
      assertThat(sentBytes).as("snapshot bytes from the lagging nodes").isPositive();
    }
    isLagging.set(false);
    cluster.checkAllNodesAndNoFailedWrite();
  }

  private static void insertRows(Connection connection, int transactionIndex) throws SQLException {
    connection.setAutoCommit(false);
    int firstId = transactionIndex * ROWS_PER_TRANSACTION;
    Queries.execute(
        connection,
        "INSERT INTO purchase SELECT * FROM generate_series(%d, %d)"
            .formatted(firstId, firstId + ROWS_PER_TRANSACTION - 1));
  }

  private void reconnectTails() throws Exception {
    for (int nodeIndex : List.of(ORIGIN, JOINER)) {
      String message = "Taking the tail from";
      long subscriptionCount = cluster.countLogLines(nodeIndex, message);
      cluster.getNetwork().resetLinks(nodeIndex);
      waitUntil(
          "node-" + nodeIndex + " subscribes again",
          () -> cluster.countLogLines(nodeIndex, message) > subscriptionCount);
    }
  }

  private long countPurchases(String maxStaleness) throws Exception {
    try (Connection connection = cluster.connect(JOINER)) {
      Queries.execute(connection, "SET turnstile.max_staleness = '" + maxStaleness + "'");
      return Queries.queryLong(connection, "SELECT count(*) FROM purchase");
    }
  }
}
