package io.turnstile.cli.bench;

import io.turnstile.cli.Options;
import io.turnstile.cli.Units;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import picocli.CommandLine.Option;

/** The size of the sale's data. */
final class DataOptions {
  private static final long PROGRESS_INTERVAL_MICROS = 5_000_000;

  @Option(
      names = "--data-size",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      defaultValue = "256MiB",
      description = "Logical size of the past orders. Default: ${DEFAULT-VALUE}.")
  private long historyBytes;

  @Option(
      names = "--events",
      paramLabel = "N",
      description = "Events on public sale. Default: ${DEFAULT-VALUE}.")
  private int eventCount = SaleLayout.DEFAULT.eventCount();

  @Option(
      names = "--seats",
      paramLabel = "N",
      description = "Seats of each event. Default: ${DEFAULT-VALUE}.")
  private int seatsPerEvent = SaleLayout.DEFAULT.seatsPerEvent();

  @Option(
      names = "--load-connections",
      paramLabel = "N",
      description = "Parallel COPY transactions. Default: ${DEFAULT-VALUE}.")
  private int connectionCount = 8;

  SaleLoader createLoader(SaleOptions.Mix mix) {
    Options.checkRange("--events", eventCount, 1, 1_000_000);
    Options.checkRange("--seats", seatsPerEvent, 50, 100_000_000);
    Options.checkRange("--load-connections", connectionCount, 1, 1000);
    return new SaleLoader(new SaleLayout(eventCount, seatsPerEvent), historyBytes, mix);
  }

  /** Runs {@code loader} and prints its progress. */
  SaleLoader.Result load(SaleLoader loader, List<SqlEndpoint> endpoints, PrintWriter output) {
    Future<SaleLoader.Result> task =
        Tasks.start("loader", () -> loader.load(endpoints, connectionCount));
    long nextReportMicros = EpochClock.getMicros() + PROGRESS_INTERVAL_MICROS;
    while (!task.isDone()) {
      EpochClock.sleepMicros(20_000);
      if (EpochClock.getMicros() > nextReportMicros) {
        nextReportMicros += PROGRESS_INTERVAL_MICROS;
        output.printf(Locale.ROOT, "loading: %.0f%%%n", 100 * loader.getProgress());
      }
    }
    SaleLoader.Result result = Tasks.getResult(task);
    output.printf(
        Locale.ROOT,
        "loaded %,.0f MB of logical data in %.1f s%n",
        result.logicalBytes() / 1e6,
        result.durationSeconds());
    return result;
  }
}
