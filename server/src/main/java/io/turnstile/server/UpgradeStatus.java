package io.turnstile.server;

import io.turnstile.server.NodeStatus.MemberStatus;
import java.util.List;

/**
 * How far an upgrade has come: the body of {@code /upgrade}.
 *
 * @param targetClusterVersion the highest that any member supports, and at least {@code
 *     clusterVersion}
 * @param blockingNodeIds the members that do not support {@code targetClusterVersion}
 */
public record UpgradeStatus(
    int clusterVersion,
    int targetClusterVersion,
    List<Integer> blockingNodeIds,
    List<NodeRelease> nodes) {
  /** One member's release. Of one that does not answer, it is the last that it has registered. */
  public record NodeRelease(
      int nodeId, boolean running, String version, int minClusterVersion, int maxClusterVersion) {}

  public static UpgradeStatus create(ClusterStatus cluster) {
    List<NodeRelease> nodes = cluster.nodes().stream().map(UpgradeStatus::selectRelease).toList();
    int targetVersion =
        nodes.stream()
            .map(NodeRelease::maxClusterVersion)
            .reduce(cluster.clusterVersion(), Math::max);
    return new UpgradeStatus(
        cluster.clusterVersion(),
        targetVersion,
        nodes.stream()
            .filter(node -> node.maxClusterVersion() < targetVersion)
            .map(NodeRelease::nodeId)
            .toList(),
        nodes);
  }

  /** Returns the state and the operator's next step, as sentences. */
  public String describeNextStep() {
    if (!blockingNodeIds.isEmpty()) {
      return "Nodes %s do not support cluster version %d. Start them with the new release, or remove them."
          .formatted(blockingNodeIds, targetClusterVersion);
    }
    return targetClusterVersion == clusterVersion
        ? "No upgrade is in progress."
        : "Every node supports cluster version %d. Run 'turnstile upgrade finalize', or roll back."
            .formatted(targetClusterVersion);
  }

  /** A starting node has not registered its release yet, and counts with the earlier of the two. */
  private static NodeRelease selectRelease(ClusterStatus.Entry entry) {
    MemberStatus member = entry.member();
    NodeStatus status = entry.status();
    return status != null && status.maxClusterVersion() <= member.maxClusterVersion()
        ? new NodeRelease(
            member.nodeId(),
            true,
            status.version(),
            status.minClusterVersion(),
            status.maxClusterVersion())
        : new NodeRelease(
            member.nodeId(),
            entry.running(),
            member.version(),
            member.minClusterVersion(),
            member.maxClusterVersion());
  }
}
