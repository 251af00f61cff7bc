package io.turnstile.simulator;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.server.NodeCore;
import io.turnstile.storage.ReadView;
import io.turnstile.testing.Simulation;

/** Checks P1, P2 and P8 on one process, after each of its steps. */
final class NodeChecker {
  private static final KeyRange ALL_KEYS = new KeyRange(new byte[] {1}, new byte[] {(byte) 0xFF});
  private static final double CONTENT_CHECK_PROBABILITY = 0.02;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final ReferenceModel model;
  private final SimulatedNode node;
  private final NodeCore core;
  private final Runnable checkLog;
  private final DeletionChecker deletionChecker;

  /** What was committed when the read gate last closed; the node must not serve without it. */
  private LogPosition requiredVersion;

  private LogPosition checkedPosition = LogPosition.ZERO;
  private boolean wasServing;
  private int heldNodeId;

  NodeChecker(SimulatedCluster cluster, SimulatedNode node, NodeCore core) {
    simulation = cluster.getSimulation();
    this.cluster = cluster;
    model = cluster.getModel();
    this.node = node;
    this.core = core;
    checkLog = cluster.getRaftChecker().observeLog(node, core.getChangeLog());
    deletionChecker = new DeletionChecker(cluster, node, core.getChangeLog());
    requiredVersion = model.getVersion();
  }

  /** Returns the node ID as which the process acts, or 0. */
  int getHeldNodeId() {
    return heldNodeId;
  }

  void checkInvariants() {
    if (cluster.getRaftChecker().isForkAllowed()) {
      return;
    }
    checkLog.run();
    deletionChecker.checkStep();
    if (heldNodeId == 0) {
      checkSingleHolder();
    }
    boolean isServing = node.isServing();
    LogPosition appliedPosition = core.getStore().getAppliedPosition();
    boolean hasAdvanced = !appliedPosition.equals(checkedPosition);
    checkedPosition = appliedPosition;
    // A node that does not serve can still hold what a forced recovery has discarded.
    if (hasAdvanced && (isServing || !model.hasDiscardedCommits())) {
      checkOnlyCommitsAreVisible();
    }
    if (isServing
        && (!wasServing || (hasAdvanced && simulation.drawChance(CONTENT_CHECK_PROBABILITY)))) {
      checkContents();
    }
    if (isServing && node.hasLostData() && core.getConsensus().getWaitReason().isEmpty()) {
      node.markDataCurrent();
    }
    if (isServing != wasServing) {
      simulation.countEvent(isServing ? "gateOpenings" : "gateClosings");
      requiredVersion = isServing ? requiredVersion : model.getVersion();
      wasServing = isServing;
    }
  }

  /** Compares all of a serving node's data with the reference model at the same position. */
  void checkContents() {
    try (ReadView view = core.getStore().acquireView()) {
      Cursor cursor = view.getCursor();
      LogPosition requiredPosition = model.findSurvivingPosition(requiredVersion);
      simulation.checkInvariant(
          model.isCommitted(cursor),
          () -> "P1: " + node + " serves at cursor=" + cursor + ", which is not committed");
      simulation.checkInvariant(
          !cursor.position().isBefore(requiredPosition),
          () ->
              "P2: %s serves at position=%s before requiredPosition=%s"
                  .formatted(node, cursor.position(), requiredPosition));
      simulation.checkInvariant(
          node.hasAlteredContents()
              || ReferenceModel.hashEntries(view.scan(ALL_KEYS, false))
                  == model.getContentHash(cursor.position()),
          () -> "P1: " + node + " serves wrong contents at position=" + cursor.position());
    } catch (IllegalStateException e) {
      // Without a view the node answers no read, which is safe only as an effect of a fault.
      simulation.checkInvariant(
          node.hasBeenFaulted(), () -> "P2: " + node + " serves without a view: " + e);
    }
  }

  private void checkSingleHolder() {
    heldNodeId = core.getLifecycle().getStatus().nodeId();
    if (heldNodeId != 0) {
      // A forced recovery can assign a discarded node ID again.
      simulation.checkInvariant(
          heldNodeId != node.getCopiedNodeId() || model.hasDiscardedCommits(),
          () -> "P8: the copy " + node + " holds its original's nodeId=" + heldNodeId);
      for (SimulatedNode other : cluster.getNodes()) {
        simulation.checkInvariant(
            other.equals(node) || other.getHeldNodeId() != heldNodeId,
            () -> "P8: " + node + " and " + other + " both hold nodeId=" + heldNodeId);
      }
    }
  }

  private void checkOnlyCommitsAreVisible() {
    simulation.checkInvariant(
        !checkedPosition.isAfter(model.getCommittedPosition()),
        () ->
            "P1: %s has appliedPosition=%s after committedPosition=%s"
                .formatted(node, checkedPosition, model.getCommittedPosition()));
    core.getChangeLog()
        .getBounds()
        .ifPresent(
            bounds ->
                simulation.checkInvariant(
                    model.isCommitted(bounds.end()),
                    () -> "P1: " + node + " exposes the uncommitted cursor=" + bounds.end()));
  }
}
