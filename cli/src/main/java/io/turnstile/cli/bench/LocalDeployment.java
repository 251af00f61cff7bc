package io.turnstile.cli.bench;

import io.turnstile.cli.LocalCluster;
import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.LocalNode;
import io.turnstile.workload.SqlEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The nodes of a {@link LocalCluster}, to which the benchmark adds its joiners. */
public final class LocalDeployment extends TurnstileDeployment {
  private final LocalCluster cluster;
  private final NodeOptions joinerOptions;
  private final List<LocalNode> startedJoiners = new CopyOnWriteArrayList<>();

  /** All current nodes of {@code cluster} must be serving. */
  public LocalDeployment(LocalCluster cluster, int joinerCount, NodeOptions joinerOptions)
      throws IOException {
    List<LocalNode> nodes =
        IntStream.range(0, cluster.getNodes().size() + joinerCount)
            .mapToObj(cluster::planNode)
            .toList();
    super(
        getEndpoints(cluster, nodes),
        nodes.stream().map(LocalNode::getHttpAddress).toList(),
        cluster.getNodes().size(),
        cluster.getClient());
    this.cluster = cluster;
    this.joinerOptions = joinerOptions;
  }

  /** Returns the administrator's endpoints for {@code nodes}. */
  public static List<SqlEndpoint> getEndpoints(LocalCluster cluster, List<LocalNode> nodes)
      throws IOException {
    Map<String, String> properties = ConnectionOptions.createProperties(cluster.getSecrets());
    return nodes.stream()
        .map(node -> SqlEndpoint.parse(node.getSqlAddress().toString(), properties))
        .toList();
  }

  /** Leaves each joiner with the directory of a stopped replica. */
  void joinAndStopJoiners(Duration timeout) throws IOException, InterruptedException {
    List<LocalNode> joiners = cluster.addNodes(getJoiners().size(), joinerOptions);
    cluster.waitUntilServing(joiners, timeout);
    for (LocalNode joiner : joiners) {
      joiner.stop();
    }
  }

  @Override
  public void startJoiners(int count) {
    try {
      for (int i = 0; i < count; i++) {
        int nodeIndex = getExistingNodes().size() + startedJoiners.size();
        if (nodeIndex < cluster.getNodes().size()) {
          cluster.startNode(cluster.getNode(nodeIndex), joinerOptions);
        } else {
          cluster.addNodes(1, joinerOptions);
        }
        startedJoiners.add(cluster.getNode(nodeIndex));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void checkRunning() {
    try {
      LocalCluster.checkRunning(
          cluster.getNodes().subList(0, getExistingNodes().size() + startedJoiners.size()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
