package io.turnstile.cli;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Release;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.UpgradeStatus;
import io.turnstile.server.http.NodeRoutes.FinalizeRequest;
import io.turnstile.transport.Address;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile upgrade}. */
@Command(name = "upgrade", description = "Show or finalize a rolling upgrade.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class UpgradeCommand {
  private static final Duration FINALIZE_TIMEOUT = Duration.ofSeconds(80);

  @Spec private CommandSpec spec;

  @Command(
      name = "status",
      description = "Show the cluster version, each node's release, and the next step.",
      defaultValueProvider = OptionDefaults.class)
  void printStatus(
      @Mixin EndpointOptions endpoints,
      @Option(
              names = "--format",
              defaultValue = "table",
              paramLabel = "table|json",
              description = "Default: table.")
          OutputFormat format) {
    try (NodeClient client = endpoints.createClient()) {
      UpgradeStatus status =
          client.get(selectMember(client, endpoints), "/upgrade", UpgradeStatus.class);
      spec.commandLine()
          .getOut()
          .println(
              format == OutputFormat.JSON
                  ? NodeClient.JSON.writeValueAsString(status)
                  : renderStatus(status));
    }
  }

  @Command(
      name = "finalize",
      description =
          "Start using the new release's formats, once every node supports them. The previous release can then no longer run.",
      defaultValueProvider = OptionDefaults.class)
  void finalizeUpgrade(@Mixin EndpointOptions endpoints) {
    PrintWriter output = spec.commandLine().getOut();
    try (NodeClient client = endpoints.createClient()) {
      Address endpoint = selectMember(client, endpoints);
      UpgradeStatus status = client.get(endpoint, "/upgrade", UpgradeStatus.class);
      int targetVersion = status.targetClusterVersion();
      if (!status.blockingNodeIds().isEmpty()) {
        throw new CommandException(ExitCode.FAILURE, status.describeNextStep());
      }
      if (targetVersion == status.clusterVersion()) {
        output.printf(
            "The cluster version is %d, and no node supports a later one.%n", targetVersion);
        return;
      }
      var _ =
          client.post(
              endpoint,
              "/finalize-upgrade",
              new FinalizeRequest(targetVersion),
              FinalizeRequest.class,
              FINALIZE_TIMEOUT);
      output.printf("Finalized. The cluster version is %d.%n", targetVersion);
    }
  }

  private static Address selectMember(NodeClient client, EndpointOptions endpoints) {
    Map.Entry<Address, NodeStatus> selected = endpoints.selectStatus(client);
    NodeStatus status = selected.getValue();
    if (status.clusterVersion() == 0) {
      throw new CommandException(
          ExitCode.FAILURE,
          "endpoint="
              + selected.getKey()
              + (status.maxClusterVersion() == 0
                  ? " runs a release without cluster versions; stop all nodes to upgrade it"
                  : " is not in a cluster yet: " + status.waitReason()));
    }
    return selected.getKey();
  }

  private static String renderStatus(UpgradeStatus status) {
    var table = new TextTable("NODE", "STATE", "VERSION", "CLUSTER VERSIONS");
    for (UpgradeStatus.NodeRelease node : status.nodes()) {
      var release =
          new Release(
              node.version(),
              new ClusterVersion(node.minClusterVersion()),
              new ClusterVersion(node.maxClusterVersion()));
      table.addRow(
          node.nodeId(),
          node.running() ? "RUNNING" : "UNREACHABLE",
          release.name().isEmpty() ? "-" : release.name(),
          release.formatVersions());
    }
    return "Cluster version %d\n%s%s"
        .formatted(status.clusterVersion(), table.render(), status.describeNextStep());
  }
}
