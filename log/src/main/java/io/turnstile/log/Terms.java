package io.turnstile.log;

import java.util.concurrent.TimeUnit;

/** What the number of a term says about the history of the log. */
public final class Terms {
  /** The number of terms in one history. A forced recovery begins a new history. */
  public static final long RECOVERY_GAP = 1_000_000;

  private static final long NODE_ID_MODULUS = 1000;

  /** Keeps a clock that is centuries ahead from overflowing the term. */
  private static final long MAX_EPOCH_SECONDS = 8_000_000_000L;

  private Terms() {}

  /**
   * Returns a number that grows with each forced recovery. While it is constant, no committed
   * record is discarded and no position is reused.
   */
  public static long getRecoveryCount(long term) {
    return term / RECOVERY_GAP;
  }

  /**
   * Returns the first term of a history that begins on {@code sourceNodeId}. It is in a later
   * history than {@code highestKnownTerm}, whatever the clock reads.
   *
   * <p>The survivors may not know of an earlier recovery. The node ID and the time keep the two
   * numbers distinct, and {@link TermHistory} keeps either history from replacing the other.
   */
  public static long chooseRecoveryTerm(long highestKnownTerm, long epochMicros, int sourceNodeId) {
    long seconds =
        Math.max(
            getRecoveryCount(highestKnownTerm) / NODE_ID_MODULUS + 1,
            Math.min(TimeUnit.MICROSECONDS.toSeconds(epochMicros), MAX_EPOCH_SECONDS));
    return (seconds * NODE_ID_MODULUS + sourceNodeId % NODE_ID_MODULUS) * RECOVERY_GAP;
  }
}
