package io.turnstile.transaction.client;

import io.turnstile.runtime.Clock;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits how long {@link CommitClient} sends an operation again whose sessions keep ending. Owned
 * by the origin's event loop.
 */
final class ResendLimit {
  /**
   * An operation that has lost this many sessions is sent again only within {@link
   * CommitClient#RECOVERY_TIMEOUT} of the first loss.
   */
  private static final int MAX_LOST_SESSION_COUNT = 4;

  /**
   * The lost sessions of a commit that was refused as stale, which its next submission inherits.
   *
   * @param elapsedNanos the time since the first loss, without the transmissions that got a reply
   *     and the refreshes that followed them
   */
  private record SessionLosses(
      int count, long firstLossTerm, long elapsedNanos, long refusalNanos) {}

  private final Clock clock;

  /** An entry lasts from a refusal to the transaction's next commit, or to its expiry. */
  private final Map<Long, SessionLosses> sessionLossesByTransactionId = new HashMap<>();

  ResendLimit(Clock clock) {
    this.clock = clock;
  }

  /**
   * A new term can refuse a resent commit as stale, which must not reset its limit: the commit's
   * replication may end every term. A refusal without a change of the term resets it.
   */
  void saveSessionLosses(PendingOperation pending, long sessionTerm) {
    if (pending.lostSessionCount > 0
        && pending.hasWrites()
        && pending.firstSessionLossTerm != sessionTerm) {
      sessionLossesByTransactionId.put(
          pending.getTransactionId(),
          new SessionLosses(
              pending.lostSessionCount,
              pending.firstSessionLossTerm,
              pending.waitingSinceNanos - pending.firstSessionLossNanos,
              clock.getMonotonicNanos()));
    }
  }

  void restoreSessionLosses(PendingOperation pending) {
    if (!sessionLossesByTransactionId.isEmpty() && pending.hasWrites()) {
      SessionLosses losses = sessionLossesByTransactionId.remove(pending.getTransactionId());
      if (losses != null) {
        pending.lostSessionCount = losses.count();
        pending.firstSessionLossTerm = losses.firstLossTerm();
        pending.firstSessionLossNanos = pending.waitingSinceNanos - losses.elapsedNanos();
      }
    }
  }

  boolean hasExhaustedRetries(PendingOperation pending) {
    return pending.hasOutcome()
        && pending.lostSessionCount >= MAX_LOST_SESSION_COUNT
        && clock.getMonotonicNanos() - pending.firstSessionLossNanos
            > CommitClient.RECOVERY_TIMEOUT.toNanos();
  }

  void failExhausted(PendingOperation pending) {
    pending.outcome.completeExceptionally(
        new TransactionException(
            Reason.NOT_SERVING,
            "a request of sizeBytes=%d got no reply from a sequencer in sessionCount=%d sessions"
                .formatted(pending.messageBytes, pending.lostSessionCount)));
  }

  /** Forgets the losses of the commits that were refused before {@code oldestNanos}. */
  void expireSessionLosses(long oldestNanos) {
    sessionLossesByTransactionId
        .values()
        .removeIf(losses -> losses.refusalNanos() - oldestNanos < 0);
  }
}
