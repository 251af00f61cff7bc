package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.CopyLimits;
import java.util.concurrent.TimeUnit;

/**
 * How many chunk requests a joiner keeps outstanding: enough to fill its link and disk, and few
 * enough that the tail does not queue behind them. It also decides when a request is overdue, by
 * comparison with the others, so that a joiner on a slow link does not avoid its peers.
 */
final class RequestWindow {
  private static final int MIN_SIZE = 2;
  private static final int MAX_SIZE = 96;

  /** Lets a small window reach another holder, although all requests to one are overdue. */
  private static final int SPARE_REQUEST_COUNT = 8;

  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int maxSize;
  private int size = 4;
  private long averageLatencyNanos = MIN_OVERDUE_NANOS / 4;
  private int activeCount;
  private int overdueCount;

  RequestWindow(CopyLimits limits) {
    // Overdue requests can add as many buffers again.
    maxSize =
        Math.clamp(
            (limits.bufferBytes() / limits.chunkSizeBytes() - SPARE_REQUEST_COUNT) / 2,
            size,
            MAX_SIZE);
  }

  /**
   * One claim takes at most a quarter of the window, which is all that a silent source can hold.
   */
  int getClaimableCount() {
    int freeCount = getFreeCount();
    return freeCount < Math.ceilDiv(size, 8) ? 0 : Math.min(freeCount, Math.ceilDiv(size, 4));
  }

  /** {@code chunkCount} is negative when the claim is answered. */
  void addClaimedChunks(int chunkCount) {
    activeCount += chunkCount;
  }

  int getSize() {
    return size;
  }

  /** Overdue requests leave the window, so that a slow peer cannot fill it, but are bounded too. */
  int getFreeCount() {
    return Math.min(
        size - activeCount, 2 * size + SPARE_REQUEST_COUNT - activeCount - overdueCount);
  }

  long getOverdueNanos() {
    return Math.max(MIN_OVERDUE_NANOS, 4 * averageLatencyNanos);
  }

  void startRequest() {
    activeCount++;
  }

  void markRequestOverdue() {
    activeCount--;
    overdueCount++;
  }

  void endRequest(boolean wasOverdue) {
    if (wasOverdue) {
      overdueCount--;
    } else {
      activeCount--;
    }
  }

  void recordLatency(long latencyNanos) {
    averageLatencyNanos += (Math.min(latencyNanos, getOverdueNanos()) - averageLatencyNanos) / 8;
    size = Math.clamp(size + (latencyNanos <= TARGET_LATENCY_NANOS ? 1L : -1L), MIN_SIZE, maxSize);
  }
}
