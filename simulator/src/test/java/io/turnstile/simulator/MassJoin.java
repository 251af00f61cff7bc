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
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A cluster with sixteen equal shards, and joiners of unequal speed. Each joiner sends and receives
 * 400 to 875 chunks a second together, as a machine does whose processors limit its network.
 */
final class MassJoin {
  static final int SHARD_COUNT = 16;
  static final int CHUNK_BYTES = 200;
  static final double MEAN_CHUNKS_PER_SECOND = 637.5;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final Simulation simulation;
  final SimulatedCluster cluster;
  final List<SimulatedNode> joiners = new ArrayList<>();
  private final int shardChunkCount;

  /** Starts one serving node for each of {@code zones}, with {@code clientCount} clients. */
  MassJoin(long seed, int shardChunkCount, List<String> zones, int clientCount) {
    this.shardChunkCount = shardChunkCount;
    simulation = new Simulation(seed);
    cluster =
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
    cluster.markEstablishedNodeFaulted();
    cluster.addZoneNode(zones.getFirst(), clientCount);
    waitUntilAllServe();
    SimulatedNode first = cluster.getNodes().getFirst();
    first.killProcess();
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      // No view includes a key that starts with 0xFF.
      UnloggedRows.putRow(
          simulation,
          first,
          shardIndex,
          new byte[] {(byte) 0xFF},
          new byte[shardChunkCount * CHUNK_BYTES]);
    }
    first.startProcess();
    zones.stream().skip(1).forEach(zone -> cluster.addZoneNode(zone, clientCount));
    waitUntilAllServe();
    simulation.runFor(Duration.ofSeconds(15));
  }

  static JoinStatus getStatus(SimulatedNode node) {
    return node.getStatus().orElseThrow();
  }

  long getCopyBytes() {
    return (long) SHARD_COUNT * shardChunkCount * CHUNK_BYTES;
  }

  /** Starts one joiner for each of {@code zones}, evenly spread over {@code duration}. */
  void startJoiners(List<String> zones, Duration duration) {
    for (String zone : zones) {
      cluster.addZoneNode(zone, 0);
      SimulatedNode joiner = cluster.getNodes().getLast();
      joiners.add(joiner);
      joiner
          .getNetwork()
          .setBulkBytesPerSecond((400 + 25 * (joiners.size() * 13 % 20)) * CHUNK_BYTES);
      simulation.runFor(duration.dividedBy(zones.size()));
    }
  }

  void waitUntilCopied(SimulatedNode joiner, double fraction) {
    waitUntil(() -> getStatus(joiner).copiedBytes() > fraction * getCopyBytes());
  }

  void waitUntilAllServe() {
    waitUntil(() -> cluster.getNodes().stream().allMatch(SimulatedNode::isServing));
  }

  /** No operator intervenes, because it would restart the joiners after the loss of a seed. */
  void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.pollUntil(condition, TIMEOUT))
        .withFailMessage(() -> String.join("\n", cluster.describeNodes()))
        .isTrue();
  }

  /** Returns the running nodes from which {@code joiner} has unfinished downloads. */
  List<SimulatedNode> listSources(SimulatedNode joiner) {
    List<Integer> nodeIds = getStatus(joiner).sourceNodeIds();
    return cluster.getNodes().stream()
        .filter(node -> nodeIds.contains(node.getHeldNodeId()))
        .toList();
  }
}
