package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.CopyLimits;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How many chunk requests a joiner keeps outstanding: enough to fill its link and disk, and few
 * enough that the tail does not queue behind them. It also decides when a request is overdue, by
 * comparison with the others, so that a joiner on a slow link does not avoid its peers. See
 * journal/bulk-path.md.
 */
final class RequestWindow {
  private static final int MIN_SIZE = 2;
  private static final int MAX_SIZE = 1024;

  /** Keeps the links to twenty peers busy. Only a long round trip needs more. */
  private static final int BASE_SIZE = 96;

  /**
   * A chunk's claim, request and report take three round trips, and the tracker lets the source
   * fill a third of the window. The rest lets the rate grow.
   */
  private static final int ROUND_TRIPS_PER_WINDOW = 12;

  /** Lets the window quadruple with each of its own cycles, while chunks arrive promptly. */
  private static final int MAX_GROWTH_PER_CHUNK = 3;

  private static final int MIN_CONNECTION_COUNT = 4;

  /** A connection takes ten round trips to reach its rate, so they are opened for at least this. */
  private static final int EXPECTED_CHUNKS_PER_SECOND = 600;

  /** A fraction of what the two threads of a connection can read, encrypt and decrypt. */
  private static final int CHUNKS_PER_CONNECTION_SECOND = 256;

  /** After a short grant, the next claim waits while about this many chunks arrive. */
  private static final int CHUNKS_PER_SHORT_GRANT = 12;

  private static final double MAX_SHORT_GRANT_DELAY_SECONDS = 0.04;
  private static final double RATE_TIME_CONSTANT_SECONDS = 0.2;

  /** Lets a small window reach another holder, although all requests to one are overdue. */
  private static final int EXTRA_REQUEST_COUNT = 8;

  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the active and overdue requests together, because each can take a buffer. */
  private final int bufferCount;

  private final int maxSize;
  private double chunksPerSecond;

  private double roundTripSeconds;
  private int arrivedCount;
  private long lastEstimateNanos;
  private int size = 4;
  private long averageLatencyNanos = MIN_OVERDUE_NANOS / 4;
  private int activeCount;
  private int overdueCount;

  RequestWindow(CopyLimits limits, long nowNanos) {
    bufferCount =
        Math.clamp(
            limits.bufferBytes() / limits.chunkSizeBytes(),
            2 * size + EXTRA_REQUEST_COUNT,
            Integer.MAX_VALUE);
    // Overdue requests keep as many buffers again, up to the base size.
    int usableCount = bufferCount - EXTRA_REQUEST_COUNT;
    maxSize = Math.min(MAX_SIZE, Math.max(usableCount / 2, usableCount - BASE_SIZE));
    lastEstimateNanos = nowNanos;
  }

  /** Updates the estimate of the rate. {@code roundTripNanos} must exclude any time in queues. */
  void updateEstimate(long roundTripNanos, long nowNanos) {
    double elapsedSeconds = (nowNanos - lastEstimateNanos) / 1e9;
    chunksPerSecond =
        (chunksPerSecond * RATE_TIME_CONSTANT_SECONDS + arrivedCount)
            / (RATE_TIME_CONSTANT_SECONDS + elapsedSeconds);
    roundTripSeconds = roundTripNanos / 1e9;
    arrivedCount = 0;
    lastEstimateNanos = nowNanos;
  }

  /**
   * Returns how many connections one link may use. Each has one thread at either end, and sends at
   * most its socket buffer, by default under 4 MiB, in a round trip.
   */
  int getMaxConnectionCount() {
    double countForThreads = chunksPerSecond / CHUNKS_PER_CONNECTION_SECOND;
    double countForBuffers =
        Math.max(chunksPerSecond, EXPECTED_CHUNKS_PER_SECOND) * roundTripSeconds;
    return (int) Math.max(MIN_CONNECTION_COUNT, Math.max(countForThreads, countForBuffers));
  }

  /**
   * Returns the wait after a grant that was smaller than its claim, in which chunks reach peers.
   */
  Duration getShortGrantDelay() {
    double seconds =
        Math.min(MAX_SHORT_GRANT_DELAY_SECONDS, CHUNKS_PER_SHORT_GRANT / chunksPerSecond);
    return Duration.ofNanos((long) (seconds * 1e9));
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
        size - activeCount,
        Math.min(bufferCount, 2 * size + EXTRA_REQUEST_COUNT) - activeCount - overdueCount);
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
    arrivedCount++;
    int targetSize =
        (int) Math.max(BASE_SIZE, ROUND_TRIPS_PER_WINDOW * chunksPerSecond * roundTripSeconds);
    int maxGrowth =
        latencyNanos > TARGET_LATENCY_NANOS
            ? -1
            : Math.clamp(TARGET_LATENCY_NANOS / (latencyNanos + 1), 1, MAX_GROWTH_PER_CHUNK);
    size =
        Math.clamp((long) size + Math.clamp(targetSize - size, -1, maxGrowth), MIN_SIZE, maxSize);
  }
}
