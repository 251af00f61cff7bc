package io.turnstile.sequencer;

/**
 * Chooses how long the sequencer and the origins let work accumulate. Waiting saves packets and
 * wake-ups and costs latency, so it is a fraction of the measured commit latency, and vanishes with
 * the load. See journal/commit-path.md. Owned by the sequencer's event loop.
 */
final class Pacing {
  private static final int BATCHES_PER_COMMIT_LATENCY = 3;

  /** Each batch costs every busy origin a reply and an apply, also where the network is fast. */
  private static final long INTERVAL_NANOS_PER_BUSY_ORIGIN = 50_000;

  private static final long MAX_BATCH_INTERVAL_NANOS = 2_500_000;
  private static final long MAX_CALL_INTERVAL_NANOS = 4_000_000;

  /** After a batch with fewer records the interval is shorter, in proportion. */
  private static final int FULL_INTERVAL_RECORD_COUNT = 8;

  /** All busy origins together send about this many calls for each batch. */
  private static final int CALLS_PER_BATCH = 8;

  private static final int SMOOTHING_SAMPLE_COUNT = 64;

  private long commitLatencyNanos;
  private int busyOriginCount;

  /** Records the time from a batch's proposal to its commit. */
  void addCommitLatency(long latencyNanos) {
    long boundedNanos =
        Math.min(latencyNanos, 2 * BATCHES_PER_COMMIT_LATENCY * MAX_BATCH_INTERVAL_NANOS);
    commitLatencyNanos += (boundedNanos - commitLatencyNanos) / SMOOTHING_SAMPLE_COUNT;
  }

  void setBusyOriginCount(int count) {
    busyOriginCount = count;
  }

  /** Returns the least time from a batch of {@code recordCount} records to the next. */
  long getBatchIntervalNanos(int recordCount) {
    return getFullIntervalNanos()
        * Math.min(recordCount, FULL_INTERVAL_RECORD_COUNT)
        / FULL_INTERVAL_RECORD_COUNT;
  }

  /** Returns the least time between two calls of an origin that awaits replies. */
  long getCallIntervalNanos() {
    return Math.min(
        getFullIntervalNanos() * busyOriginCount / CALLS_PER_BATCH, MAX_CALL_INTERVAL_NANOS);
  }

  private long getFullIntervalNanos() {
    return Math.min(
        Math.max(
            commitLatencyNanos / BATCHES_PER_COMMIT_LATENCY,
            busyOriginCount * INTERVAL_NANOS_PER_BUSY_ORIGIN),
        MAX_BATCH_INTERVAL_NANOS);
  }
}
