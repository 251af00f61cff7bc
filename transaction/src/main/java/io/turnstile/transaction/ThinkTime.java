package io.turnstile.transaction;

import java.util.OptionalLong;

/**
 * Measures the time between two waits of a client's transactions, such as for a lock and for a
 * commit. Thread-safe.
 */
public final class ThinkTime {
  private volatile OptionalLong startNanos = OptionalLong.empty();

  /** Follows a wait. */
  public void startAt(long nowNanos) {
    startNanos = OptionalLong.of(nowNanos);
  }

  /** Returns the time since the client's last wait, or empty before the first. */
  public OptionalLong measureUntil(long nowNanos) {
    OptionalLong start = startNanos;
    return start.isEmpty() ? start : OptionalLong.of(nowNanos - start.getAsLong());
  }
}
