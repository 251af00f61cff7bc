package io.turnstile.snapshot.source;

import java.util.concurrent.TimeUnit;

/**
 * How long a source's large seeds take, from their grant until their receiver reports them. All its
 * snapshots share this, as they share its link. Not thread-safe.
 */
final class SeedDurations {
  /** A receiver's request has failed by then. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(25);

  private static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Negative before the first seed is reported. */
  private long averageNanos = -1;

  void recordDuration(long durationNanos) {
    long sampleNanos = Math.min(durationNanos, MAX_TIMEOUT_NANOS);
    averageNanos = averageNanos < 0 ? sampleNanos : averageNanos + (sampleNanos - averageNanos) / 8;
  }

  void clearDurations() {
    averageNanos = -1;
  }

  /** Returns the age at which a seed that is still being fetched counts as late. */
  long getTimeoutNanos() {
    return averageNanos < 0 ? MAX_TIMEOUT_NANOS : Math.min(4 * averageNanos, MAX_TIMEOUT_NANOS);
  }

  /** Returns whether seeds queue on the link, so that more of them would only time out. */
  boolean isLinkSaturated() {
    return averageNanos > SATURATION_NANOS;
  }
}
