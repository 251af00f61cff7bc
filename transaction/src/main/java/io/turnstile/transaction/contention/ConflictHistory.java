package io.turnstile.transaction.contention;

import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The conflicts that one client has lost in a row. Thread-safe. */
public final class ConflictHistory {
  /**
   * A transaction that has lost a deadlock, and has not committed since.
   *
   * @param statementIds the statements by which a retry is recognized
   */
  record DeadlockVictim(long firstAttemptId, Set<Long> statementIds, long lastFailureNanos) {}

  private final LongPredicate isLockable;
  private volatile @Nullable DeadlockVictim deadlockVictim;
  private volatile LostAttempts lostAttempts = LostAttempts.NONE;

  /** When the last of {@link #lostAttempts} ended; meaningless if there are none. */
  private volatile long lastLossNanos;

  /**
   * {@code isLockable} is false for a relation ID whose writers a transaction itself may wait for.
   */
  public ConflictHistory(LongPredicate isLockable) {
    this.isLockable = isLockable;
  }

  public LongPredicate getLockablePredicate() {
    return isLockable;
  }

  LostAttempts getLostAttempts() {
    return lostAttempts;
  }

  void setLostAttempts(LostAttempts attempts) {
    lostAttempts = attempts;
  }

  @Nullable DeadlockVictim getDeadlockVictim() {
    return deadlockVictim;
  }

  void setDeadlockVictim(@Nullable DeadlockVictim victim) {
    deadlockVictim = victim;
  }

  long getLastLossNanos() {
    return lastLossNanos;
  }

  void setLastLossNanos(long timeNanos) {
    lastLossNanos = timeNanos;
  }
}
