package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Twenty joiners of unequal speed, in simulated time. Each sends and receives 400 to 875 chunks a
 * second together, as a machine does whose processors limit its network.
 */
final class ChunkDistributionTest {
  private static final int NODE_COUNT = 12;
  private static final int JOINER_COUNT = 20;
  private static final int SHARD_COUNT = 16;
  private static final int CHUNK_BYTES = 200;
  private static final int SHARD_CHUNK_COUNT = 300;
  private static final double MEAN_CHUNKS_PER_SECOND = 637.5;

  /** Each joiner receives every chunk, and on average sends all but those from a source. */
  private static final double FLOOR_SECONDS =
      SHARD_COUNT * SHARD_CHUNK_COUNT * (2 - 1.0 / JOINER_COUNT) / MEAN_CHUNKS_PER_SECOND;

  private final Simulation simulation = new Simulation(3);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.JOINERS,
              SHARD_COUNT,
              CHUNK_BYTES,
              750 * CHUNK_BYTES,
              ChangeLogConfiguration.createDefault(1 << 30),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);
  private final List<SimulatedNode> joiners = new ArrayList<>();

  @BeforeEach
  void startSources() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    SimulatedNode first = cluster.getNodes().getFirst();
    first.killProcess();
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      // No view includes a key that starts with 0xFF.
      UnloggedRows.putRow(
          simulation,
          first,
          shardIndex,
          new byte[] {(byte) 0xFF},
          new byte[SHARD_CHUNK_COUNT * CHUNK_BYTES]);
    }
    first.startProcess();
    cluster.addNodes(NODE_COUNT - 1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(Duration.ofSeconds(15));
  }

  @Test
  void joinersFinishNearTheFloorAlthoughASourceAndTwoRelaysFail() {
    double copyCountBefore = countUploadedCopies();
    Map<SimulatedNode, Long> sentBytesBefore =
        cluster.getNodes().stream()
            .collect(Collectors.toMap(node -> node, node -> getStatus(node).snapshotBytesSent()));
    long startNanos = simulation.getNowNanos();
    startJoiners();
    JoinStatus status = waitUntilHalfIsCopied(joiners.getLast());
    assertThat(countUploadedCopies() - copyCountBefore).isLessThan(0.7);

    // This source has chunks that no relay holds.
    cluster.getNodes().stream()
        .filter(node -> status.sourceNodeIds().contains(node.getHeldNodeId()))
        .min(
            Comparator.comparingLong(
                node ->
                    getStatus(node).snapshotBytesSent() - sentBytesBefore.getOrDefault(node, 0L)))
        .ifPresent(cluster::retireNode);
    joiners.subList(0, 2).forEach(cluster::retireNode);
    // The operator restarts the joiners whose seed has gone, which resets their counts.
    var hasRestartedCopy = new AtomicBoolean();
    operator.waitForAll(
        node -> {
          hasRestartedCopy.compareAndSet(
              false, getStatus(joiners.getLast()).copyRestartCount() > 0);
          return node.isServing();
        },
        "serve");

    assertThat(hasRestartedCopy).isTrue();
    assertThat((simulation.getNowNanos() - startNanos) / 1e9).isLessThan(1.3 * FLOOR_SECONDS);
  }

  private void startJoiners() {
    for (int i = 0; i < JOINER_COUNT; i++) {
      cluster.addNodes(1, 0);
      SimulatedNode joiner = cluster.getNodes().getLast();
      joiners.add(joiner);
      joiner
          .getNetwork()
          .setBulkBytesPerSecond((400 + 25 * (joiners.size() * 13 % JOINER_COUNT)) * CHUNK_BYTES);
      simulation.runFor(Duration.ofMillis(25));
    }
  }

  private JoinStatus waitUntilHalfIsCopied(SimulatedNode joiner) {
    operator.waitUntil(
        () -> getStatus(joiner).copiedBytes() > SHARD_COUNT * SHARD_CHUNK_COUNT * CHUNK_BYTES / 2,
        () -> "the copy does not reach 50%");
    return getStatus(joiner);
  }

  private double countUploadedCopies() {
    return cluster.getNodes().stream()
            .limit(NODE_COUNT)
            .mapToDouble(node -> getStatus(node).snapshotBytesSent())
            .sum()
        / (SHARD_COUNT * SHARD_CHUNK_COUNT * CHUNK_BYTES);
  }

  private static JoinStatus getStatus(SimulatedNode node) {
    return node.getStatus().orElseThrow();
  }
}
