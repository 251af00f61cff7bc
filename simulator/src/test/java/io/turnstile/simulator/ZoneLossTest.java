package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole zones fail and return. The cluster's checkers compare the clients' history throughout. */
final class ZoneLossTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Map<String, Long> BALANCED_COUNTS = Map.of("a", 1L, "b", 2L, "c", 2L);

  /** Exceeds the time after which a voter is replaced. */
  private static final Duration OUTAGE = Duration.ofSeconds(20);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              1,
              4096,
              1e6,
              ChangeLogConfiguration.createDefault(1 << 30),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);
  private final TimedWrites writes = new TimedWrites(cluster);

  @ParameterizedTest
  @ValueSource(strings = {"abca", "abcabcabc"})
  void writesPauseForUnderASecondWhileEachZoneIsLostTwice(String zones) {
    startNodes(zones);
    for (boolean losesPower : List.of(true, false)) {
      for (String zone : ZONES) {
        List<SimulatedNode> lostNodes = cluster.listZoneNodes(zone);
        List<SimulatedNode> otherNodes =
            cluster.getNodes().stream().filter(node -> !lostNodes.contains(node)).toList();
        cluster.separateNodes(lostNodes);
        if (losesPower) {
          for (SimulatedNode node : lostNodes) {
            node.killProcess();
            node.getDisk().losePower();
          }
        }
        assertThat(measureMaxLatency(otherNodes, OUTAGE))
            .as("loss of zone=%s with losesPower=%s", zone, losesPower)
            .isLessThan(Duration.ofSeconds(1));

        cluster.getLinks().unblockAll();
        lostNodes.forEach(SimulatedNode::startProcess);
        assertThat(measureMaxLatency(otherNodes, Duration.ofSeconds(10)))
            .as("return of zone=%s with losesPower=%s", zone, losesPower)
            .isLessThan(Duration.ofSeconds(1));
        assertThat(countVotersByZone().values())
            .containsExactlyInAnyOrderElementsOf(
                zones.length() < 5 ? List.of(1L, 1L, 1L) : List.of(1L, 2L, 2L));
      }
    }
  }

  @Test
  void wipedZoneRegainsItsVotes() {
    startNodes("abcabcb");
    List<SimulatedNode> lostNodes = cluster.listZoneNodes("a");
    lostNodes.forEach(SimulatedNode::killProcess);
    simulation.runFor(OUTAGE);
    assertThat(countVotersByZone()).isEqualTo(Map.of("b", 3L, "c", 2L));

    lostNodes.forEach(SimulatedNode::wipeDisk);
    lostNodes.forEach(SimulatedNode::startProcess);

    simulation.runUntil(() -> countVotersByZone().equals(BALANCED_COUNTS), TIMEOUT);
  }

  @Test
  void newReplicaGetsAVoteOnlyAfterADayAlthoughTheSequencerChanges() {
    startNodes("bbbcca");
    Duration halfDay = Duration.ofHours(12);

    cluster.getNodes().forEach(node -> node.getProcess().stepClock(halfDay));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(countVotersByZone()).isEqualTo(Map.of("b", 3L, "c", 2L));

    operator.transferLeadership();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(node -> node.getProcess().stepClock(halfDay));
    simulation.runUntil(() -> countVotersByZone().equals(BALANCED_COUNTS), TIMEOUT);
  }

  /** Starts a write on each of {@code nodes} every 100 ms, and returns the longest latency. */
  private Duration measureMaxLatency(List<SimulatedNode> nodes, Duration duration) {
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (long i = 0; i < duration.dividedBy(WRITE_INTERVAL); i++) {
      nodes.forEach(node -> latencies.add(writes.startWrite(node)));
      simulation.runFor(WRITE_INTERVAL);
    }
    return Collections.max(latencies.stream().map(simulation::await).toList());
  }

  private void startNodes(String zones) {
    cluster.markEstablishedNodeFaulted();
    for (int index = 0; index < zones.length(); index++) {
      cluster.addZoneNode(zones.substring(index, index + 1), 0);
      operator.waitForAll(SimulatedNode::isServing, "serve");
      simulation.runFor(Duration.ofSeconds(1));
    }
    simulation.runFor(Duration.ofSeconds(12));
  }

  private Map<String, Long> countVotersByZone() {
    List<Integer> voterNodeIds = cluster.getRaftChecker().getCommittedVoterNodeIds();
    return cluster.getNodes().stream()
        .filter(node -> voterNodeIds.contains(node.getLastNodeId()))
        .collect(Collectors.groupingBy(SimulatedNode::getZone, Collectors.counting()));
  }
}
