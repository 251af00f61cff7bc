package io.turnstile.cli;

import io.turnstile.server.NodeStatus;
import io.turnstile.server.verify.VerifyReport;
import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile verify}. */
@Command(
    name = "verify",
    description = {
      "Scan all data on every node at one barrier, and compare.",
      "Exits with 5 if nodes differ, and with 3 if a node could not be scanned."
    },
    defaultValueProvider = OptionDefaults.class)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private EndpointOptions endpoints;

  @Option(names = "--format", paramLabel = "table|json", description = "Default: table.")
  private OutputFormat format = OutputFormat.TABLE;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Limit of each node's scan. Default: 24h.")
  private Duration timeout = Duration.ofHours(24);

  @Override
  public Integer call() {
    VerifyReport report;
    boolean areEndpointsIdentified;
    try (NodeClient client = endpoints.createClient()) {
      Address endpoint = endpoints.selectEndpoint(client);
      areEndpointsIdentified = checkSameCluster(client, endpoint);
      report = new ClusterVerifier(client).verify(endpoint, timeout);
    }
    spec.commandLine()
        .getOut()
        .println(
            format == OutputFormat.JSON
                ? NodeClient.JSON.writeValueAsString(report)
                : render(report));
    if (report.countNodes(Outcome.DIFFERS) > 0) {
      return ExitCode.MISMATCH;
    }
    return report.isConsistent() && areEndpointsIdentified
        ? ExitCode.SUCCESS
        : ExitCode.CONNECTION_FAILURE;
  }

  /**
   * Otherwise an endpoint of another cluster would appear to have been verified. Returns false if
   * one has no cluster yet.
   */
  private boolean checkSameCluster(NodeClient client, Address coordinator) {
    String clusterId = client.getStatus(coordinator).clusterId();
    boolean areEndpointsIdentified = true;
    for (Address endpoint : endpoints.getEndpoints()) {
      String otherId = client.findStatus(endpoint).map(NodeStatus::clusterId).orElse(clusterId);
      if (otherId.isEmpty()) {
        spec.commandLine()
            .getErr()
            .println("endpoint=" + endpoint + " has no cluster yet, and is not verified");
        areEndpointsIdentified = false;
      } else if (!clusterId.isEmpty() && !otherId.equals(clusterId)) {
        throw new CommandException(
            ExitCode.MISMATCH,
            "endpoint="
                + endpoint
                + " is not in clusterId="
                + clusterId
                + " of endpoint="
                + coordinator);
      }
    }
    return areEndpointsIdentified;
  }

  private static String render(VerifyReport report) {
    var table = new TextTable("NODE", "RESULT", "ENTRIES", "LOGICAL SIZE", "HASH", "NOTE");
    for (NodeResult node : report.nodes()) {
      if (node.outcome() == Outcome.NOT_VERIFIED) {
        table.addRow(node.nodeId(), node.outcome(), "-", "-", "-", node.error());
      } else {
        table.addRow(
            node.nodeId(),
            node.outcome(),
            node.entryCount(),
            Units.formatSize(node.logicalBytes()),
            node.hash(),
            node.differingShards().isEmpty() ? "" : "shards " + node.differingShards());
      }
    }
    return table.render()
        + report.countNodes(Outcome.MATCHES)
        + " of "
        + report.nodes().size()
        + " nodes match at position "
        + report.barrierPosition();
  }
}
