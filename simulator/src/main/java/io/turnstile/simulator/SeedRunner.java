package io.turnstile.simulator;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.VoterEligibility;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.testing.InvariantViolation;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** One simulation. It is a pure function of its seed, and throws if an invariant does not hold. */
final class SeedRunner {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Operator operator;

  private SeedRunner(Simulation simulation, Scenario scenario) {
    this.simulation = simulation;
    cluster = new SimulatedCluster(simulation, scenario);
    cluster.enableDeletionCheck();
    operator = new Operator(cluster);
  }

  /** Runs load, joins and faults, then ends the faults and requires convergence. Returns counts. */
  static Map<String, Long> runWithFaults(long seed) {
    var simulation = new Simulation(seed);
    var runner = new SeedRunner(simulation, Scenario.draw(simulation));
    Scenario.Focus focus = runner.cluster.getScenario().focus();
    simulation.countEvent("focus." + focus);
    // A timeout ends a wait that would never end, so half of the seeds have none.
    if (seed % 2 != 0) {
      runner.cluster.getSale().setTimeoutProbability(simulation.drawElement(List.of(0.1, 0.4)));
    }
    // With the default budget, so few replicas and reads would never use a parent's read index.
    if (seed % 4 < 2) {
      runner.cluster.setDirectRoundBudget(SimulatedCluster.MIN_DIRECT_ROUND_BUDGET);
    }
    if (focus == Scenario.Focus.MINORITY) {
      runner.runMinorityFaultPhase();
    } else {
      if (simulation.drawChance(0.4)) {
        runner.cluster.setZones(List.of("a", "b", "c"));
      }
      runner.runFaultPhase(/* hasUpgrades= */ focus != Scenario.Focus.JOINERS && seed % 3 == 2);
    }
    runner.runLivenessPhase();
    runner.cluster.getNodes().forEach(SimulatedNode::killProcess);
    simulation.getCounts().put("events", simulation.getEventCount());
    simulation.getCounts().put("simulatedMillis", simulation.getNowNanos() / 1_000_000);
    return simulation.getCounts();
  }

  /**
   * Joins many nodes to 12 at once, without faults. Returns counts, among them the bytes copied.
   */
  static Map<String, Long> runMassJoin(long seed, int joinerCount, Duration secondWaveDelay) {
    var scenario =
        new Scenario(
            Scenario.Focus.JOINERS,
            16,
            64,
            20e3,
            ChangeLogConfiguration.createDefault(1 << 30),
            ConsensusTuning.DEFAULT,
            new SequencerConfiguration(1024),
            TransactionLimits.DEFAULT);
    return new SeedRunner(new Simulation(seed), scenario).joinNodes(joinerCount, secondWaveDelay);
  }

  /** Requires progress without an operator among three voters. Returns counts. */
  static Map<String, Long> runCleanRebootBesideDeadVoter(long seed) {
    var simulation = new Simulation(seed);
    var runner = new SeedRunner(simulation, Scenario.draw(simulation));
    runner.startCluster(3, 1, Duration.ZERO);
    runner.waitForPromotions();
    simulation.runFor(simulation.drawDuration(1000, 3000));
    new MinorityFaults(runner.cluster, runner.operator).runCleanRebootBesideDeadVoter();
    return simulation.getCounts();
  }

  private void runMinorityFaultPhase() {
    startCluster(simulation.drawElement(List.of(3, 4, 5, 5, 5, 6, 7)), 1, Duration.ZERO);
    waitForPromotions();
    simulation.runFor(simulation.drawDuration(1000, 3000));
    new MinorityFaults(cluster, operator).runScenario();
  }

  private void runFaultPhase(boolean hasUpgrades) {
    RandomGenerator random = simulation.getRandom();
    boolean isConsensus = cluster.getScenario().focus() == Scenario.Focus.CONSENSUS;

    if (isConsensus) {
      startCluster(random.nextInt(3, 8), 1, simulation.drawDuration(10, 1000));
      if (simulation.drawChance(0.8)) {
        waitForPromotions();
      }
      cluster.getNodes().stream()
          .filter(node -> !node.hasImage())
          .forEach(SimulatedNode::saveImage);
    } else {
      startCluster(random.nextInt(1, 6), 2, Duration.ofSeconds(2));
    }
    var faults = new FaultInjector(cluster, operator);
    for (int step = random.nextInt(5, isConsensus ? 15 : 30); step > 0; step--) {
      int addedCount = random.nextInt(1, 4);
      if (cluster.getNodes().size() + addedCount <= SimulatedCluster.MAX_NODE_COUNT
          && simulation.drawChance(isConsensus ? 0.03 : 0.25)) {
        cluster.addNodes(addedCount, 1);
      } else if (hasUpgrades && simulation.drawChance(0.3)) {
        cluster.getUpgrades().injectFault();
      } else {
        faults.injectFault();
      }
      simulation.runFor(simulation.drawDuration(10, 3000));
    }
    faults.repairAll();
  }

  /** Requires new writes, and then the end of every transaction and the same data on every node. */
  private void runLivenessPhase() {
    ReferenceModel model = cluster.getModel();
    operator.restoreWrites();
    operator.waitForAll(SimulatedNode::isServing, "serve");
    operator.waitUntil(this::areZonesBalanced, () -> "the voters are not balanced over the zones");
    cluster.getSale().close();
    operator.waitForAll(node -> !node.hasRunningTransactions(), "finish their transactions");
    checkResourcesAreReleased();
    operator.waitUntil(
        model::hasOnlyLogicalContents,
        () -> "P1: the stored contents differ from the serial execution");
    operator.waitForAll(
        node ->
            node.isServing()
                && node.getCore()
                    .getStore()
                    .getAppliedPosition()
                    .equals(model.getCommittedPosition()),
        "apply the whole log");
    cluster.getNodes().forEach(SimulatedNode::checkContents);
    cluster.getUpgrades().checkFinalState();
    simulation.runFor(Duration.ZERO);
  }

  /** No zone may have a majority of the voters while an established candidate could end that. */
  private boolean areZonesBalanced() {
    return cluster
        .findLeader()
        .flatMap(leader -> leader.getCore().getMembershipView().getMembership())
        .filter(view -> !hasAvoidableZoneMajority(view))
        .isPresent();
  }

  private static boolean hasAvoidableZoneMajority(Membership view) {
    List<String> voterZones =
        view.members().stream()
            .filter(Member::isVoter)
            .map(member -> member.descriptor().zone())
            .toList();
    Map<String, Long> usableCountsByZone =
        view.members().stream()
            .filter(member -> VoterEligibility.isCandidate(view, member))
            .filter(member -> member.newSinceEpochMicros().isEmpty())
            .collect(
                Collectors.groupingBy(member -> member.descriptor().zone(), Collectors.counting()));
    int maxZoneCount = (voterZones.size() - 1) / 2;
    return usableCountsByZone.values().stream()
                .mapToLong(count -> Math.min(count, maxZoneCount))
                .sum()
            >= voterZones.size()
        && voterZones.stream()
            .anyMatch(zone -> Collections.frequency(voterZones, zone) > maxZoneCount);
  }

  /** Requires that no lock and no reserved memory outlives the transactions. */
  private void checkResourcesAreReleased() {
    long deadlineNanos = simulation.getNowNanos() + RELEASE_TIMEOUT.toNanos();
    while (true) {
      List<LockUse> locks = cluster.listLocks();
      List<SimulatedNode> nodes =
          cluster.getNodes().stream().filter(node -> node.getTransactionBytes() != 0).toList();
      if (locks.isEmpty() && nodes.isEmpty()) {
        return;
      }
      if (simulation.getNowNanos() > deadlineNanos) {
        throw new InvariantViolation(
            "release: locks=%s and the memory of hosts=%s outlive their transactions by timeout=%s"
                .formatted(locks, nodes, RELEASE_TIMEOUT),
            null);
      }
      simulation.runFor(Duration.ofMillis(500));
    }
  }

  private Map<String, Long> joinNodes(int joinerCount, Duration secondWaveDelay) {
    startCluster(12, 2, Duration.ofSeconds(17));
    List<SimulatedNode> existingNodes = List.copyOf(cluster.getNodes());
    long sentBytesBefore = sumSentBytes(existingNodes);
    long startNanos = simulation.getNowNanos();
    cluster.addNodes(joinerCount / 2, 0);
    simulation.runFor(secondWaveDelay);
    cluster.addNodes(joinerCount - joinerCount / 2, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    Map<String, Long> counts = simulation.getCounts();
    counts.put("timeToServeMillis", (simulation.getNowNanos() - startNanos) / 1_000_000);
    counts.put("existingNodesSentBytes", sumSentBytes(existingNodes) - sentBytesBefore);
    counts.put(
        "snapshotBytes", cluster.getNodes().getLast().getStatus().orElseThrow().totalBytes());
    runLivenessPhase();
    return counts;
  }

  private void startCluster(int nodeCount, int clientsPerNode, Duration loadDuration) {
    cluster.addNodes(1, clientsPerNode);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    if (simulation.drawChance(0.3)) {
      cluster.getNodes().getFirst().saveImage();
    }
    if (nodeCount == 2 && simulation.drawChance(0.5)) {
      cluster.addNonVoters(1, clientsPerNode);
    } else {
      cluster.addNodes(nodeCount - 1, clientsPerNode);
    }
    if (nodeCount >= 5 && simulation.drawChance(0.3)) {
      saveImagesOfTwoVoters();
    }
    operator.waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(loadDuration);
  }

  /** Promotions take a few hundred milliseconds each. */
  private void waitForPromotions() {
    int voterCount = cluster.getNodes().size() >= 5 ? 5 : 3;
    operator.waitUntil(
        () -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() >= voterCount,
        () -> "the voters are not promoted");
    simulation.runFor(Duration.ofMillis(100));
  }

  /** A growing cluster has two voters for a moment. */
  private void saveImagesOfTwoVoters() {
    RaftChecker raft = cluster.getRaftChecker();
    operator.waitUntil(
        () -> raft.getCommittedVoterNodeIds().size() >= 2, () -> "no voter is promoted");
    simulation.runFor(simulation.drawDuration(1, 100));
    cluster.getNodes().stream()
        .filter(node -> raft.getCommittedVoterNodeIds().contains(node.getHeldNodeId()))
        .forEach(SimulatedNode::saveImage);
  }

  private static long sumSentBytes(List<SimulatedNode> nodes) {
    return nodes.stream()
        .mapToLong(node -> node.getStatus().orElseThrow().snapshotBytesSent())
        .sum();
  }
}
