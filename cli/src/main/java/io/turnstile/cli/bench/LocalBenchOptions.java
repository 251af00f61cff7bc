package io.turnstile.cli.bench;

import io.turnstile.cli.LocalCluster;
import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.LocalNode;
import io.turnstile.cli.Options;
import io.turnstile.cli.Units;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.workload.benchmark.Deployment;
import io.turnstile.workload.benchmark.JoinReport;
import io.turnstile.workload.probe.Probe;
import io.turnstile.workload.probe.ProbeResult;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options of {@code bench join} that create a cluster on this machine. */
final class LocalBenchOptions {
  /** Small enough that seconds of the sale purge the position of a stopped replica. */
  private static final String REJOIN_LOG_RETENTION = "4MiB";

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Local: parent of the cluster's temporary directory. Default: the system's.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--keep",
      fallbackValue = "true",
      description = "Local: keep the data and logs. Otherwise only a failed run keeps its logs.")
  private boolean shouldKeep;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Local: existing nodes. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 3;

  @Option(
      names = "--joiners",
      paramLabel = "K",
      description = "Local: joiners. Default: ${DEFAULT-VALUE}.")
  private int joinerCount = 2;

  @Option(
      names = "--load-nodes",
      paramLabel = "N",
      description =
          "Local: nodes that run while the data loads; the others join before the sale. Default: ${DEFAULT-VALUE}.")
  private int loadNodeCount = 1;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Local: first port. Default: a free range.")
  private Optional<Integer> basePort = Optional.empty();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      defaultValue = "1GiB",
      description = "Local: each node's memory. Default: ${DEFAULT-VALUE}.")
  private long memoryBytes;

  @Option(
      names = "--insecure",
      fallbackValue = "true",
      description = "Local: disable TLS and authentication.")
  private boolean isInsecure;

  @Option(
      names = "--start-flag",
      paramLabel = "FLAG",
      description = "Local: add to each node's start, as in --start-flag=--max-copy-rate=50MiB.")
  private List<String> startFlags = List.of();

  @Option(
      names = "--joiner-start-flag",
      paramLabel = "FLAG",
      description = "Local: add to the joiners' starts.")
  private List<String> joinerStartFlags = List.of();

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "Local: add to each node's JVM.")
  private List<String> javaOptions = List.of();

  @Option(
      names = "--joiner-java-option",
      paramLabel = "OPTION",
      description = "Local: add to the joiners' JVMs.")
  private List<String> joinerJavaOptions = List.of();

  @Option(
      names = "--rejoin-after",
      paramLabel = "DURATION",
      description =
          "Local: the joiners are former replicas that have missed this much of the sale, and its log.")
  private Optional<Duration> absence = Optional.empty();

  @Option(
      names = "--skip-probe",
      fallbackValue = "true",
      description = "Local: do not measure the floor.")
  private boolean shouldSkipProbe;

  /** Runs the benchmark on a prepared deployment. */
  interface BenchmarkRunner {
    JoinReport run(Deployment deployment, Optional<ProbeResult> probeResult) throws IOException;
  }

  /** Returns for how long the sale runs before its warm-up, while the joiners are stopped. */
  Duration getAbsence() {
    return absence.orElse(Duration.ZERO);
  }

  /** Creates and loads a cluster, passes it to {@code runner}, and removes it, also on SIGINT. */
  JoinReport runOnNewCluster(
      DataOptions data,
      SaleOptions.Mix mix,
      Duration timeout,
      PrintWriter output,
      BenchmarkRunner runner)
      throws IOException, InterruptedException {

    Options.checkRange("--nodes", nodeCount, 1, LocalCluster.MAX_NODE_COUNT - 1);
    Options.checkRange("--joiners", joinerCount, 1, LocalCluster.MAX_NODE_COUNT - nodeCount);
    Options.checkRange("--load-nodes", loadNodeCount, 1, nodeCount);
    basePort.ifPresent(port -> Options.checkRange("--base-port", port, 1, 64_536));
    SaleLoader loader = data.createLoader(mix);
    List<String> flags =
        Stream.of(
                List.of("--memory", Long.toString(memoryBytes)),
                absence.isPresent()
                    ? List.of("--log-retention", REJOIN_LOG_RETENTION)
                    : List.<String>of(),
                startFlags)
            .flatMap(List::stream)
            .toList();
    var settings =
        new LocalCluster.Settings(
            basePort.orElseGet(() -> LocalCluster.findFreeBasePort(nodeCount + joinerCount)),
            isInsecure,
            flags);
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "turnstile-bench-");
    LocalCluster cluster = LocalCluster.create(directory, settings);
    var isPassed = new AtomicBoolean();
    var cleanup = new Thread(() -> removeCluster(cluster, directory, isPassed.get(), output));
    Runtime.getRuntime().addShutdownHook(cleanup);
    try {
      output.println("cluster directory " + directory + ", base port " + settings.basePort());
      Optional<ProbeResult> probeResult =
          shouldSkipProbe
              ? Optional.empty()
              : Optional.of(
                  Probe.measureLocally(
                      Math.max(2, joinerCount),
                      BenchCommand.createDiskProbe(directory),
                      BenchCommand.PROBE_PHASE_DURATION));
      var nodeOptions = new NodeOptions(List.of(), javaOptions);
      cluster.waitUntilServing(cluster.addNodes(loadNodeCount, nodeOptions), timeout);
      data.load(loader, LocalDeployment.getEndpoints(cluster, cluster.getNodes()), output);
      cluster.waitUntilServing(cluster.addNodes(nodeCount - loadNodeCount, nodeOptions), timeout);
      output.println(nodeCount + " nodes are serving");
      var joinerOptions =
          new NodeOptions(
              concatenate(
                  absence.isPresent() ? List.of("--never-vote") : List.of(), joinerStartFlags),
              concatenate(javaOptions, joinerJavaOptions));
      var deployment = new LocalDeployment(cluster, joinerCount, joinerOptions);
      if (absence.isPresent()) {
        deployment.joinAndStopJoiners(timeout);
        output.println(joinerCount + " replicas have joined and stopped");
      }
      JoinReport report = runner.run(deployment, probeResult);
      isPassed.set(report.correct());
      if (absence.isPresent()
          && report.joiners().stream().anyMatch(joiner -> joiner.copyRestartCount() == 0)) {
        output.println(
            "warning: a joiner needed only the log, which was not yet purged; raise --rejoin-after or --rate");
      }
      return report;
    } finally {
      Runtime.getRuntime().removeShutdownHook(cleanup);
      removeCluster(cluster, directory, isPassed.get(), output);
    }
  }

  private void removeCluster(
      LocalCluster cluster, Path directory, boolean isPassed, PrintWriter output) {
    cluster.close();
    if (shouldKeep || !isPassed) {
      output.println("the nodes' logs are in " + directory);
    }
    if (!shouldKeep) {
      (isPassed
              ? Stream.of(directory)
              : cluster.getNodes().stream().map(LocalNode::getDataDirectory))
          .filter(new SystemDisk()::exists)
          .forEach(LocalBenchOptions::deleteRecursively);
    }
  }

  private static void deleteRecursively(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<String> concatenate(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
