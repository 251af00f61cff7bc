package io.turnstile.workload.benchmark;

import io.turnstile.workload.Json;
import io.turnstile.workload.load.LatencySummary;
import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.load.LoadSummary;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the joiners carried one node's share of strict seat maps.
 *
 * @param timeToCapacitySeconds from the start of the joins; null if a joiner had not reached it by
 *     the end of the window
 * @param joinerSeconds the same for each joiner that reached it, in ascending order
 * @param joinerLatency of all measured joiners over the whole window
 * @param existingNodeLatency under the same load at the same time
 */
public record ReadCapacity(
    @Nullable Double timeToCapacitySeconds,
    List<Long> joinerSeconds,
    int joinerCount,
    double readsPerSecondPerNode,
    LatencySummary joinerLatency,
    LatencySummary existingNodeLatency) {
  private static final double MAX_P99_RATIO = 2;

  /** A slower existing node does not carry its own share, and so is no standard for a joiner. */
  private static final double MAX_BASELINE_MILLIS = 100;

  /** A joiner has its capacity from the first of this many consecutive seconds within the ratio. */
  private static final int STABLE_SECOND_COUNT = 3;

  static ReadCapacity compute(
      long joinSecond,
      TimeRange range,
      double ratePerSecond,
      List<List<LoadInterval>> joinerIntervals,
      List<List<LoadInterval>> existingNodeIntervals) {
    List<LoadInterval> baselineIntervals = mergeNodes(existingNodeIntervals);
    // The median second, so that one pause of an existing node does not raise the limit.
    double[] baselineMillis =
        streamSeconds(baselineIntervals, range.startSecond(), range.endSecond())
            .mapToDouble(LatencySummary::p99Millis)
            .sorted()
            .toArray();
    double medianMillis = baselineMillis[baselineMillis.length / 2];
    double maxP99Millis = MAX_P99_RATIO * Math.min(medianMillis, MAX_BASELINE_MILLIS);
    List<Long> joinerSeconds =
        joinerIntervals.stream()
            .flatMapToLong(intervals -> findCapacitySecond(range, intervals, maxP99Millis).stream())
            .mapToObj(second -> second - joinSecond)
            .sorted()
            .toList();
    return new ReadCapacity(
        joinerSeconds.size() < joinerIntervals.size()
            ? null
            : joinerSeconds.getLast().doubleValue(),
        joinerSeconds,
        joinerIntervals.size(),
        Json.round(ratePerSecond),
        range.summarize(mergeNodes(joinerIntervals)).readLatency(),
        range.summarize(baselineIntervals).readLatency());
  }

  static List<LoadInterval> mergeNodes(List<List<LoadInterval>> nodeIntervals) {
    return LoadInterval.mergeBySecond(nodeIntervals.stream().flatMap(List::stream).toList());
  }

  private static OptionalLong findCapacitySecond(
      TimeRange range, List<LoadInterval> intervals, double maxP99Millis) {
    return LongStream.rangeClosed(range.startSecond(), range.endSecond() - STABLE_SECOND_COUNT)
        .filter(
            firstSecond ->
                LoadSummary.summarize(intervals, firstSecond, Long.MAX_VALUE).failedReadCount() == 0
                    && streamSeconds(intervals, firstSecond, firstSecond + STABLE_SECOND_COUNT)
                        .allMatch(
                            latency -> latency.count() > 0 && latency.p99Millis() <= maxP99Millis))
        .findFirst();
  }

  private static Stream<LatencySummary> streamSeconds(
      List<LoadInterval> intervals, long startSecond, long endSecond) {
    return LongStream.range(startSecond, endSecond)
        .mapToObj(second -> LoadSummary.summarize(intervals, second, second + 1).readLatency());
  }

  String describe() {
    return JoinReport.formatLine(
        "capacity",
        "%s for %,.0f strict seat maps/s on each node; p99 %.1f ms, and %.1f ms on an existing node; half of the joiners: %s, 90%%: %s, %d of %d in all",
        timeToCapacitySeconds == null ? "not reached" : timeToCapacitySeconds + " s",
        readsPerSecondPerNode,
        joinerLatency.p99Millis(),
        existingNodeLatency.p99Millis(),
        describeQuantile(50),
        describeQuantile(90),
        joinerSeconds.size(),
        joinerCount);
  }

  private String describeQuantile(int percent) {
    int index = Math.ceilDiv(joinerCount * percent, 100) - 1;
    return index < joinerSeconds.size() ? joinerSeconds.get(index) + " s" : "not reached";
  }
}
