package io.turnstile.workload.benchmark;

import io.turnstile.workload.Json;
import io.turnstile.workload.load.LoadInterval;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How fast the backlog of one generator grows. A join that ends within the timeout refuses no write
 * even if the nodes fall behind, but a longer one would. A growth of 10 ms a second is a deficit of
 * 1%.
 *
 * @param isBounded false if the joins add more than {@link #MAX_ADDED_MILLIS_PER_SECOND}
 */
public record BacklogGrowth(
    double controlMillisPerSecond, double duringMillisPerSecond, boolean isBounded) {
  /** Reaches the timeout of 30 s after 100 minutes. */
  private static final double MAX_ADDED_MILLIS_PER_SECOND = 5;

  /** The last quarter of a shorter window can lie within one pause. */
  private static final int MIN_JUDGED_SECONDS = 20;

  static BacklogGrowth compute(List<LoadInterval> intervals, TimeRange control, TimeRange during) {
    double controlGrowth = computeMillisPerSecond(intervals, control);
    double duringGrowth = computeMillisPerSecond(intervals, during);
    return new BacklogGrowth(
        controlGrowth,
        duringGrowth,
        during.endSecond() - during.startSecond() < MIN_JUDGED_SECONDS
            || duringGrowth <= Math.max(0, controlGrowth) + MAX_ADDED_MILLIS_PER_SECOND);
  }

  /**
   * Compares the shortest backlogs of the first and the last quarter, which ignores a pause from
   * which the node recovers.
   */
  private static double computeMillisPerSecond(List<LoadInterval> intervals, TimeRange range) {
    long quarterSeconds = Math.ceilDiv(range.endSecond() - range.startSecond(), 4);
    long lastQuarterSecond = range.endSecond() - quarterSeconds;
    long growthMicros =
        findMinBacklogMicros(intervals, lastQuarterSecond, quarterSeconds)
            - findMinBacklogMicros(intervals, range.startSecond(), quarterSeconds);
    return Json.round(growthMicros / 1000.0 / Math.max(1, lastQuarterSecond - range.startSecond()));
  }

  private static long findMinBacklogMicros(
      List<LoadInterval> intervals, long startSecond, long durationSeconds) {
    return intervals.stream()
        .filter(interval -> interval.epochSecond() >= startSecond)
        .filter(interval -> interval.epochSecond() < startSecond + durationSeconds)
        .mapToLong(LoadInterval::backlogMicros)
        .min()
        .orElse(0);
  }

  static String describeAll(List<BacklogGrowth> growths) {
    return JoinReport.formatLine(
        "backlog growth",
        "%s ms a second during the joins (control)",
        growths.stream().map(BacklogGrowth::describe).collect(Collectors.joining(", ")));
  }

  private String describe() {
    return "%s (%s)%s"
        .formatted(
            JoinReport.formatFigure(duringMillisPerSecond),
            JoinReport.formatFigure(controlMillisPerSecond),
            isBounded ? "" : " TOO FAST");
  }
}
