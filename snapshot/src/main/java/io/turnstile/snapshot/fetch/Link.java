package io.turnstile.snapshot.fetch;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A receiver's requests to one source or relay, and whether that node is healthy. */
final class Link {

  /** One connection carries a fraction of what a machine can, so a busy link uses several. */
  private static final int REQUESTS_PER_CONNECTION = 4;

  private static final int MAX_CONNECTION_COUNT = 32;

  private static final long MIN_RELAY_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RELAY_SUSPENSION_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final long MIN_UNKNOWN_RELAY_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than two timeouts of a chunk request. */
  private static final long MAX_PROBE_DURATION_NANOS = TimeUnit.SECONDS.toNanos(45);

  private final int[] connectionRequestCounts = new int[MAX_CONNECTION_COUNT];

  private int requestCount;
  private int overdueCount;
  private long suspendedUntilNanos;
  private long relaySuspendedUntilNanos;
  private long relaySuspensionNanos = MIN_RELAY_SUSPENSION_NANOS;
  private long unknownRelaySuspensionNanos = MIN_UNKNOWN_RELAY_SUSPENSION_NANOS;

  /** Whether the node has failed as a source since it last sent an intact chunk. */
  private boolean hasSourceFailures;

  private long firstSourceFailureNanos;
  private long lastSourceFailureNanos;

  /** Whether a request to it as a source got no answer, since it last sent an intact chunk. */
  private boolean hasLostRequests;

  private long firstLostRequestNanos;
  private long lastLostRequestNanos;

  Link(long nowNanos) {
    suspendedUntilNanos = nowNanos;
    relaySuspendedUntilNanos = nowNanos;
  }

  int getRequestCount() {
    return requestCount;
  }

  /**
   * Returns whether the node is neither slow nor suspended, so that its chunks can be counted on.
   */
  boolean isHealthy(long nowNanos) {
    return isHealthyAsSource(nowNanos) && nowNanos - relaySuspendedUntilNanos >= 0;
  }

  /** A node that has restarted fails as a relay, but can be the source of a new snapshot. */
  boolean isHealthyAsSource(long nowNanos) {
    return overdueCount == 0 && nowNanos - suspendedUntilNanos >= 0;
  }

  /** Returns the index of the first connection that is not full, or else of the least loaded. */
  int startRequest(int maxConnectionCount) {
    int connectionIndex = 0;
    for (int i = 1;
        i < Math.min(maxConnectionCount, MAX_CONNECTION_COUNT)
            && connectionRequestCounts[connectionIndex] >= REQUESTS_PER_CONNECTION;
        i++) {
      if (connectionRequestCounts[i] < connectionRequestCounts[connectionIndex]) {
        connectionIndex = i;
      }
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
    if (nowNanos - relaySuspendedUntilNanos >= 0) {
      relaySuspendedUntilNanos = nowNanos + relaySuspensionNanos;
      relaySuspensionNanos = Math.min(2 * relaySuspensionNanos, MAX_RELAY_SUSPENSION_NANOS);
    }
  }

  /**
   * Like {@link #suspendAfterRelayFailure}, for a holder that is not in the membership view. It has
   * been removed, or has just registered, so the first suspension is short.
   */
  void suspendUnknownRelay(long nowNanos) {
    if (nowNanos - relaySuspendedUntilNanos >= 0) {
      relaySuspendedUntilNanos = nowNanos + unknownRelaySuspensionNanos;
      unknownRelaySuspensionNanos =
          Math.min(2 * unknownRelaySuspensionNanos, MAX_RELAY_SUSPENSION_NANOS);
    }
  }

  /** Records that the node, as a source, has failed a chunk request or sent a damaged chunk. */
  void recordSourceFailure(long nowNanos) {
    firstSourceFailureNanos = hasSourceFailures ? firstSourceFailureNanos : nowNanos;
    lastSourceFailureNanos = nowNanos;
    hasSourceFailures = true;
  }

  void clearSourceFailures() {
    hasSourceFailures = false;
    hasLostRequests = false;
  }

  /** Records that a request to the node, as a source, has timed out or lost its connection. */
  void recordLostRequest(long nowNanos) {
    firstLostRequestNanos = hasLostRequests ? firstLostRequestNanos : nowNanos;
    lastLostRequestNanos = nowNanos;
    hasLostRequests = true;
  }

  /** Returns whether requests keep being lost. After a single reset, a chunk arrives sooner. */
  boolean needsProbe(long nowNanos) {
    return hasLostRequests
        && nowNanos - firstLostRequestNanos >= PROBE_DELAY_NANOS
        && nowNanos - lastLostRequestNanos < MAX_PROBE_DURATION_NANOS;
  }

  /**
   * Returns for how long after {@code sinceNanos} requests were lost while {@code probe} succeeded.
   */
  long getLossSpanNanos(long sinceNanos, LinkProbe probe) {
    long startNanos = firstLostRequestNanos - sinceNanos > 0 ? firstLostRequestNanos : sinceNanos;
    return hasLostRequests ? probe.getCoveredNanos(startNanos, lastLostRequestNanos) : 0;
  }

  /**
   * Returns whether requests have kept being lost for {@code duration} after {@code sinceNanos}.
   */
  boolean hasLostRequestsFor(Duration duration, long sinceNanos) {
    return hasLostRequests
        && Math.min(lastLostRequestNanos - firstLostRequestNanos, lastLostRequestNanos - sinceNanos)
            >= duration.toNanos();
  }

  /** Returns for how long after {@code sinceNanos} the node has kept failing as a source. */
  long getFailureSpanNanos(long sinceNanos) {
    return hasSourceFailures
        ? Math.min(
            lastSourceFailureNanos - firstSourceFailureNanos, lastSourceFailureNanos - sinceNanos)
        : 0;
  }

  void recordSuccess() {
    relaySuspensionNanos = MIN_RELAY_SUSPENSION_NANOS;
  }

  /**
   * Avoids a slow relay, but not as a source, which has no alternative. A pause of this process
   * makes every relay look slow.
   */
  void suspendRelayUntil(long deadlineNanos) {
    relaySuspendedUntilNanos = Math.max(relaySuspendedUntilNanos, deadlineNanos);
  }

  void suspendUntil(long deadlineNanos) {
    suspendedUntilNanos = Math.max(suspendedUntilNanos, deadlineNanos);
  }
}
