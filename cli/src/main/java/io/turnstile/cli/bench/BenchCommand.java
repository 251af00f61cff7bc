package io.turnstile.cli.bench;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.transport.Address;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Json;
import io.turnstile.workload.probe.DiskProbe;
import io.turnstile.workload.probe.Probe;
import io.turnstile.workload.probe.ProbeResult;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile bench}. */
@Command(
    name = "bench",
    description = "Run benchmarks.",
    subcommands = {BenchJoinCommand.class, BenchClusterCommand.class})
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchCommand {
  static final Duration PROBE_PHASE_DURATION = Duration.ofSeconds(3);

  @Spec private CommandSpec spec;

  @Command(
      name = "probe",
      description =
          "Measure this machine's link and disk rates for 'bench join --probes'. Takes 12 s.")
  void runProbe(
      @Option(
              names = "--listen",
              required = true,
              paramLabel = "HOST:PORT",
              description = "This probe's address.")
          Address listenAddress,
      @Option(
              names = "--peers",
              required = true,
              arity = "1..*",
              split = ",",
              paramLabel = "HOST:PORT",
              description = "All probes; this one may be among them.")
          List<Address> peers,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "D",
              description = "A directory on the data disk, with 1 GiB free.")
          Path directory,
      @Option(
              names = "--start-at",
              required = true,
              paramLabel = "EPOCH_SECONDS",
              description = "When all probes start.")
          long startEpochSecond,
      @Option(
              names = "--wait",
              defaultValue = "10m",
              paramLabel = "DURATION",
              description =
                  "How long to wait for the benchmark to fetch the result. Default: ${DEFAULT-VALUE}.")
          Duration fetchTimeout)
      throws IOException, InterruptedException {
    Options.checkRange(
        "--start-at", startEpochSecond, EpochClock.getSeconds(), EpochClock.getSeconds() + 86_400);
    try (var probe = new Probe(resolveAddress(listenAddress), createDiskProbe(directory))) {
      ProbeResult result =
          probe.measure(
              peers.stream().map(BenchCommand::resolveAddress).toList(),
              startEpochSecond * EpochClock.MICROS_PER_SECOND,
              PROBE_PHASE_DURATION);
      spec.commandLine().getOut().println(Json.format(result));
      var _ = probe.waitUntilFetched(fetchTimeout);
    }
  }

  static DiskProbe createDiskProbe(Path directory) throws IOException {
    return new DiskProbe(directory, new SystemDisk()::writeUncached);
  }

  static InetSocketAddress resolveAddress(Address address) {
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    if (socketAddress.isUnresolved()) {
      throw new CommandException(ExitCode.INVALID_ARGUMENTS, "cannot resolve address=" + address);
    }
    return socketAddress;
  }
}
