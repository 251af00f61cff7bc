package io.turnstile.cli;

import io.turnstile.backup.ArchiveRepair;
import io.turnstile.backup.ClusterConnection;
import io.turnstile.backup.LogArchive;
import io.turnstile.backup.StorageLocation;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.http.NodeRoutes.VerifyRequest;
import io.turnstile.server.verify.VerifyReport;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile verify}. */
@Command(
    name = "verify",
    description = {
      "Compare all data on every node at one barrier, and each index with its table.",
      "Keys that differ are repaired from the log, or else refused by all nodes until you choose.",
      "Exits with 5 if data differed or is refused, and with 3 if something could not be checked."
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

  @Option(
      names = "--archive",
      paramLabel = "LOCATION",
      description = "A log archive, which decides the keys whose last write no node's log has.")
  private @Nullable StorageLocation archiveLocation;

  @Option(
      names = "--keep-node",
      paramLabel = "ID",
      description = "Give all nodes this node's values of the refused keys that no log decides.")
  private @Nullable Integer keptNodeId;

  @Option(
      names = "--skip-indexes",
      fallbackValue = "true",
      description = "Do not compare indexes with their tables.")
  private boolean skipsIndexes;

  @Override
  public Integer call() {
    Optional<LogArchive> archive = openArchive();
    var request =
        new VerifyRequest(timeout.toMillis(), archive.isPresent(), keptNodeId, skipsIndexes);
    try (NodeClient client = endpoints.createClient()) {
      Address endpoint = endpoints.selectEndpoint(client);
      boolean areEndpointsIdentified = checkSameCluster(client, endpoint);
      var verifier = new ClusterVerifier(client);
      archive.ifPresent(this::rewriteFromArchive);
      VerifyReport report = verifier.verify(endpoint, request);
      int exitCode = getExitCode(report);
      if (archive.isPresent()
          && !report.isLimitedToDisputes()
          && report.disputes().differingRangeCount() > 0) {
        // The final report covers only the disputed keys, and omits the nodes that differed.
        spec.commandLine()
            .getErr()
            .printf("%s%nRepairing from the archive%n", VerifyReportPrinter.renderReport(report));
        // An open bucket keeps its listing, whose end the nodes may have purged during the scan.
        openArchive().ifPresent(this::rewriteFromArchive);
        report = verifier.verify(endpoint, request);
      }
      spec.commandLine()
          .getOut()
          .println(
              format == OutputFormat.JSON
                  ? NodeClient.JSON.writeValueAsString(report)
                  : VerifyReportPrinter.renderReport(report));
      return exitCode == ExitCode.SUCCESS && !areEndpointsIdentified
          ? ExitCode.CONNECTION_FAILURE
          : exitCode;
    }
  }

  private Optional<LogArchive> openArchive() {
    return Optional.ofNullable(archiveLocation)
        .map(location -> LogArchive.openExisting("--archive", location));
  }

  private void rewriteFromArchive(LogArchive archive) {
    try (var cluster = ClusterConnection.open(endpoints)) {
      new ArchiveRepair(cluster, archive, timeout).rewriteDisputedKeys();
    }
  }

  /** A difference in keys that were already disputed is no new finding. */
  private static int getExitCode(VerifyReport report) {
    if ((report.countNodes(Outcome.DIFFERS) > 0 && !report.isLimitedToDisputes())
        || report.disputes().hasRefusedKeys()
        || report.indexes().stream().anyMatch(index -> index.error().isEmpty())) {
      return ExitCode.MISMATCH;
    }
    return report.countNodes(Outcome.NOT_VERIFIED) == 0
            && report.indexes().isEmpty()
            && report.disputes().uncomparedNodeIds().isEmpty()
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
}
