package io.turnstile.simulator;

import io.turnstile.consensus.driver.RaftConsensus;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.log.LogPosition;
import io.turnstile.testing.InvariantViolation;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the documented commands. After the faults it does only what the manual requires: it updates
 * {@code --join} and confirms moves after address changes, and runs {@code recover} if the recovery
 * gate needs a voter that is permanently lost. A cluster that needs anything else violates
 * liveness.
 */
final class Operator {
  private static final Logger logger = LoggerFactory.getLogger(Operator.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration INTERVENTION_INTERVAL = Duration.ofSeconds(3);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private boolean isLossAccepted;

  Operator(SimulatedCluster cluster) {
    simulation = cluster.getSimulation();
    this.cluster = cluster;
  }

  void transferLeadership() {
    runOnLeader(consensus -> consensus.transferLeadership());
  }

  /** Requests up to three demotions at once. */
  void demoteVoters() {
    for (int count = simulation.getRandom().nextInt(1, 4); count > 0; count--) {
      int nodeId = simulation.drawElement(cluster.getRaftChecker().getCommittedVoterNodeIds());
      runOnLeader(consensus -> consensus.demoteVoter(nodeId));
    }
  }

  void removeNode(SimulatedNode node) {
    int nodeId = node.getLastNodeId();
    if (nodeId != 0 && node.isServing()) {
      cluster.recordRemovalRequest(nodeId);
      var _ = node.runCommand(core -> core.getSequencerClient().removeNode(nodeId));
    }
  }

  /** Lets the recoveries of the next {@link #restoreWrites} discard what only wiped nodes had. */
  void acceptLoss() {
    isLossAccepted = true;
  }

  /** Requires that the cluster acknowledges a write that began after this call. */
  void restoreWrites() {
    // Messages from before the repairs can still complete a commit.
    simulation.runFor(Duration.ofMillis(100));
    LogPosition version = cluster.getModel().getVersion();
    waitUntil(
        () -> cluster.getSale().getAcknowledgedVersion(Long.MAX_VALUE).isAfter(version),
        () -> "no write is acknowledged");
    isLossAccepted = false;
  }

  void waitForAll(Predicate<SimulatedNode> condition, String description) {
    waitUntil(
        () -> cluster.getNodes().stream().allMatch(condition),
        () ->
            "hosts=%s do not %s"
                .formatted(
                    cluster.getNodes().stream().filter(condition.negate()).toList(), description));
  }

  void waitUntil(BooleanSupplier condition, Supplier<String> failureDescription) {
    long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
    while (true) {
      LogPosition version = cluster.getModel().getVersion();
      if (simulation.pollUntil(condition, INTERVENTION_INTERVAL)) {
        return;
      }
      if (simulation.getNowNanos() > deadlineNanos) {
        throw new InvariantViolation(
            "liveness: %s within timeout=%s; %s"
                .formatted(failureDescription.get(), TIMEOUT, cluster.describeNodes()),
            null);
      }
      boolean hasIntervened = false;
      for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
        hasIntervened |= node.updateSeedsOrConfirmMove();
      }
      if (!hasIntervened && version.equals(cluster.getModel().getVersion()) && isVoterLost()) {
        recoverCluster();
      }
    }
  }

  private boolean isVoterLost() {
    List<SimulatedNode> nodes = cluster.listRunningNodes();
    List<Integer> heldNodeIds = nodes.stream().map(SimulatedNode::getHeldNodeId).toList();
    return nodes.size() == cluster.getNodes().size()
        && !(hasPollQuorum(cluster.getRaftChecker().getCommittedVoterNodeIds(), heldNodeIds)
            && hasPollQuorum(cluster.getRaftChecker().getProposedVoterNodeIds(), heldNodeIds)
            && hasPollQuorum(cluster.getRaftChecker().getListedVoterNodeIds(), heldNodeIds));
  }

  /** The recovery gate opens without one of four or five voters, but needs all of fewer. */
  private static boolean hasPollQuorum(List<Integer> voterNodeIds, List<Integer> heldNodeIds) {
    long lostCount = voterNodeIds.stream().filter(nodeId -> !heldNodeIds.contains(nodeId)).count();
    return lostCount <= (voterNodeIds.size() >= 4 ? 1 : 0);
  }

  /** A refusal changes nothing, and the next attempt asks another node. */
  private void recoverCluster() {
    List<SimulatedNode> members =
        cluster.getNodes().stream().filter(node -> node.getHeldNodeId() != 0).toList();
    if (members.isEmpty()) {
      return;
    }
    SimulatedNode node = simulation.drawElement(members);
    awaitCommand(node.runCommand(core -> core.getConsensus().planRecovery()))
        .ifPresent(
            plan -> {
              logger.info("Recovering with plan={} and isLossAccepted={}", plan, isLossAccepted);
              cluster.getNodes().forEach(SimulatedNode::deleteImage);
              if (isLossAccepted) {
                cluster.getModel().allowDiscardAfter(findHighestSurvivingPosition());
              }
              awaitCommand(
                      node.runCommand(
                          core -> core.getConsensus().executeRecovery(plan.keptPosition())))
                  .ifPresent(_ -> simulation.countEvent("forcedRecoveries"));
            });
  }

  private LogPosition findHighestSurvivingPosition() {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isServing)
        .map(node -> node.getCore().getChangeLog().getState().committed().position())
        .max(Comparator.naturalOrder())
        .orElse(LogPosition.ZERO);
  }

  private Optional<RecoveryPlan> awaitCommand(CompletableFuture<RecoveryPlan> result) {
    if (simulation.pollUntil(result::isDone, TIMEOUT) && !result.isCompletedExceptionally()) {
      return Optional.of(result.resultNow());
    }
    simulation.labelLogEntries("operator");
    logger.info(
        "The recover command failed: {}",
        result.isDone() ? result.exceptionNow().toString() : "timeout");
    return Optional.empty();
  }

  private void runOnLeader(Function<RaftConsensus, CompletableFuture<Void>> command) {
    cluster
        .getRaftChecker()
        .findLastLeader()
        .filter(leader -> leader.getHeldNodeId() != 0)
        .ifPresent(
            leader -> {
              var _ = leader.runCommand(core -> command.apply(core.getConsensus()));
            });
  }
}
