package io.turnstile.cli.bench;

import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Units;
import io.turnstile.workload.benchmark.JoinBenchmark;
import io.turnstile.workload.benchmark.JoinPlan;
import io.turnstile.workload.benchmark.JoinProgress;
import io.turnstile.workload.benchmark.JoinReport;
import io.turnstile.workload.benchmark.ReadPlan;
import io.turnstile.workload.sale.SaleOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code turnstile demo}: a small {@code bench join}, sized to the machine. */
@Command(
    name = "demo",
    description =
        "Join replicas during a ticket sale on this machine, check every purchase on them, and clean up.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class DemoCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int CLIENTS_PER_NODE = 24;
  private static final int NODE_MEMORY_MIB = 1024;
  private static final int PROGRESS_BAR_WIDTH = 40;
  private static final Duration WARMUP = Duration.ofSeconds(7);
  private static final Duration BASELINE = Duration.ofSeconds(3);
  private static final Duration LOAD_AFTER_JOINS = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @Spec private CommandSpec spec;
  private int redrawnLineCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int processorCount = Runtime.getRuntime().availableProcessors();
    long machineMemoryMib =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
                .getTotalMemorySize()
            >> 20;
    int joinerCount =
        Math.clamp(
            Math.min(processorCount / 3, machineMemoryMib / 2 / NODE_MEMORY_MIB - NODE_COUNT),
            2,
            4);
    long nodeMemoryMib =
        Math.clamp(machineMemoryMib / 2 / (NODE_COUNT + joinerCount), 384, NODE_MEMORY_MIB);
    int ratePerSecond = Math.min(50 * processorCount, 500);
    var local =
        CommandLine.populateCommand(
            new LocalBenchOptions(),
            "--nodes=" + NODE_COUNT,
            "--joiners=" + joinerCount,
            "--memory=" + nodeMemoryMib + "MiB",
            "--skip-probe",
            // Several optimizing compilers on one machine would starve the sale.
            "--java-option=-XX:TieredStopAtLevel=1");
    var data =
        CommandLine.populateCommand(
            new DataOptions(),
            "--data-size=" + Math.min(8 * processorCount, 128) + "MiB",
            "--events=20",
            "--seats=" + Math.min(2000 * processorCount, 10_000));
    var plan =
        new JoinPlan(
            SaleOptions.createSale(ratePerSecond, NODE_COUNT * CLIENTS_PER_NODE),
            OptionalInt.empty(),
            WARMUP,
            BASELINE,
            LOAD_AFTER_JOINS,
            ReadPlan.NONE,
            OptionalLong.empty(),
            Duration.ZERO,
            TIMEOUT,
            Optional.empty());

    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Starting %d nodes with TLS. They will sell tickets at %d transactions/s while %d replicas join.%n",
        NODE_COUNT, ratePerSecond, joinerCount);
    JoinReport report =
        local.runOnNewCluster(
            data,
            SaleOptions.Mix.SALE,
            TIMEOUT,
            output,
            (deployment, _) -> new JoinBenchmark(deployment, plan, this::printProgress).run());
    output.println();
    output.println(report.describe());
    return report.correct() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  /** Redraws in place on a terminal. Elsewhere, prints the bars only while the joins run. */
  private void printProgress(JoinProgress progress) {
    var lines = new ArrayList<>(List.of(progress.describe()));
    boolean isTerminal = Ansi.AUTO.enabled();
    if (isTerminal || progress.window() == JoinProgress.Window.DURING) {
      for (int index = 0; index < progress.joinerFractions().size(); index++) {
        double fraction = progress.joinerFractions().get(index);
        lines.add(
            "       replica %d %s %s"
                .formatted(
                    index + 1,
                    Units.formatProgressBar(fraction, PROGRESS_BAR_WIDTH),
                    fraction == 1 ? "serving" : Math.round(100 * fraction) + "%"));
      }
    }
    PrintWriter output = spec.commandLine().getOut();
    if (isTerminal) {
      // Moves to the first line of the previous frame and erases it; wrapping would shift it.
      output.print(
          "\033[F".repeat(redrawnLineCount)
              + "\033[J\033[?7l"
              + String.join("\n", lines)
              + "\033[?7h");
      output.println();
      redrawnLineCount = lines.size();
    } else {
      lines.forEach(output::println);
    }
  }
}
