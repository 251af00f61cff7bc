package io.turnstile.snapshot.fetch;

import java.util.concurrent.TimeUnit;

/**
 * The time from one paced write to the next. By Little's law, if each of N joiners writes for Q/N
 * of the time, the disk's mean queue length is Q, and a commit's fsync waits only for that queue. A
 * fast disk needs a long queue for its rate, and empties it soon, so Q is inverse to the duration
 * of a write. Not thread-safe. See journal/shared-disk.md.
 */
final class WritePeriod {
  static final int MIN_QUEUE_LENGTH = 3;
  private static final int MAX_QUEUE_LENGTH = 12;

  /** Q times the mean duration of a write. */
  private static final double QUEUE_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(60);

  private static final int SAMPLES_PER_MEAN = 8;

  /** Bounds the pause after a write that measured a stall of the disk or of this process. */
  private static final long MAX_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long meanWriteNanos;

  /** Returns the period of a write that has waited {@code writeNanos} for the disk. */
  long recordWrite(long writeNanos, long joinerCount) {
    meanWriteNanos += (writeNanos - meanWriteNanos) / SAMPLES_PER_MEAN;
    double queueLength =
        Math.clamp(QUEUE_NANOS / Math.max(1, meanWriteNanos), MIN_QUEUE_LENGTH, MAX_QUEUE_LENGTH);
    return Math.min(MAX_PERIOD_NANOS, (long) ((double) (writeNanos * joinerCount) / queueLength));
  }
}
