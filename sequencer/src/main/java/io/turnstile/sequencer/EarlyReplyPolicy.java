package io.turnstile.sequencer;

import java.time.Duration;

/**
 * Decides whether origins count the majority themselves. That saves each commit one network hop,
 * and costs packets, and two hops for a strict read that meets such a commit. Safety does not
 * depend on the decision. See journal/origin-quorum.md. Owned by the sequencer's event loop.
 */
final class EarlyReplyPolicy {
  private static final int MAX_DELAY_SCORE = 64;
  private static final int FAST_BATCH_PENALTY = 4;

  private final long minQuorumDelayNanos;

  /** Rises while more than four in five batches wait that long for the followers. */
  private int delayScore = MAX_DELAY_SCORE / 2;

  /** See {@link SequencerConfiguration#minQuorumDelay}. */
  EarlyReplyPolicy(Duration minQuorumDelay) {
    minQuorumDelayNanos = minQuorumDelay.toNanos();
  }

  boolean shouldReplyEarly() {
    return minQuorumDelayNanos == 0 || delayScore > MAX_DELAY_SCORE / 2;
  }

  /** Records the time from a batch's fsync on this node to its commit. */
  void addQuorumDelay(long delayNanos) {
    int change = delayNanos >= minQuorumDelayNanos ? 1 : -FAST_BATCH_PENALTY;
    delayScore = Math.clamp(delayScore + change, 0, MAX_DELAY_SCORE);
  }
}
