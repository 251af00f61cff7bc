package io.turnstile.workload.benchmark;

import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.load.LoadSummary;
import java.time.Duration;
import java.util.List;

/** Epoch seconds; the end is exclusive. */
public record TimeRange(long startSecond, long endSecond) {
  static TimeRange create(long startSecond, Duration duration) {
    return new TimeRange(startSecond, startSecond + duration.toSeconds());
  }

  LoadSummary summarize(List<LoadInterval> intervals) {
    return LoadSummary.summarize(intervals, startSecond, endSecond);
  }
}
