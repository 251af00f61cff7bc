package io.turnstile.server.sharing;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Decides for how long a node stops yielding after a client has used it. A single check of a new
 * replica costs the other nodes little, and a client that returns finds the replica current. Not
 * thread-safe.
 */
public final class ClientPresence {
  private static final long FIRST_RETENTION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long RECURRING_RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

  private OptionalLong lastUseNanos = OptionalLong.empty();
  private boolean isRecurring;

  /** Returns whether the node counts as having clients. */
  public boolean updatePresence(boolean isInUse, long nowNanos) {
    long idleNanos = lastUseNanos.isEmpty() ? Long.MAX_VALUE : nowNanos - lastUseNanos.getAsLong();
    if (!isInUse) {
      return idleNanos < (isRecurring ? RECURRING_RETENTION_NANOS : FIRST_RETENTION_NANOS);
    }
    if (idleNanos >= FIRST_RETENTION_NANOS) {
      isRecurring = idleNanos < RECURRING_RETENTION_NANOS;
    }
    lastUseNanos = OptionalLong.of(nowNanos);
    return true;
  }
}
