package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How long a fault delays writes on five voters and two replicas, in simulated time. */
final class FailoverTest {
  enum Fault {
    KILL,
    PAUSE,
    ISOLATION,
    INBOUND_PACKET_LOSS,
    OUTBOUND_PACKET_LOSS,
    NO_INBOUND_CONNECTIONS,
    NO_OUTBOUND_CONNECTIONS
  }

  private static final int SEED_COUNT = 3;

  /** Exceeds the time for which a new leader has the longest timeout. */
  private static final Duration ADAPTATION_TIME = Duration.ofSeconds(25);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private TimedWrites writes;

  @ParameterizedTest
  @EnumSource
  void delaysNoWriteBeyond300MillisWhenTheSequencerFails(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      startCluster(seed);
      assertThat(measureMaxLatency(getLeader(), fault))
          .as("seed=%d", seed)
          .isLessThan(Duration.ofMillis(300));
    }
  }

  @Test
  void delaysNoWriteBeyond400MillisWhenARelayFreezes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      startCluster(seed);
      assertThat(measureMaxLatency(getRelay(), Fault.PAUSE))
          .as("seed=%d", seed)
          .isLessThan(Duration.ofMillis(400));
    }
  }

  @Test
  void toleratesAPauseLikeThoseThatItHasMeasured() {
    startCluster(1);
    long electionCount = getElectionCount();
    for (int millis = 40; millis < 700; millis += millis / 4) {
      pauseLeader(Duration.ofMillis(millis));
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void deposesOnlyTheFirstLeaderThatPausesUnexpectedly() {
    startCluster(1);
    long electionCount = getElectionCount();
    for (int millis : List.of(200, 200, 700, 300, 800, 850, 500)) {
      pauseLeader(Duration.ofMillis(millis));
      simulation.runFor(ADAPTATION_TIME);
    }
    assertThat(getElectionCount()).isEqualTo(electionCount + 1);
  }

  @Test
  void keepsTheShortTimeoutAfterRealFailures() {
    startCluster(1);
    pauseLeader(Duration.ofSeconds(3));
    simulation.runFor(ADAPTATION_TIME);
    assertThat(measureMaxLatency(getLeader(), Fault.PAUSE)).isLessThan(Duration.ofMillis(300));
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation,
            new Scenario(
                Scenario.Focus.CONSENSUS,
                1,
                4096,
                1e6,
                ChangeLogConfiguration.createDefault(1 << 30),
                ConsensusTuning.DEFAULT,
                new SequencerConfiguration(1024),
                TransactionLimits.DEFAULT));
    writes = new TimedWrites(cluster);
    cluster.getLinks().setLatencyRange(1, 3);
    var operator = new Operator(cluster);
    for (int nodeCount : List.of(1, 6)) {
      cluster.addNodes(nodeCount, 0);
      operator.waitForAll(SimulatedNode::isServing, "serve");
    }
    cluster
        .getNodes()
        .forEach(node -> node.getProcess().setWorkerDelay(() -> simulation.drawDuration(0.5, 3)));
    simulation.runFor(ADAPTATION_TIME.plus(simulation.drawDuration(100, 200)));
  }

  /** Returns the longest latency of the writes that the other nodes begin around the fault. */
  private Duration measureMaxLatency(SimulatedNode faulty, Fault fault) {
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(faulty)).toList();
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      if (i == 50) {
        injectFault(faulty, fault, others);
      }
      latencies.add(writes.startWrite(others.get(i % others.size())));
      simulation.runFor(Duration.ofMillis(2));
    }
    return latencies.stream().map(simulation::await).max(Comparator.naturalOrder()).orElseThrow();
  }

  private void injectFault(SimulatedNode node, Fault fault, List<SimulatedNode> others) {
    NetworkLinks links = cluster.getLinks();
    String host = node.getHost();
    switch (fault) {
      case KILL -> node.killProcess();
      case PAUSE -> node.getProcess().setPaused(true);
      case ISOLATION -> links.isolateHost(host);
      case INBOUND_PACKET_LOSS ->
          others.forEach(other -> links.blockDirection(other.getHost(), host));
      case OUTBOUND_PACKET_LOSS ->
          others.forEach(other -> links.blockDirection(host, other.getHost()));
      case NO_INBOUND_CONNECTIONS -> links.blockConnectionsTo(host);
      case NO_OUTBOUND_CONNECTIONS -> links.blockConnectionsFrom(host);
    }
  }

  private void pauseLeader(Duration duration) {
    SimulatedProcess process = getLeader().getProcess();
    process.setPaused(true);
    simulation.runFor(duration);
    process.setPaused(false);
  }

  private SimulatedNode getLeader() {
    return cluster.findLeader().orElseThrow();
  }

  private SimulatedNode getRelay() {
    int nodeId =
        cluster.getNodes().stream()
            .flatMapToInt(
                node -> node.getCore().getTail().getStatistics().upstreamNodeId().stream())
            .findFirst()
            .orElseThrow();
    return cluster.getNodes().stream()
        .filter(node -> node.getHeldNodeId() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  private long getElectionCount() {
    return simulation.getCounts().getOrDefault("raft.ELECTION", 0L);
  }
}
