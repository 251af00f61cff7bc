package io.turnstile.cli.bench;

import io.turnstile.cli.Options;
import io.turnstile.workload.benchmark.ReadPlan;
import io.turnstile.workload.sale.SaleOptions;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The seat maps that {@code bench join} and {@code bench cluster} read on the new replicas. */
final class ReadOptions {
  @Option(
      names = "--capacity",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description =
          "The window after the joins in which time to capacity is measured; 0s omits it. Default: ${DEFAULT-VALUE}.")
  private Duration capacity = Duration.ZERO;

  @Option(
      names = "--read-rate",
      paramLabel = "READS_PER_S",
      description =
          "Strict seat maps on each node in that window. Default: an existing node's share of --rate.")
  private Optional<Integer> ratePerSecond = Optional.empty();

  @Option(
      names = "--read-peak",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description =
          "Four closed-loop windows of seat maps beside the sale: strict and stale, on one joiner and on all. Default: none.")
  private Duration peak = Duration.ZERO;

  /** Each node gets as many readers as an existing node has writers. */
  ReadPlan createPlan(SaleOptions sale, int nodeCount) {
    ratePerSecond.ifPresent(rate -> Options.checkRange("--read-rate", rate, 1, 10_000_000));
    if (!capacity.isZero()) {
      Options.checkRange("--capacity", capacity.toSeconds(), 3, Integer.MAX_VALUE);
    }
    if (!peak.isZero()) {
      Options.checkRange("--read-peak", peak.toSeconds(), 1, Integer.MAX_VALUE);
    }
    return new ReadPlan(
        ratePerSecond.map(Integer::doubleValue).orElse(sale.ratePerSecond() / nodeCount),
        sale.clientCount() / nodeCount,
        capacity,
        peak);
  }
}
