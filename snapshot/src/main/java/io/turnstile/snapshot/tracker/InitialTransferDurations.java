package io.turnstile.snapshot.tracker;

import java.util.concurrent.TimeUnit;

/**
 * How long a source's large initial transfers take, from their grant until their receiver reports
 * them. All its snapshots share this, as they share its link. Not thread-safe.
 */
public final class InitialTransferDurations {
  /** A receiver's request has failed by then. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(25);

  private static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Negative before the first initial transfer is reported. */
  private long averageNanos = -1;

  private long latestNanos;

  void recordDuration(long durationNanos) {
    long sampleNanos = Math.min(durationNanos, MAX_TIMEOUT_NANOS);
    latestNanos = sampleNanos;
    averageNanos = averageNanos < 0 ? sampleNanos : averageNanos + (sampleNanos - averageNanos) / 8;
  }

  public void clearDurations() {
    averageNanos = -1;
  }

  /** Returns the age at which an initial transfer that is still being fetched counts as late. */
  long getTimeoutNanos() {
    return averageNanos < 0 ? MAX_TIMEOUT_NANOS : Math.min(4 * averageNanos, MAX_TIMEOUT_NANOS);
  }

  /**
   * Returns how many initial transfers each of several joiners may await, so that none times out in
   * the link's queue.
   */
  int getMaxWindowSize() {
    if (averageNanos < 0) {
      return 2;
    }
    // The average lags behind a queue that is building up.
    long durationNanos = Math.max(averageNanos, latestNanos);
    return durationNanos > SATURATION_NANOS
        ? 1
        : durationNanos > SATURATION_NANOS / 2 ? 2 : Integer.MAX_VALUE;
  }
}
