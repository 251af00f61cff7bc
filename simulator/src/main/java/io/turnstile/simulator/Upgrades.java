package io.turnstile.simulator;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.VersionGate;
import io.turnstile.server.NodeCore;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Upgrades, rolls back and finalizes in any order, also one that the manual forbids, and checks the
 * invariant "version". Both releases run the same code, and differ in their cluster versions.
 */
final class Upgrades {
  private enum Fault {
    UPGRADE_NODE,
    ROLL_BACK_NODE,
    FINALIZE,
    /** Upgrades every node, and finalizes. */
    UPGRADE_CLUSTER,
    /** Upgrades every node, and finalizes while some return to the old release. */
    FINALIZE_DURING_ROLLBACK
  }

  static final Release OLD_RELEASE = SimulatedProcess.RELEASE;
  static final ClusterVersion NEW_VERSION =
      new ClusterVersion(OLD_RELEASE.maxVersion().number() + 1);
  static final Release NEW_RELEASE = new Release("next", OLD_RELEASE.maxVersion(), NEW_VERSION);

  private static final Logger logger = LoggerFactory.getLogger(Upgrades.class);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(8);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Set<SimulatedNode> upgradedNodes = new HashSet<>();
  private boolean isFinalizeRequested;
  private boolean isFinalizeAcknowledged;

  /** The position of the first committed view with {@link #NEW_VERSION}, once there is one. */
  private @Nullable LogPosition finalizationPosition;

  Upgrades(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
  }

  /** Returns the release that is installed on {@code node}. A new machine has the old one. */
  Release getRelease(SimulatedNode node) {
    return upgradedNodes.contains(node) ? NEW_RELEASE : OLD_RELEASE;
  }

  void injectFault() {
    Fault fault = simulation.drawElement(List.of(Fault.values()));
    SimulatedNode node = simulation.drawElement(cluster.getNodes());
    simulation.labelLogEntries("upgrades");
    logger.info("fault={} host={}", fault, node);
    simulation.countEvent("fault." + fault);
    switch (fault) {
      case UPGRADE_NODE -> installRelease(node, NEW_RELEASE);
      case ROLL_BACK_NODE -> installRelease(node, OLD_RELEASE);
      case FINALIZE -> requestFinalize();
      case UPGRADE_CLUSTER -> {
        upgradeAllNodes();
        requestFinalize();
      }
      case FINALIZE_DURING_ROLLBACK -> {
        upgradeAllNodes();
        for (SimulatedNode other : cluster.getNodes()) {
          if (simulation.drawChance(0.4)) {
            simulation.schedule(
                simulation.drawDuration(1, 1000), () -> installRelease(other, OLD_RELEASE));
          }
        }
        simulation.runFor(simulation.drawDuration(1, 1000));
        requestFinalize();
      }
    }
  }

  /** Restarts {@code node} with {@code release}, unless it has that. */
  void installRelease(SimulatedNode node, Release release) {
    boolean isChanged =
        release.equals(NEW_RELEASE) ? upgradedNodes.add(node) : upgradedNodes.remove(node);
    node.markFaulted();
    cluster.markEstablishedNodeFaulted();
    if (isChanged && node.isStarted()) {
      node.restartAfterExit(node.getProcess(), simulation.drawChance(0.3));
    }
  }

  void requestFinalize() {
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(SimulatedNode::isServing).toList();
    if (!nodes.isEmpty()) {
      requestFinalize(simulation.drawElement(nodes));
    }
  }

  void requestFinalize(SimulatedNode node) {
    isFinalizeRequested = true;
    var _ =
        node.runCommand(core -> core.getSequencerClient().finalizeUpgrade(NEW_VERSION))
            .whenComplete(
                (_, failure) -> {
                  isFinalizeAcknowledged |= failure == null;
                  simulation.countEvent(failure == null ? "finalizations" : "refusedFinalizations");
                });
  }

  /**
   * Does what a refusal tells the operator, if {@code message} is one about the cluster version.
   */
  boolean tryHandleRefusal(SimulatedNode node, SimulatedProcess process, String message) {
    if (!message.contains("has clusterVersion=")) {
      return false;
    }
    simulation.checkInvariant(
        isFinalizeRequested && process.getVersionGate().getRelease().equals(OLD_RELEASE),
        () -> "version: " + node + " is refused without a reason: " + message);
    simulation.countEvent("refusedOldReleases");
    upgradedNodes.add(node);
    node.markFaulted();
    simulation.schedule(Duration.ZERO, () -> node.restartAfterExit(process, false));
    return true;
  }

  /** Returns the check to run after each step of a process. */
  Runnable observeProcess(SimulatedNode node, VersionGate gate, NodeCore core) {
    return new ProcessChecker(node, gate, core)::checkInvariants;
  }

  /** Requires that an acknowledged finalization holds on every node, once all have caught up. */
  void checkFinalState() {
    if (isFinalizeAcknowledged && !cluster.getModel().hasDiscardedCommits()) {
      for (SimulatedNode node : cluster.getNodes()) {
        simulation.checkInvariant(
            node.getProcess().getVersionGate().isActive(NEW_VERSION),
            () -> "version: " + node + " has missed the finalization");
      }
    }
  }

  private void upgradeAllNodes() {
    List.copyOf(cluster.getNodes()).stream()
        .filter(node -> !upgradedNodes.contains(node))
        .forEach(
            node -> {
              installRelease(node, NEW_RELEASE);
              var _ = simulation.pollUntil(node::isServing, RESTART_TIMEOUT);
            });
  }

  /** Checks the views in one process's log, including the uncommitted ones, and its gate. */
  private final class ProcessChecker {
    private final SimulatedNode node;
    private final VersionGate gate;
    private final NodeCore core;
    private @Nullable Cursor checkedEnd;

    ProcessChecker(SimulatedNode node, VersionGate gate, NodeCore core) {
      this.node = node;
      this.gate = gate;
      this.core = core;
    }

    void checkInvariants() {
      ConsensusLog log = core.getChangeLog();
      Optional<Membership> committedView = log.getLatestMembership();
      if (finalizationPosition == null) {
        finalizationPosition =
            committedView.filter(this::hasNewVersion).map(Membership::position).orElse(null);
      } else if (!gate.getAdmittedVersion().isAtLeast(NEW_VERSION)
          && !cluster.getModel().hasDiscardedCommits()) {
        checkFilesPrecede(finalizationPosition);
      }
      LogState state = log.getState();
      if (isFinalizeRequested && !state.last().equals(checkedEnd)) {
        checkedEnd = state.last();
        committedView.ifPresent(this::checkLoggedView);
        if (log.readCachedWithSuffix(state.committed(), Integer.MAX_VALUE).orElse(null)
            instanceof ChangeLog.ReadResult.Batches(List<Batch> suffix)) {
          suffix.forEach(batch -> batch.findLastMembership().ifPresent(this::checkLoggedView));
        }
      }
      if (gate.isActive(NEW_VERSION) && finalizationPosition == null) {
        // A forced recovery announces the view of its uncommitted suffix.
        simulation.checkInvariant(
            Terms.getRecoveryCount(core.getMembershipView().getMembership().orElseThrow().term())
                > 0,
            () -> "version: " + node + " may write new formats before the finalization commits");
      }
    }

    /** A copy brings logs and shards in the new formats without the view that announces them. */
    private void checkFilesPrecede(LogPosition position) {
      var files = new StoredPositions(node.getDisk().createInspectionView());
      simulation.checkInvariant(
          files.listPositionsOfBothGenerations().allMatch(stored -> stored.isBefore(position)),
          () ->
              "version: %s stores data from after the finalization at position=%s without a marker"
                  .formatted(node, position));
    }

    private void checkLoggedView(Membership view) {
      simulation.checkInvariant(
          gate.getRelease().supports(view.clusterVersion()),
          () -> "version: " + node + " runs the old release on a log that has the finalization");
      simulation.checkInvariant(
          view.members().stream()
              .allMatch(member -> member.descriptor().release().supports(view.clusterVersion())),
          () -> "version: a member of the view at position=" + view.position() + " lacks support");
    }

    private boolean hasNewVersion(Membership view) {
      return view.clusterVersion().isAtLeast(NEW_VERSION);
    }
  }
}
