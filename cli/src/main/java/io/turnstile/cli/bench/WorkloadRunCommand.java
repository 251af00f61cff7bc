package io.turnstile.cli.bench;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Json;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.check.Workload;
import io.turnstile.workload.listappend.ListAppendWorkload;
import io.turnstile.workload.load.ErrorCount;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.sale.HistoryFile;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile workload run}. */
@Command(name = "run", description = "Generate load, then check the nodes. The last line is JSON.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class WorkloadRunCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private LoadOptions load;

  @Option(
      names = "--mix",
      paramLabel = "MIX",
      description =
          "sale (default), shop, shop-covered, interactive, random-update, hot-event, hot-counter,"
              + " hot-read-update, hot-lock-update, seat-map, point-read or list-append.")
  private String mixName = "sale";

  @Option(
      names = "--closed-loop",
      fallbackValue = "true",
      description = "Measure the peak: ignore --rate, and omit slow writes.")
  private boolean isClosedLoop;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "Length of the measurement. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Option(
      names = "--max-staleness",
      paramLabel = "DURATION",
      description = "Set turnstile.max_staleness for reads.")
  private Optional<Duration> maxStaleness = Optional.empty();

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Save the attempts for 'workload check'.")
  private Optional<Path> historyFile = Optional.empty();

  @Option(
      names = "--skip-check",
      fallbackValue = "true",
      description = "Do not check the nodes after the run.")
  private boolean shouldSkipCheck;

  record Report(
      boolean passed, LoadSummary load, List<ErrorCount> errors, @Nullable CheckResult check) {}

  @Override
  public Integer call() throws IOException {
    Options.checkRange("--duration", duration.toSeconds(), 1, Integer.MAX_VALUE);
    PrintWriter output = spec.commandLine().getOut();
    List<SqlEndpoint> endpoints = connection.getEndpoints();
    Workload workload = createWorkload(endpoints);

    long startSecond = EpochClock.getSeconds() + 1 + load.getWarmup().toSeconds();
    long endSecond = startSecond + duration.toSeconds();
    var generator = LoadGenerator.start(endpoints, workload.clientGroups(), startSecond);
    try (generator) {
      generator.endArrivalsAt(endSecond);
      for (long second = EpochClock.getSeconds(); second < endSecond; second++) {
        output.printf(
            "%4d s %s%n",
            second + 1 - startSecond, generator.summarize(second, second + 1).describe());
      }
      generator.finishAt(endSecond);
    }
    if (workload instanceof SaleWorkload sale) {
      historyFile.ifPresent(file -> HistoryFile.write(file, sale.histories()));
    }

    LoadSummary summary = generator.summarize(startSecond, endSecond);
    output.println("total: " + summary.describe());
    if (summary.purchaseLatency().count() > 0) {
      output.println("purchases: " + summary.purchaseLatency().describe());
    }
    generator.getErrors().forEach(error -> output.println(error.describe()));
    CheckResult check = shouldSkipCheck ? null : workload.check(endpoints);
    if (check != null) {
      output.println("check " + check.describe());
    }
    boolean isPassed = !summary.operationCounts().isEmpty() && (check == null || check.isPassed());
    output.println(Json.format(new Report(isPassed, summary, generator.getErrors(), check)));
    return isPassed ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  private Workload createWorkload(List<SqlEndpoint> endpoints) {
    boolean isListAppend = mixName.equals("list-append");
    SaleOptions.Mix mix =
        isListAppend
            ? SaleOptions.Mix.SALE
            : LoadOptions.parseConstant("--mix", mixName, SaleOptions.Mix.class);
    SaleOptions options = load.createSaleOptions(mix, endpoints.size(), isClosedLoop, maxStaleness);
    if (!isListAppend) {
      // An unwritable file must fail before the run.
      historyFile.ifPresent(file -> HistoryFile.write(file, List.of()));
      return SaleWorkload.create(endpoints.getFirst(), options);
    }
    if (historyFile.isPresent() || maxStaleness.isPresent()) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS,
          "--mix list-append supports neither --history nor --max-staleness");
    }
    return ListAppendWorkload.create(
        endpoints.getFirst(), options.ratePerSecond(), options.clientCount(), options.isolation());
  }
}
