package io.turnstile.workload.load;

import io.turnstile.workload.Json;
import io.turnstile.workload.load.LoadInterval.Counter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Throughput and latency over consecutive seconds.
 *
 * @param refusedWriteCount writes that were rejected or timed out, and definitely did not commit
 * @param expiredWriteCount the refused writes that timed out in the backlog, before any attempt
 * @param serverErrorWriteCount the other refused writes, whose last attempt ended with an error
 * @param outOfOrderPerThousand a lower bound; see {@link CommitOrder}
 */
public record LoadSummary(
    int durationSeconds,
    double writesPerSecond,
    long minWritesPerSecond,
    double readsPerSecond,
    LatencySummary writeLatency,
    LatencySummary purchaseLatency,
    LatencySummary slowWriteLatency,
    LatencySummary readLatency,
    long refusedWriteCount,
    long expiredWriteCount,
    long serverErrorWriteCount,
    long unknownWriteCount,
    long failedReadCount,
    long retryCount,
    double outOfOrderPerThousand,
    double rowsPerWrite,
    double maxBacklogMillis,
    Map<String, Long> operationCounts) {

  /** Summarizes the seconds from {@code startSecond} to {@code endSecond} (exclusive). */
  public static LoadSummary summarize(
      List<LoadInterval> allIntervals, long startSecond, long endSecond) {
    List<LoadInterval> intervals =
        allIntervals.stream()
            .filter(
                interval ->
                    interval.epochSecond() >= startSecond && interval.epochSecond() < endSecond)
            .toList();
    var writeCounts = intervals.stream().mapToLong(LoadInterval::getWriteCount).summaryStatistics();
    double seconds = Math.max(1, intervals.size());
    double writeCount = (double) Math.max(1, writeCounts.getSum());
    Map<String, Long> operationCounts = new TreeMap<>();
    for (LoadInterval interval : intervals) {
      interval
          .operationCounts()
          .forEach((name, count) -> operationCounts.merge(name, count, Long::sum));
    }
    long serverErrorCount = sumCounter(intervals, Counter.SERVER_ERROR_WRITES);
    long expiredCount = sumCounter(intervals, Counter.EXPIRED_WRITES);
    return new LoadSummary(
        intervals.size(),
        Json.round(writeCounts.getSum() / seconds),
        intervals.isEmpty() ? 0 : writeCounts.getMin(),
        Json.round(intervals.stream().mapToLong(LoadInterval::getReadCount).sum() / seconds),
        LatencySummary.summarize(intervals, Category.WRITE),
        LatencySummary.summarize(intervals, Category.PURCHASE),
        LatencySummary.summarize(intervals, Category.SLOW_WRITE),
        LatencySummary.summarize(intervals, Category.READ),
        expiredCount + serverErrorCount,
        expiredCount,
        serverErrorCount,
        sumCounter(intervals, Counter.UNKNOWN_WRITES),
        sumCounter(intervals, Counter.FAILED_READS),
        sumCounter(intervals, Counter.RETRIES),
        Json.round(1000 * sumCounter(intervals, Counter.OUT_OF_ORDER_COMMITS) / writeCount),
        Json.round(sumCounter(intervals, Counter.WRITTEN_ROWS) / writeCount),
        intervals.stream().mapToLong(LoadInterval::backlogMicros).max().orElse(0) / 1000.0,
        operationCounts);
  }

  private static long sumCounter(List<LoadInterval> intervals, Counter counter) {
    return intervals.stream()
        .mapToLong(interval -> interval.counts().getOrDefault(counter, 0L))
        .sum();
  }

  public String describe() {
    boolean isReadOnly = writeLatency.count() == 0 && readLatency.count() > 0;
    return String.format(
        Locale.ROOT,
        "%,.0f writes/s, %,.0f reads/s, %s, %d retries, %d refused, %d unknown, backlog %.0f ms%s",
        writesPerSecond,
        readsPerSecond,
        (isReadOnly ? readLatency : writeLatency).describe(),
        retryCount,
        refusedWriteCount + failedReadCount,
        unknownWriteCount,
        maxBacklogMillis,
        refusedWriteCount == 0
            ? ""
            : " (refused writes: "
                + expiredWriteCount
                + " expired arrivals, "
                + serverErrorWriteCount
                + " server errors)");
  }
}
