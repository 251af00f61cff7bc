package io.turnstile.transaction.contention;

import java.util.function.LongPredicate;

/** The conflicts that one client has lost in a row. Thread-safe. */
public final class ConflictHistory {
  private final LongPredicate isLockable;
  private volatile LostAttempts lostAttempts = LostAttempts.NONE;

  /** When the last of {@link #lostAttempts} ended; meaningless if there are none. */
  private volatile long lastLossNanos;

  /**
   * {@code isLockable} is false for a relation ID whose writers a transaction itself may wait for.
   */
  public ConflictHistory(LongPredicate isLockable) {
    this.isLockable = isLockable;
  }

  LongPredicate getLockablePredicate() {
    return isLockable;
  }

  LostAttempts getLostAttempts() {
    return lostAttempts;
  }

  void setLostAttempts(LostAttempts attempts) {
    lostAttempts = attempts;
  }

  long getLastLossNanos() {
    return lastLossNanos;
  }

  void setLastLossNanos(long timeNanos) {
    lastLossNanos = timeNanos;
  }
}
