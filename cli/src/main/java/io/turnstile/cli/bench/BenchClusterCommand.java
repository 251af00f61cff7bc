package io.turnstile.cli.bench;

import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.cli.Units;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.transport.Address;
import io.turnstile.workload.Json;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.benchmark.ClusterBenchmark;
import io.turnstile.workload.benchmark.ClusterPlan;
import io.turnstile.workload.benchmark.ClusterReport;
import io.turnstile.workload.machine.MachineMemory;
import io.turnstile.workload.machine.MachineMonitor;
import io.turnstile.workload.machine.Rendezvous;
import io.turnstile.workload.probe.Probe;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile bench cluster}. */
@Command(
    name = "cluster",
    description = {
      "Run the main job on separate machines: start nodes, load them, sell tickets, join replicas and check every node.",
      "Run it on each machine with the same options and its own --index. The first machine's last line is JSON.",
      "A machine uses six ports from its PORT. The last three have no authentication: use a private network."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchClusterCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private LoadOptions load;
  @Mixin private WriteMixOption mix;
  @Mixin private DataOptions data;
  @Mixin private ReadOptions reads;

  @Option(
      names = "--nodes",
      required = true,
      arity = "1..*",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The existing nodes' machines.")
  private List<Address> nodeMachines;

  @Option(
      names = "--joiners",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The joiners' machines.")
  private List<Address> joinerMachines = List.of();

  @Option(
      names = "--generators",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Machines for the writers. Default: each node's own.")
  private List<Address> generatorMachines = List.of();

  @Option(
      names = "--index",
      required = true,
      paramLabel = "N",
      description = "This machine, counted from 0 through --nodes, --joiners and --generators.")
  private int machineIndex;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description =
          "For this machine's data and logs. A later run reuses D/node/data, and deletes D/joiner/data.")
  private Path directory;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The bin/turnstile of the release to measure. Default: this one.")
  private Path launcher = Path.of(System.getProperty("turnstile.home", ""), "bin", "turnstile");

  @ArgGroup(multiplicity = "1")
  private Security security;

  private static final class Security {
    @Option(
        names = "--secrets-dir",
        paramLabel = "S",
        description = "The cluster's secrets, from 'turnstile secrets create'.")
    @Nullable Path secretsDirectory;

    @Option(
        names = "--insecure",
        fallbackValue = "true",
        description = "Disable TLS and authentication.")
    boolean isInsecure;
  }

  @Option(
      names = "--start-flag",
      paramLabel = "FLAG",
      description = "Add to each node's start, as in --start-flag=--memory=4GiB.")
  private List<String> startFlags = List.of();

  @Option(
      names = "--load-nodes",
      paramLabel = "N",
      description =
          "Nodes that run while the data loads; the others join before the sale. Default: ${DEFAULT-VALUE}.")
  private int loadNodeCount = 1;

  @Option(
      names = "--free-memory",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description =
          "Occupy all but this much memory of each existing node's machine. The node, its writers and the page cache share it.")
  private Optional<Long> freeMemoryBytes = Optional.empty();

  @Option(
      names = "--before",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "The window with the load alone. Default: ${DEFAULT-VALUE}.")
  private Duration before;

  @Option(
      names = "--control",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description =
          "The window in which the joiners' machines exchange plain TCP. Default: ${DEFAULT-VALUE}.")
  private Duration control;

  @Option(
      names = "--rejoin-after",
      paramLabel = "DURATION",
      description =
          "The joiners are former replicas that have missed this much of the sale, and the windows before the joins.")
  private Optional<Duration> absence = Optional.empty();

  @Option(
      names = "--after",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "Load after the last joiner serves. Default: ${DEFAULT-VALUE}.")
  private Duration after;

  @Option(
      names = "--peak",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "A closed-loop window at the end. Default: none.")
  private Duration peak;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "Limit on each wait for a node or a machine. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterPlan plan = createPlan();
    SaleLoader loader = data.createLoader(mix.getMix());
    List<Address> machines =
        Stream.of(nodeMachines, joinerMachines, generatorMachines).flatMap(List::stream).toList();
    Address machine = machines.get(machineIndex);
    boolean isLoopback =
        machines.stream()
            .allMatch(
                address -> BenchCommand.resolveAddress(address).getAddress().isLoopbackAddress());
    Address listenAddress = isLoopback ? machine : new Address("0.0.0.0", machine.port());
    Optional<SecretsDirectory> secrets =
        Optional.ofNullable(security.isInsecure ? null : security.secretsDirectory)
            .map(SecretsDirectory::new);
    long occupiedBytes =
        freeMemoryBytes
            .filter(_ -> plan.isExistingNode(machineIndex))
            .map(freeBytes -> MachineMemory.readBytes("MemAvailable") - freeBytes)
            .orElse(0L);
    PrintWriter output =
        machineIndex == 0 ? spec.commandLine().getOut() : new PrintWriter(Writer.nullWriter());
    try (var rendezvous =
            new Rendezvous(
                MachinePort.RENDEZVOUS.resolveAddress(
                    machineIndex == 0 ? listenAddress : machines.getFirst()),
                machineIndex,
                machines.size(),
                List.of(plan, machines).toString().hashCode(),
                timeout);
        var node =
            new NodeProcess(
                launcher,
                directory.resolve(plan.isJoiner(machineIndex) ? "joiner" : "node"),
                MachinePort.HTTP.getAddress(machine),
                MachinePort.HTTP.getAddress(machines.getFirst()),
                createStartFlags(plan, machine, listenAddress),
                secrets);
        var monitor =
            new MachineMonitor(
                MachinePort.ROUND_TRIP.resolveAddress(listenAddress),
                MachinePort.ROUND_TRIP.resolveAddress(
                    machines.get((machineIndex + 1) % machines.size())),
                node::getCpuTime);
        var probe =
            new Probe(
                MachinePort.PROBE.resolveAddress(listenAddress),
                BenchCommand.createDiskProbe(directory))) {
      var benchmark =
          new ClusterBenchmark(
              plan, machineIndex, createAddresses(secrets), node, rendezvous, output::println);
      benchmark.startCluster(endpoints -> data.load(loader, endpoints, output));
      try (var _ = new MachineMemory(occupiedBytes)) {
        benchmark.measure(probe);
      }
      ClusterReport report = benchmark.checkAndReport(monitor::getSamples);
      output.println(report.describe(plan));
      output.println(Json.format(report));
      return report.passed() ? ExitCode.SUCCESS : ExitCode.FAILURE;
    }
  }

  private ClusterPlan createPlan() {
    SaleOptions sale =
        load.createSaleOptions(mix.getMix(), nodeMachines.size(), false, Optional.empty());
    var plan =
        new ClusterPlan(
            nodeMachines.size(),
            joinerMachines.size(),
            generatorMachines.size(),
            loadNodeCount,
            sale,
            load.getWarmup(),
            before,
            control,
            absence,
            reads.createPlan(sale, nodeMachines.size()),
            after,
            peak,
            freeMemoryBytes,
            timeout);
    Options.checkRange("--index", machineIndex, 0, plan.getMachineCount() - 1);
    Options.checkRange("--load-nodes", loadNodeCount, 1, plan.nodeCount());
    Options.checkRange("--before", before.toSeconds(), 1, Integer.MAX_VALUE);
    Options.checkRange("--timeout", timeout.toSeconds(), 1, Integer.MAX_VALUE / 1000);
    return plan;
  }

  private ClusterBenchmark.Addresses createAddresses(Optional<SecretsDirectory> secrets)
      throws IOException {
    Map<String, String> properties = ConnectionOptions.createProperties(secrets);
    return new ClusterBenchmark.Addresses(
        Stream.concat(nodeMachines.stream(), joinerMachines.stream())
            .map(
                machine ->
                    SqlEndpoint.parse(MachinePort.SQL.getAddress(machine).toString(), properties))
            .toList(),
        joinerMachines.stream().map(MachinePort.PROBE::resolveAddress).toList());
  }

  private List<String> createStartFlags(ClusterPlan plan, Address machine, Address listenAddress) {
    var flags =
        new ArrayList<>(
            List.of(
                "--listen=" + listenAddress,
                "--advertise=" + machine,
                "--sql-listen=" + MachinePort.SQL.getAddress(listenAddress),
                "--http-listen=" + MachinePort.HTTP.getAddress(listenAddress)));
    // A cluster is created only once every --join address answers.
    nodeMachines.stream()
        .limit(machineIndex < loadNodeCount ? loadNodeCount : plan.nodeCount())
        .forEach(seed -> flags.add("--join=" + seed));
    if (machineIndex == 0) {
      flags.add("--bootstrap");
    } else if (plan.isJoiner(machineIndex)) {
      flags.add("--never-vote");
    }
    flags.addAll(startFlags);
    return flags;
  }
}
