package io.turnstile.server;

import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The rate and latency of the writes that commit on this node. Recording is wait-free. */
public final class WriteStatistics {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final Duration WINDOW = Duration.ofSeconds(3);

  /** The figures of the last few seconds, and the count since the process started. */
  public record Summary(long totalCount, long perSecond, double p99Millis) {}

  private record Interval(long startNanos, Histogram latencyMicros) {}

  private final Clock clock;
  private final Recorder recorder = new Recorder(SIGNIFICANT_DIGITS);
  private final Histogram totalLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Deque<Interval> intervals = new ArrayDeque<>();
  private long lastSampleNanos;

  public WriteStatistics(Clock clock) {
    this.clock = clock;
    lastSampleNanos = clock.getMonotonicNanos();
  }

  public void record(long latencyNanos) {
    recorder.recordValue(Math.max(0, latencyNanos / 1000));
  }

  /** Ends the current interval. Called periodically. */
  public synchronized void takeSample() {
    Histogram latencyMicros = recorder.getIntervalHistogram();
    totalLatencyMicros.add(latencyMicros);
    intervals.addLast(new Interval(lastSampleNanos, latencyMicros));
    lastSampleNanos = clock.getMonotonicNanos();
    while (intervals.size() > 1
        && lastSampleNanos - intervals.getFirst().startNanos() > WINDOW.toNanos()) {
      intervals.removeFirst();
    }
  }

  public synchronized Summary getSummary() {
    if (intervals.isEmpty()) {
      return new Summary(0, 0, 0);
    }
    Histogram window = getRecentLatencyMicros();
    double seconds = Math.max(1, lastSampleNanos - intervals.getFirst().startNanos()) / 1e9;
    return new Summary(
        totalLatencyMicros.getTotalCount(),
        Math.round(window.getTotalCount() / seconds),
        window.getValueAtPercentile(99) / 1000.0);
  }

  synchronized Histogram getRecentLatencyMicros() {
    var window = new Histogram(SIGNIFICANT_DIGITS);
    intervals.forEach(interval -> window.add(interval.latencyMicros()));
    return window;
  }

  /** Returns a copy of all latencies since the process started. */
  public synchronized Histogram getTotalLatencyMicros() {
    return totalLatencyMicros.copy();
  }
}
