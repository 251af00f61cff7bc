package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy on links that carry as many chunks a second as 25 Gbit/s does. */
final class CopyRoundTripTest {
  private static final int SHARD_COUNT = 8;
  private static final int CHUNK_BYTES = 200;
  private static final int SHARD_CHUNK_COUNT = 1000;
  private static final double LINK_CHUNKS_PER_SECOND = 3000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void longRoundTripCostsLessThanAFifthOfTheRate(int joinerCount) {
    double localRate = measureChunksPerSecond(joinerCount, 0.2);
    double remoteRate = measureChunksPerSecond(joinerCount, 30);
    assertThat(remoteRate).isGreaterThan(0.8 * localRate);
    assertThat(localRate).isGreaterThan(0.8 * LINK_CHUNKS_PER_SECOND);
  }

  /** Returns the slowest joiner's rate from a fifth of the copy to its end. */
  private static double measureChunksPerSecond(int joinerCount, double roundTripMillis) {
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(
            simulation,
            new Scenario(
                Scenario.Focus.JOINERS,
                SHARD_COUNT,
                CHUNK_BYTES,
                2 * LINK_CHUNKS_PER_SECOND * CHUNK_BYTES,
                ChangeLogConfiguration.createDefault(1 << 30),
                ConsensusTuning.DEFAULT,
                new SequencerConfiguration(1024),
                TransactionLimits.DEFAULT));
    var operator = new Operator(cluster);
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    SimulatedNode source = cluster.getNodes().getFirst();
    source.killProcess();
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      // No view includes a key that starts with 0xFF.
      UnloggedRows.putRow(
          simulation,
          source,
          shardIndex,
          new byte[] {(byte) 0xFF},
          new byte[SHARD_CHUNK_COUNT * CHUNK_BYTES]);
    }
    source.startProcess();
    operator.waitForAll(SimulatedNode::isServing, "serve");

    cluster.getLinks().setLatencyRange(roundTripMillis / 2, roundTripMillis / 2);
    cluster.addNodes(joinerCount, 0);
    List<SimulatedNode> joiners = cluster.getNodes().subList(1, 1 + joinerCount);
    // The limit covers both directions, and a joiner relays all that it does not get from the
    // source.
    double linkBytesPerSecond = LINK_CHUNKS_PER_SECOND * CHUNK_BYTES * (2 - 1.0 / joinerCount);
    joiners.forEach(joiner -> joiner.getNetwork().setBulkBytesPerSecond(linkBytesPerSecond));
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().setWorkerDelay(() -> Duration.ofNanos(300_000));
    }
    int chunkCount = SHARD_COUNT * SHARD_CHUNK_COUNT;
    long startNanos = waitUntilCopied(simulation, operator, joiners, chunkCount / 5);
    long endNanos = waitUntilCopied(simulation, operator, joiners, chunkCount);
    return 0.8 * chunkCount * 1e9 / (endNanos - startNanos);
  }

  private static long waitUntilCopied(
      Simulation simulation, Operator operator, List<SimulatedNode> joiners, long chunkCount) {
    operator.waitUntil(
        () ->
            joiners.stream()
                .allMatch(
                    joiner ->
                        joiner
                            .getStatus()
                            .filter(status -> status.copiedBytes() >= chunkCount * CHUNK_BYTES)
                            .isPresent()),
        () -> "the copy does not reach chunkCount=" + chunkCount);
    return simulation.getNowNanos();
  }
}
