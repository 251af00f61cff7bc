package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster;
import io.turnstile.server.NodeStatus;
import io.turnstile.workload.Queries;
import io.turnstile.workload.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * P1 and P5 while origins count the majority themselves. The sequencer allows that only on a slow
 * network with few strict reads, so the other process tests do not reach it.
 */
@Execution(ExecutionMode.CONCURRENT)
final class EarlyReplyFaultTest {
  /** Five voters and a replica. */
  private static final int NODE_COUNT = 6;

  private static final Duration LINK_DELAY = Duration.ofMillis(4);
  private static final List<String> METRIC_NAMES =
      List.of(
          "turnstile_commits_counted_by_origin_total", "turnstile_read_index_follower_polls_total");

  /**
   * Early replies need four commits for each strict read. These closed-loop clients far outnumber
   * the readers of {@link ClientLoad}, so that ratio also holds on a slow machine.
   */
  private static final int CLIENTS_PER_NODE_PAIR = 2;

  private static final int WRITES_PER_STRICT_READ = 16;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  private final List<Client> clients = new ArrayList<>();
  private final AtomicLong lastRowId = new AtomicLong();
  private final Set<Long> acknowledgedRowIds = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopped;

  @Test
  void acknowledgedWritesSurviveFaultsAndAreVisibleToStrictReads() throws Exception {
    cluster.start(NODE_COUNT, 1 << 20);
    try (Connection connection = cluster.connect(0)) {
      Queries.execute(connection, "CREATE TABLE marker (id bigint PRIMARY KEY)");
    }
    cluster.startLoad();
    cluster.getNetwork().setMinDelay(LINK_DELAY);
    startClients();

    // The partition is first: a longer fault could start a voter change, with only four voters.
    waitUntilOriginsCountCommits();
    int sequencerIndex = waitForSequencer();
    Set<Integer> minorityIndexes = Set.of(sequencerIndex, findFollower(sequencerIndex));
    cluster.getNetwork().partition(minorityIndexes);
    waitForStrictReads(minorityIndexes);
    cluster.getNetwork().heal();

    waitUntilOriginsCountCommits();
    int followerIndex = findFollower(waitForSequencer());
    cluster.pause(followerIndex);
    waitForStrictReads(Set.of(followerIndex));
    cluster.resume(followerIndex);

    waitUntilOriginsCountCommits();
    int killedIndex = waitForSequencer();
    cluster.kill(killedIndex);
    waitForStrictReads(Set.of(killedIndex));
    cluster.startNode(killedIndex);

    waitUntilOriginsCountCommits();
    isStopped = true;
    clients.forEach(client -> Tasks.getResult(client.task));
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      assertThat(findMissingRowIds(nodeIndex))
          .as("acknowledged row IDs that are missing on node-%d", nodeIndex)
          .isEmpty();
    }
    cluster.checkAllNodes();
  }

  /** Every ordered pair of nodes has clients, so some run whichever nodes fail. */
  private void startClients() {
    cluster.<AutoCloseable>addResource(() -> isStopped = true);
    for (int writeNodeIndex = 0; writeNodeIndex < NODE_COUNT; writeNodeIndex++) {
      for (int offset = 1; offset < NODE_COUNT; offset++) {
        for (int count = 0; count < CLIENTS_PER_NODE_PAIR; count++) {
          clients.add(new Client(writeNodeIndex, (writeNodeIndex + offset) % NODE_COUNT));
        }
      }
    }
  }

  /** Waits until all nodes and clients have recovered, and then until both metrics rise. */
  private void waitUntilOriginsCountCommits() throws Exception {
    cluster.waitUntilStable();
    waitForStrictReads(Set.of());
    for (String metricName : METRIC_NAMES) {
      long initialCount = sumMetric(metricName);
      waitUntil(
          metricName + " exceeds initialCount=" + initialCount,
          () -> sumMetric(metricName) > initialCount);
    }
  }

  /**
   * Waits until each client that uses none of {@code failedNodeIndexes} has read a write that began
   * after this call. That takes two reads, because the first can be in flight.
   */
  private void waitForStrictReads(Set<Integer> failedNodeIndexes) throws Exception {
    Map<Client, Long> initialCounts =
        clients.stream()
            .filter(client -> !failedNodeIndexes.contains(client.writeNodeIndex))
            .filter(client -> !failedNodeIndexes.contains(client.readNodeIndex))
            .collect(Collectors.toMap(client -> client, client -> client.readCount.get()));
    for (Map.Entry<Client, Long> entry : initialCounts.entrySet()) {
      Client client = entry.getKey();
      try {
        waitUntil(
            client + " reads its writes; failedNodeIndexes=" + failedNodeIndexes,
            () -> client.task.isDone() || client.readCount.get() >= entry.getValue() + 2);
      } catch (AssertionError timeout) {
        throw new AssertionError(timeout.getMessage(), client.lastError);
      }
      if (client.task.isDone()) {
        Tasks.getResult(client.task);
      }
    }
  }

  /** If leadership moves before the fault, the fault hits a follower, and the checks still hold. */
  private int waitForSequencer() throws Exception {
    return cluster.waitForSequencer(cluster.getNodeIndexes().toArray());
  }

  private int findFollower(int sequencerIndex) throws Exception {
    for (int offset = 1; offset < NODE_COUNT; offset++) {
      int nodeIndex = (sequencerIndex + offset) % NODE_COUNT;
      NodeStatus status = cluster.getStatus(nodeIndex);
      if (status.voter()) {
        return nodeIndex;
      }
    }
    throw new AssertionError("no voter other than sequencerIndex=" + sequencerIndex);
  }

  private long sumMetric(String metricName) throws IOException {
    long total = 0;
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      URI uri = URI.create("http://" + cluster.getNode(nodeIndex).getHttpAddress() + "/metrics");
      URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setReadTimeout((int) TestCluster.TIMEOUT.toMillis());
      try (InputStream input = connection.getInputStream()) {
        String sample =
            new String(input.readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.startsWith(metricName + " "))
                .findFirst()
                .orElseThrow();
        total += (long) Double.parseDouble(sample.substring(metricName.length()));
      }
    }
    return total;
  }

  private Set<Long> findMissingRowIds(int nodeIndex) throws IOException, SQLException {
    Set<Long> missingRowIds = new HashSet<>(acknowledgedRowIds);
    try (Connection connection = cluster.connect(nodeIndex)) {
      Queries.forEachRow(
          connection, "SELECT id FROM marker", row -> missingRowIds.remove(row.getLong(1)));
    }
    return missingRowIds;
  }

  /** Inserts rows on one node, and reads some on another right after their acknowledgment. */
  private final class Client {
    final int writeNodeIndex;
    final int readNodeIndex;
    final AtomicLong readCount = new AtomicLong();
    final Future<Boolean> task;
    volatile @Nullable SQLException lastError;

    Client(int writeNodeIndex, int readNodeIndex) {
      this.writeNodeIndex = writeNodeIndex;
      this.readNodeIndex = readNodeIndex;
      task = Tasks.start(toString(), this::runUntilStopped);
    }

    private boolean runUntilStopped() throws IOException, InterruptedException {
      while (!isStopped) {
        try (Connection writeConnection = cluster.connect(writeNodeIndex);
            Connection readConnection = cluster.connect(readNodeIndex)) {
          while (!isStopped) {
            checkStrictRead(readConnection, insertRows(writeConnection));
          }
        } catch (SQLException e) {
          // A fault may fail a statement. waitForStrictReads detects a client that never recovers.
          lastError = e;
          Thread.sleep(100);
        }
      }
      return true;
    }

    /** Commits each row separately, and returns the ID of the last. */
    private long insertRows(Connection connection) throws SQLException {
      long rowId = 0;
      for (int count = 0; count < WRITES_PER_STRICT_READ; count++) {
        rowId = lastRowId.incrementAndGet();
        Queries.queryLong(connection, "INSERT INTO marker VALUES (?) RETURNING id", rowId);
        acknowledgedRowIds.add(rowId);
      }
      return rowId;
    }

    private void checkStrictRead(Connection connection, long rowId) throws SQLException {
      assertThat(Queries.queryLong(connection, "SELECT id FROM marker WHERE id = ?", rowId))
          .as("strict read of acknowledged rowId=%d by %s", rowId, this)
          .isEqualTo(rowId);
      readCount.incrementAndGet();
    }

    @Override
    public String toString() {
      return "client(writeNodeIndex=%d, readNodeIndex=%d)".formatted(writeNodeIndex, readNodeIndex);
    }
  }
}
