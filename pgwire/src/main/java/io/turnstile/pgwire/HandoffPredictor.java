package io.turnstile.pgwire;

import io.turnstile.runtime.BlockingHook;

/**
 * Hands off before a prepared statement that has lately always done so. That spares the queue its
 * first part, and the statement a failed cache-only read, which costs as much as the handoff. See
 * journal/statement-scheduler.md. Not thread-safe.
 */
final class HandoffPredictor {
  private static final int MIN_HANDOFF_COUNT = 2;

  /** After this many predictions, one execution tests whether they still hold. */
  private static final int PREDICTIONS_PER_TEST = 15;

  /** How many consecutive tests have handed off, up to {@link #MIN_HANDOFF_COUNT}. */
  private int handoffCount;

  private int remainingPredictionCount;
  private boolean isTesting;

  void startExecution() {
    if (remainingPredictionCount > 0) {
      remainingPredictionCount--;
      BlockingHook.prepareToBlock();
    }
    isTesting = BlockingHook.isThreadShared();
  }

  void finishExecution() {
    if (isTesting) {
      handoffCount =
          BlockingHook.isThreadShared() ? 0 : Math.min(handoffCount + 1, MIN_HANDOFF_COUNT);
      remainingPredictionCount = handoffCount == MIN_HANDOFF_COUNT ? PREDICTIONS_PER_TEST : 0;
    }
  }
}
