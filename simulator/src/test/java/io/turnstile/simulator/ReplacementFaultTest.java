package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restarts, disk errors and forced recoveries interrupt a voter's successor generation. */
final class ReplacementFaultTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Path SUCCESSOR_LOG_DIRECTORY =
      SimulatedNode.DATA_DIRECTORY.resolve("log/successor");

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Operator operator;
  private List<SimulatedNode> nodes;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("replacement.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsBesideADeadVoterAfterRestartsDuringTheReplacement(long seed) {
    startNodes(seed, 3, 0);
    SimulatedNode lagging = nodes.get(2);
    List<SimulatedNode> survivors = List.of(nodes.getFirst(), lagging);
    lagging.killProcess();
    waitForPurge(nodes.subList(0, 2));
    nodes.get(1).killProcess();
    lagging.startProcess();

    boolean hasLostMarks = false;
    for (int i = 0; i < 3; i++) {
      runIntoReplacement(lagging);
      hasLostMarks |= injectFault(simulation.drawElement(survivors));
    }

    for (int i = 0; hasLostMarks && i < 3; i++) {
      simulation.runFor(Duration.ofSeconds(10));
      operator.confirmDisks(simulation.drawElement(survivors));
    }
    assertServing(survivors);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void oneOfTwoVotersCatchesUpFromAnOldDisk(long seed) {
    startNodes(seed, 2, 0);
    SimulatedNode restored = nodes.getLast();
    restored.saveImageUnconditionally();
    waitForPurge(nodes);
    restored.killProcess();
    restored.restoreImage(/* isWholeMachine= */ simulation.drawChance(0.5));
    restored.startProcess();

    for (int i = 0; i < seed % 3; i++) {
      runIntoReplacement(restored);
      var _ = injectFault(simulation.drawElement(nodes));
    }

    assertServing(nodes);
  }

  /** The successor can have commits that the recovery discards. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void joinsTheRecoveredHistoryWithAnUnfinishedSuccessor(long seed) {
    startNodes(seed, 3, 1);
    SimulatedNode lagging = nodes.get(2);
    SimulatedNode replica = nodes.get(3);
    List<SimulatedNode> lost = nodes.subList(0, 2);
    lagging.killProcess();
    waitForPurge(List.of(nodes.get(0), nodes.get(1), replica));
    replica.killProcess();
    simulation.runFor(simulation.drawDuration(1, 500));
    lagging.startProcess();
    runIntoReplacement(lagging);
    lost.forEach(SimulatedNode::killProcess);
    if (simulation.drawChance(0.5)) {
      var _ = injectFault(lagging);
    }
    List<SimulatedNode> survivors =
        simulation.drawChance(0.7) ? List.of(lagging, replica) : List.of(lagging);
    survivors.forEach(SimulatedNode::startProcess);
    simulation.runFor(Duration.ofSeconds(30));

    recoverFromAny(survivors);

    assertServing(survivors);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void twoNodesCommitAfterAFaultDuringThePromotion(long seed) {
    startNodes(seed, 1, 0);
    cluster.addNodes(1, 0);
    SimulatedNode joiner = nodes.getLast();
    joiner.markFaulted();
    simulation.runUntil(joiner::isServing, TIMEOUT);
    simulation.runFor(simulation.drawDuration(0, 60));
    var _ = injectFault(simulation.drawElement(nodes));
    assertServing(nodes);
  }

  private void recoverFromAny(List<SimulatedNode> survivors) {
    for (int attempt = 0; ; attempt++) {
      SimulatedNode node = survivors.get(attempt % survivors.size());
      var result = node.runCommand(core -> core.getConsensus().planRecovery());
      simulation.runUntil(result::isDone, TIMEOUT);
      if (!result.isCompletedExceptionally() || attempt == 3) {
        RecoveryPlan plan = result.join();
        InDoubtAction action = simulation.drawElement(List.of(InDoubtAction.values()));
        long keptPosition = plan.getKeptPosition(action);
        cluster.getModel().allowDiscardAfter(new LogPosition(keptPosition));
        simulation.await(
            node.runCommand(
                core ->
                    core.getConsensus()
                        .executeRecovery(
                            keptPosition, Optional.of(action), /* shouldVerifyTables= */ true)));
        return;
      }
    }
  }

  /** Returns whether the node may have lost its exact voter mark. */
  private boolean injectFault(SimulatedNode node) {
    int kind = simulation.getRandom().nextInt(5);
    if (kind == 0) {
      node.getDisk().injectErrors((_, path) -> path.toString().contains("successor"));
      simulation.runFor(simulation.drawDuration(10, 3000));
      node.getDisk().clearErrors();
      node.startProcess();
      return true;
    }
    if (kind == 1) {
      node.getDisk().setFull(true);
      simulation.runFor(simulation.drawDuration(10, 3000));
      node.getDisk().setFull(false);
      node.startProcess();
      return true;
    }
    node.killProcess();
    if (kind == 2) {
      node.losePower();
    }
    node.startProcess();
    return kind == 2;
  }

  /** Ends at a random step of the replacement, or soon after it. */
  private void runIntoReplacement(SimulatedNode node) {
    if (simulation.pollUntil(
        () -> node.getDisk().createInspectionView().exists(SUCCESSOR_LOG_DIRECTORY),
        Duration.ofSeconds(20))) {
      Phase phase =
          simulation.drawElement(List.of(Phase.COPYING, Phase.CATCHING_UP, Phase.CHECKING_DIGESTS));
      long endNanos = simulation.getNowNanos() + Duration.ofSeconds(20).toNanos();
      simulation.runUntil(
          () ->
              node.getStatus().filter(status -> status.phase() == phase).isPresent()
                  || simulation.getNowNanos() > endNanos,
          TIMEOUT);
      simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(30_000_000)));
    }
  }

  private void assertServing(List<SimulatedNode> expectedNodes) {
    assertThat(
            simulation.pollUntil(
                () -> expectedNodes.stream().allMatch(SimulatedNode::isServing), TIMEOUT))
        .as(() -> cluster.describeNodes().toString())
        .isTrue();
    var barrier =
        expectedNodes
            .getFirst()
            .runCommand(core -> core.getSequencerClient().appendBarrier(1, false));
    assertThat(simulation.pollUntil(barrier::isDone, TIMEOUT))
        .as(() -> cluster.describeNodes().toString())
        .isTrue();
    assertThat(barrier).isCompleted();
    simulation.runFor(Duration.ofSeconds(1));
    expectedNodes.forEach(SimulatedNode::checkContents);
  }

  private void startNodes(long seed, int voterCount, int replicaCount) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation,
            new Scenario(
                Scenario.Focus.ALL,
                3,
                4096,
                1e6,
                new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
                ConsensusTuning.DEFAULT,
                new SequencerConfiguration(1024),
                TransactionLimits.DEFAULT));
    operator = new Operator(cluster);
    nodes = cluster.getNodes();
    cluster.markEstablishedNodeFaulted();
    cluster.enableDeletionCheck();
    cluster.addNodes(1, 2);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(voterCount - 1, 0);
    cluster.addNonVoters(replicaCount, 0);
    operator.waitForAll(
        node ->
            node.isServing()
                && node.getCore().getChangeLog().getState().committedVoters().size() == voterCount,
        "serve and vote");
    simulation.runFor(Duration.ofSeconds(2));
    nodes.forEach(SimulatedNode::markFaulted);
  }

  private void waitForPurge(List<SimulatedNode> purgingNodes) {
    LogPosition position = cluster.getModel().getCommittedPosition().plus(100);
    simulation.runUntil(
        () ->
            purgingNodes.stream()
                .map(node -> node.getCore().getChangeLog().getLastBounds().start().position())
                .allMatch(position::isBefore),
        TIMEOUT);
  }
}
