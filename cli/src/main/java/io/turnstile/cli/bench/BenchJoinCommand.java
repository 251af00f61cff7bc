package io.turnstile.cli.bench;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.NodeClient;
import io.turnstile.cli.Options;
import io.turnstile.transport.Address;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Json;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.benchmark.Deployment;
import io.turnstile.workload.benchmark.JoinBenchmark;
import io.turnstile.workload.benchmark.JoinPlan;
import io.turnstile.workload.benchmark.JoinProgress;
import io.turnstile.workload.benchmark.JoinReport;
import io.turnstile.workload.benchmark.PostgresDeployment;
import io.turnstile.workload.probe.Probe;
import io.turnstile.workload.probe.ProbeResult;
import io.turnstile.workload.sale.SaleOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile bench join}. Its options and its last line are a stable interface. */
@Command(
    name = "join",
    description = {
      "Join replicas during a ticket sale, and check them. The last line is JSON.",
      "Creates a local cluster, or with --urls uses running nodes that 'workload init' has loaded."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchJoinCommand implements Callable<Integer> {
  private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(2);

  @Spec private CommandSpec spec;
  @Mixin private LoadOptions load;

  @Mixin private WriteMixOption mix;
  @Mixin private ReadOptions reads;

  @Option(
      names = "--before",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "The baseline window. Default: ${DEFAULT-VALUE}.")
  private Duration before;

  @Option(
      names = "--after",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "Load after the last joiner serves. Default: ${DEFAULT-VALUE}.")
  private Duration after;

  @Option(
      names = "--initial-rate",
      paramLabel = "TXN_PER_S",
      description =
          "The rate until "
              + JoinPlan.RISE_DELAY_SECONDS
              + " s after the joiners start. Default: --rate.")
  private Optional<Integer> initialRatePerSecond = Optional.empty();

  @Option(
      names = "--stagger",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "Time between the joiners' starts. Default: ${DEFAULT-VALUE}.")
  private Duration stagger;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "Limit on a join. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--time-series",
      paramLabel = "FILE",
      description = "Write one JSON line for each second.")
  private Optional<Path> timeSeriesFile = Optional.empty();

  @Mixin private LocalBenchOptions local;
  @Mixin private DataOptions data;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--joiner-urls",
      arity = "1..*",
      paramLabel = "URL",
      description = "Remote: the joiners, in the form of --urls.")
  private List<String> joinerUrls = List.of();

  @Option(
      names = "--endpoints",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Remote: the HTTP addresses of --urls. Not for PostgreSQL.")
  private List<Address> httpAddresses = List.of();

  @Option(
      names = "--joiner-endpoints",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Remote: the HTTP addresses of --joiner-urls.")
  private List<Address> joinerHttpAddresses = List.of();

  @Option(
      names = "--join-at",
      paramLabel = "EPOCH_SECONDS",
      description = "Remote: when something else starts the joiners.")
  private Optional<Long> joinEpochSecond = Optional.empty();

  @Option(
      names = "--probes",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Remote: the 'bench probe' of each joiner's machine.")
  private List<Address> probeAddresses = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Options.checkRange("--before", before.toSeconds(), 1, Integer.MAX_VALUE);
    initialRatePerSecond.ifPresent(
        rate -> Options.checkRange("--initial-rate", rate, 1, 10_000_000));
    checkModeOptions();
    reads.createPlan(createSaleOptions(1), 1);
    PrintWriter output = spec.commandLine().getOut();
    JoinReport report;
    try (var timeSeries =
        new PrintWriter(
            timeSeriesFile.isPresent()
                ? Files.newBufferedWriter(timeSeriesFile.get())
                : Writer.nullWriter())) {
      Consumer<JoinProgress> listener =
          progress -> {
            output.println(progress.describe());
            timeSeries.println(Json.format(progress));
          };
      LocalBenchOptions.BenchmarkRunner runner =
          (deployment, probeResult) ->
              new JoinBenchmark(deployment, createPlan(deployment, probeResult), listener).run();
      report =
          connection.hasUrls()
              ? runOnRemoteNodes(runner)
              : local.runOnNewCluster(data, mix.getMix(), timeout, output, runner);
      if (timeSeries.checkError()) {
        spec.commandLine()
            .getErr()
            .println("warning: --time-series is incomplete after a write error");
      }
    }
    output.println(report.describe());
    output.println(Json.format(report));
    return report.passed() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  /** Rejects the options of the other mode, which would be ignored. */
  private void checkModeOptions() {
    var dataOptions = Objects.requireNonNull(spec.mixins().get("data")).options();
    for (var option : spec.commandLine().getParseResult().matchedOptions()) {
      String description = option.description()[0];
      boolean isLocal = description.startsWith("Local:") || dataOptions.contains(option);
      if (connection.hasUrls() ? isLocal : description.startsWith("Remote:")) {
        throw new CommandException(
            ExitCode.INVALID_ARGUMENTS,
            option.longestName() + (isLocal ? " cannot be used with --urls" : " requires --urls"));
      }
    }
  }

  private SaleOptions createSaleOptions(int nodeCount) {
    return load.createSaleOptions(mix.getMix(), nodeCount, false, Optional.empty());
  }

  private JoinPlan createPlan(Deployment deployment, Optional<ProbeResult> probeResult) {
    int nodeCount = deployment.getExistingNodes().size();
    SaleOptions sale = createSaleOptions(nodeCount);
    return new JoinPlan(
        sale,
        initialRatePerSecond.map(OptionalInt::of).orElse(OptionalInt.empty()),
        load.getWarmup().plus(local.getAbsence()),
        before,
        after,
        reads.createPlan(sale, nodeCount),
        joinEpochSecond.map(OptionalLong::of).orElse(OptionalLong.empty()),
        stagger,
        timeout,
        probeResult);
  }

  private JoinReport runOnRemoteNodes(LocalBenchOptions.BenchmarkRunner runner) throws IOException {
    if (joinerUrls.isEmpty() || joinEpochSecond.isEmpty()) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS, "--urls requires --joiner-urls and --join-at");
    }
    Options.checkRange(
        "--join-at",
        joinEpochSecond.get(),
        EpochClock.getSeconds(),
        EpochClock.getSeconds() + 86_400);
    try (var client = new NodeClient(connection.getSecrets())) {
      Deployment deployment = createRemoteDeployment(client);
      List<ProbeResult> results =
          Tasks.mapInParallel(
              probeAddresses,
              address -> Probe.fetchResult(BenchCommand.resolveAddress(address), PROBE_TIMEOUT));
      return runner.run(
          deployment,
          results.isEmpty() ? Optional.empty() : Optional.of(ProbeResult.combineMachines(results)));
    }
  }

  private Deployment createRemoteDeployment(NodeClient client) throws IOException {
    List<SqlEndpoint> nodes = connection.getEndpoints();
    List<SqlEndpoint> joiners = connection.parseEndpoints(joinerUrls);
    if (PostgresDeployment.isPostgres(nodes.getFirst())) {
      Options.checkRange("--urls (count, for PostgreSQL)", nodes.size(), 1, 1);
      return new PostgresDeployment(nodes.getFirst(), joiners);
    }
    if (httpAddresses.size() != nodes.size() || joinerHttpAddresses.size() != joiners.size()) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS,
          "expected %d --endpoints and %d --joiner-endpoints, one for each URL"
              .formatted(nodes.size(), joiners.size()));
    }
    httpAddresses.forEach(client::getStatus);
    return new TurnstileDeployment(
        Stream.concat(nodes.stream(), joiners.stream()).toList(),
        Stream.concat(httpAddresses.stream(), joinerHttpAddresses.stream()).toList(),
        nodes.size(),
        client);
  }
}
