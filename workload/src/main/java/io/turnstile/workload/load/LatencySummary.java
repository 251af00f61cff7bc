package io.turnstile.workload.load;

import io.turnstile.workload.Json;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Latency percentiles of {@code count} transactions. */
public record LatencySummary(
    long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
  /**
   * Summarizes each transaction that overlaps the consecutive {@code intervals} once. Without those
   * that end later, a window in which the server stalls would have no latency at all.
   */
  static LatencySummary summarize(List<LoadInterval> intervals, Category category) {
    Histogram histogram =
        LoadInterval.sumHistograms(
            Stream.concat(
                intervals.stream().map(interval -> interval.getLatencyMicros(category)),
                intervals.reversed().stream()
                    .limit(1)
                    .map(interval -> interval.getInFlightLatencyMicros(category))));
    return new LatencySummary(
        histogram.getTotalCount(),
        histogram.getValueAtPercentile(50) / 1000.0,
        histogram.getValueAtPercentile(99) / 1000.0,
        histogram.getValueAtPercentile(99.9) / 1000.0,
        histogram.getMaxValue() / 1000.0);
  }

  public double computeP99Ratio(LatencySummary baseline) {
    return Json.round(p99Millis / Math.max(0.001, baseline.p99Millis));
  }

  public String describe() {
    return String.format(
        Locale.ROOT,
        "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
        p50Millis,
        p99Millis,
        p999Millis,
        maxMillis);
  }
}
