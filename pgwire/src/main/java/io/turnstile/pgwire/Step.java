package io.turnstile.pgwire;

import org.jspecify.annotations.Nullable;

/**
 * A repeatable part of a transaction. A step that has requested a snapshot or submitted a commit
 * returns its remainder, so that the connection can wait for the result without a thread.
 */
interface Step {
  /** Returns the remainder, or null at the end. */
  @Nullable Step run();

  static Step createFinal(Runnable action) {
    return () -> {
      action.run();
      return null;
    };
  }
}
