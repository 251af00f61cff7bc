package io.turnstile.sql.ddl;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Lets only a few threads of a scan run while other transactions commit. A scan on all cores delays
 * each thread that a commit passes, whatever their priorities. See journal/sorted-index-build.md.
 * Thread-safe.
 */
final class ScanThrottle {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** The heartbeats of an idle cluster stay below this many records in an interval. */
  private static final int MIN_BUSY_RECORD_COUNT = 3;

  private final int throttledThreadCount;
  private final Semaphore permits;
  private volatile boolean isThrottled = true;

  // Guarded by this.
  private long samplePosition = -1;
  private long sampleNanos;

  ScanThrottle(int throttledThreadCount) {
    this.throttledThreadCount = throttledThreadCount;
    permits = new Semaphore(throttledThreadCount);
  }

  /** Returns how many of {@code threadCount} threads may run now. */
  int limitThreadCount(int threadCount) {
    return isThrottled ? Math.min(threadCount, throttledThreadCount) : threadCount;
  }

  /** Records the log position of a batch's snapshot. The scan itself commits nothing. */
  synchronized void recordPosition(long position, long nowNanos) {
    if (samplePosition >= 0) {
      if (nowNanos - sampleNanos < SAMPLE_INTERVAL.toNanos()) {
        return;
      }
      isThrottled = position - samplePosition >= MIN_BUSY_RECORD_COUNT;
    }
    samplePosition = position;
    sampleNanos = nowNanos;
  }

  /** Can wait for other threads' batches, which end soon after a cancellation. */
  <T> T runBatch(Supplier<T> batch) {
    if (!isThrottled) {
      return batch.get();
    }
    permits.acquireUninterruptibly();
    try {
      return batch.get();
    } finally {
      permits.release();
    }
  }
}
