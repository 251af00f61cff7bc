package io.turnstile.simulator;

import io.turnstile.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits only the losses of data that the promises cover: one old or empty voter at a time, among
 * at least three, or two old ones among five. Every other fault is unrestricted.
 */
final class FaultModel {
  /** The disk of {@code nodeId} forgot a state that may have included {@code position}. */
  private record Loss(SimulatedNode node, int nodeId, LogPosition position) {}

  private final SimulatedCluster cluster;
  private @Nullable Loss lastVoterLoss;

  FaultModel(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether {@code node} may lose data or its node ID now, and records that it does. */
  boolean tryAdmitLoss(SimulatedNode node) {
    RaftChecker raft = cluster.getRaftChecker();
    long otherServingCount =
        cluster.getNodes().stream()
            .filter(other -> !other.equals(node) && other.isServing())
            .count();
    if (otherServingCount < 2) {
      return false;
    }
    if (raft.hasBeenVoter(node.getLastNodeId())) {
      if (hasUnrepairedLoss()
          || raft.getCommittedVoterNodeIds().size() < 3
          || raft.getProposedVoterNodeIds().size() < 3) {
        return false;
      }
      lastVoterLoss =
          new Loss(node, node.getLastNodeId(), cluster.getModel().getCommittedPosition());
    }
    cluster.getSimulation().countEvent("destructiveFaults");
    return true;
  }

  boolean canTwoVotersLoseData() {
    List<Integer> voterNodeIds = cluster.getRaftChecker().getCommittedVoterNodeIds();
    return !hasUnrepairedLoss()
        && voterNodeIds.size() == 5
        && voterNodeIds.equals(cluster.getRaftChecker().getProposedVoterNodeIds())
        && voterNodeIds.stream().noneMatch(cluster::wasRemovalRequested)
        && cluster.getNodes().stream()
            .map(SimulatedNode::getHeldNodeId)
            .toList()
            .containsAll(voterNodeIds);
  }

  /** Returns whether a voter has neither caught up nor been replaced since it lost data. */
  boolean hasUnrepairedLoss() {
    Loss loss = lastVoterLoss;
    RaftChecker raft = cluster.getRaftChecker();
    if (loss != null
        && (hasCaughtUp(loss)
            || !(raft.getCommittedVoterNodeIds().contains(loss.nodeId())
                || raft.getProposedVoterNodeIds().contains(loss.nodeId())))) {
      lastVoterLoss = null;
    }
    return lastVoterLoss != null;
  }

  private static boolean hasCaughtUp(Loss loss) {
    SimulatedNode node = loss.node();
    return node.isServing()
        && node.getLastNodeId() == loss.nodeId()
        && node.getCore().getConsensus().getWaitReason().isEmpty()
        && node.getCore().getChangeLog().getDurablePosition().isAfter(loss.position());
  }
}
