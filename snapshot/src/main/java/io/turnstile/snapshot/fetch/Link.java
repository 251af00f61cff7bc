package io.turnstile.snapshot.fetch;

import java.util.concurrent.TimeUnit;

/** A receiver's requests to one source or relay, and whether that node is healthy. */
final class Link {

  /** One connection carries a fraction of what a machine can, so a busy link uses several. */
  private static final int REQUESTS_PER_CONNECTION = 4;

  private static final int MAX_CONNECTION_COUNT = 4;

  private static final long MIN_RELAY_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RELAY_SUSPENSION_NANOS = TimeUnit.HOURS.toNanos(1);

  private final int[] connectionRequestCounts = new int[MAX_CONNECTION_COUNT];

  private int requestCount;
  private int overdueCount;
  private long suspendedUntilNanos;
  private long relaySuspensionNanos = MIN_RELAY_SUSPENSION_NANOS;

  Link(long nowNanos) {
    suspendedUntilNanos = nowNanos;
  }

  int getRequestCount() {
    return requestCount;
  }

  /**
   * Returns whether the node is neither slow nor suspended, so that its chunks can be counted on.
   */
  boolean isHealthy(long nowNanos) {
    return overdueCount == 0 && nowNanos - suspendedUntilNanos >= 0;
  }

  /** Returns the index of the connection that the request uses. */
  int startRequest() {
    int connectionIndex = 0;
    while (connectionIndex < connectionRequestCounts.length - 1
        && connectionRequestCounts[connectionIndex] >= REQUESTS_PER_CONNECTION) {
      connectionIndex++;
    }
    connectionRequestCounts[connectionIndex]++;
    requestCount++;
    return connectionIndex;
  }

  void markRequestOverdue() {
    overdueCount++;
  }

  void endRequest(int connectionIndex, boolean wasOverdue) {
    connectionRequestCounts[connectionIndex]--;
    requestCount--;
    overdueCount -= wasOverdue ? 1 : 0;
  }

  /**
   * Suspends a relay for twice as long after each failure in a row. A source sends a chunk again
   * only while the receiver avoids all of its holders at once, and trying them can take any time.
   */
  void suspendAfterRelayFailure(long nowNanos) {
    // Requests that were in flight together count as one failure.
    if (nowNanos - suspendedUntilNanos >= 0) {
      suspendUntil(nowNanos + relaySuspensionNanos);
      relaySuspensionNanos = Math.min(2 * relaySuspensionNanos, MAX_RELAY_SUSPENSION_NANOS);
    }
  }

  void recordSuccess() {
    relaySuspensionNanos = MIN_RELAY_SUSPENSION_NANOS;
  }

  void suspendUntil(long deadlineNanos) {
    suspendedUntilNanos = Math.max(suspendedUntilNanos, deadlineNanos);
  }
}
