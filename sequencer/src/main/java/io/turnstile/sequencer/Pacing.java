package io.turnstile.sequencer;

/**
 * Chooses how long the sequencer and the origins let work accumulate. Waiting saves packets and
 * wake-ups and costs latency, so it is a fraction of the measured commit latency, and vanishes with
 * the load. See journal/commit-path.md and journal/request-cost.md. Owned by the sequencer's event
 * loop.
 */
final class Pacing {
  private static final int BATCHES_PER_COMMIT_LATENCY = 3;

  /** Each batch costs every busy origin a reply and an apply, also where the network is fast. */
  private static final long MIN_INTERVAL_NANOS_PER_BUSY_ORIGIN = 50_000;

  private static final long MAX_INTERVAL_NANOS_PER_BUSY_ORIGIN = 150_000;

  /**
   * Up to that bound the interval follows the clients' think time. Clients that commit back to back
   * lose throughput with each delay, and others lose only that latency.
   */
  private static final int BATCHES_PER_THINK_TIME = 12;

  private static final long MAX_BATCH_INTERVAL_NANOS = 2_500_000;
  private static final long MAX_CALL_INTERVAL_NANOS = 4_000_000;

  /** After a batch with fewer records the interval is shorter, in proportion. */
  private static final int FULL_INTERVAL_RECORD_COUNT = 8;

  /** All busy origins together send about this many calls for each batch. */
  private static final int CALLS_PER_BATCH = 8;

  private static final int SMOOTHING_SAMPLE_COUNT = 64;

  private long commitLatencyNanos;
  private long thinkTimeNanos;
  private int busyOriginCount;

  /** Records the time from a batch's proposal to its commit. */
  void addCommitLatency(long latencyNanos) {
    long boundedNanos =
        Math.min(latencyNanos, 2 * BATCHES_PER_COMMIT_LATENCY * MAX_BATCH_INTERVAL_NANOS);
    commitLatencyNanos += (boundedNanos - commitLatencyNanos) / SMOOTHING_SAMPLE_COUNT;
  }

  /** Records what one call reports as its origin's mean think time. */
  void addThinkTime(long sampleNanos) {
    thinkTimeNanos += (sampleNanos - thinkTimeNanos) / SMOOTHING_SAMPLE_COUNT;
  }

  void setBusyOriginCount(int count) {
    busyOriginCount = count;
  }

  /** Returns the least time from a batch of {@code recordCount} records to the next. */
  long getBatchIntervalNanos(int recordCount) {
    return Math.max(
        getThinkIntervalNanos(),
        getLatencyIntervalNanos()
            * Math.min(recordCount, FULL_INTERVAL_RECORD_COUNT)
            / FULL_INTERVAL_RECORD_COUNT);
  }

  /** Returns the least time between two calls of an origin that awaits replies. */
  long getCallIntervalNanos() {
    return Math.min(
        getBatchIntervalNanos(FULL_INTERVAL_RECORD_COUNT) * busyOriginCount / CALLS_PER_BATCH,
        MAX_CALL_INTERVAL_NANOS);
  }

  private long getLatencyIntervalNanos() {
    return Math.min(
        Math.max(
            commitLatencyNanos / BATCHES_PER_COMMIT_LATENCY,
            busyOriginCount * MIN_INTERVAL_NANOS_PER_BUSY_ORIGIN),
        MAX_BATCH_INTERVAL_NANOS);
  }

  private long getThinkIntervalNanos() {
    return Math.min(
        thinkTimeNanos / BATCHES_PER_THINK_TIME,
        Math.min(busyOriginCount * MAX_INTERVAL_NANOS_PER_BUSY_ORIGIN, MAX_BATCH_INTERVAL_NANOS));
  }
}
