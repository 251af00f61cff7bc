package io.turnstile.simulator;

import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.consensus.driver.RaftConsensus;
import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.log.LogPosition;
import io.turnstile.testing.InvariantViolation;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the documented commands. After the faults it does only what the manual requires: it updates
 * {@code --join} and confirms moves after address changes. If a voter is permanently lost, it
 * confirms the disks of a majority that lacks verifiable voter marks or an open gate, and runs
 * {@code recover} only if no majority has intact disks. A cluster that needs anything else violates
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
        if (!hasMajority(node -> !node.hasLostData())) {
          recoverCluster();
        } else if (!hasMajority(this::canOpenGateByMark)) {
          confirmDisks(simulation.drawElement(cluster.getNodes()));
        }
      }
    }
  }

  /** Runs {@code node confirm-disks} at {@code endpoint}, or {@code recover} if it is untrue. */
  void confirmDisks(SimulatedNode endpoint) {
    if (cluster.getNodes().stream().anyMatch(this::isVoterWithLostData)) {
      recoverCluster();
    } else if (endpoint.getHeldNodeId() != 0) {
      awaitCommand(endpoint.runCommand(core -> core.getConsensus().confirmDisks()))
          .filter(nodeIds -> !nodeIds.isEmpty())
          .ifPresent(_ -> simulation.countEvent("diskConfirmations"));
    }
  }

  private boolean canOpenGateByMark(SimulatedNode node) {
    String state = node.describeState();
    boolean asksForConfirmation = state.contains("turnstile node confirm-disks");
    return !node.hasLostData()
        && !state.contains("no voter with an open gate")
        && node.getMachine()
            .listExactMarks()
            .anyMatch(mark -> !asksForConfirmation || canPeersVerifyMark(node, mark));
  }

  /**
   * Returns whether the remaining members can exclude that the node has run since {@code mark}. It
   * does not rely on the node's own report, so that a needless wait violates liveness.
   */
  private boolean canPeersVerifyMark(SimulatedNode node, VoterMark mark) {
    List<Integer> heldNodeIds = listHeldNodeIds(_ -> true);
    boolean hasLaterStartRecord =
        cluster.getNodes().stream()
            .flatMap(peer -> peer.getCore().getMembershipView().getMembership().stream())
            .flatMap(view -> view.findMember(node.getHeldNodeId()).stream())
            .anyMatch(member -> member.incarnation().isAfter(mark.getLastKnownEntry().position()));
    boolean hasLostAllWitnesses =
        mark.stop()
            .filter(
                stop ->
                    !stop.witnessNodeIds().isEmpty()
                        && Collections.disjoint(stop.witnessNodeIds(), heldNodeIds))
            .isPresent();
    return !hasLaterStartRecord
        && !hasLostAllWitnesses
        && Quorums.hasMajority(
            node.getCore().getChangeLog().getState().voters(), heldNodeIds::contains);
  }

  private boolean isVoterWithLostData(SimulatedNode node) {
    return node.hasLostData()
        && listVoterSets().anyMatch(voterNodeIds -> voterNodeIds.contains(node.getHeldNodeId()));
  }

  private boolean isVoterLost() {
    List<Integer> heldNodeIds = listHeldNodeIds(_ -> true);
    return cluster.listRunningNodes().size() == cluster.getNodes().size()
        && !listVoterSets().allMatch(voterNodeIds -> hasPollQuorum(voterNodeIds, heldNodeIds));
  }

  private boolean hasMajority(Predicate<SimulatedNode> condition) {
    List<Integer> nodeIds = listHeldNodeIds(condition);
    return listVoterSets()
        .allMatch(voters -> voters.stream().filter(nodeIds::contains).count() > voters.size() / 2);
  }

  private List<Integer> listHeldNodeIds(Predicate<SimulatedNode> condition) {
    return cluster.getNodes().stream().filter(condition).map(SimulatedNode::getHeldNodeId).toList();
  }

  private Stream<List<Integer>> listVoterSets() {
    RaftChecker raft = cluster.getRaftChecker();
    return Stream.of(
        raft.getCommittedVoterNodeIds(),
        raft.getProposedVoterNodeIds(),
        raft.getListedVoterNodeIds());
  }

  /**
   * Without evidence, the gate opens without one of four or five voters, but needs all of fewer.
   */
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
              // Without a loss of disks, only the commit keeps every acknowledged transaction.
              InDoubtAction action =
                  isLossAccepted && simulation.drawChance(0.5)
                      ? InDoubtAction.DISCARD
                      : InDoubtAction.COMMIT;
              if (!plan.inDoubtTransactions().isEmpty()) {
                simulation.countEvent("inDoubt." + action);
              }
              if (isLossAccepted) {
                cluster.getModel().allowDiscardAfter(findHighestSurvivingPosition());
              }
              awaitCommand(
                      node.runCommand(
                          core ->
                              core.getConsensus()
                                  .executeRecovery(
                                      plan.getKeptPosition(action),
                                      Optional.of(action),
                                      /* shouldVerifyTables= */ true)))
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

  private <T> Optional<T> awaitCommand(CompletableFuture<T> result) {
    if (simulation.pollUntil(result::isDone, TIMEOUT) && !result.isCompletedExceptionally()) {
      return Optional.of(result.resultNow());
    }
    simulation.labelLogEntries("operator");
    logger.info(
        "The command failed: {}", result.isDone() ? result.exceptionNow().toString() : "timeout");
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
