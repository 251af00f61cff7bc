package io.turnstile.transaction;

import java.util.OptionalLong;

/** Measures the time from a client's commit to its request for the next one. Thread-safe. */
public final class ThinkTime {
  private volatile OptionalLong lastCommitEndNanos = OptionalLong.empty();

  /** Returns the think time before this commit, or empty if it is the client's first. */
  public OptionalLong recordCommit(long startNanos, long endNanos) {
    OptionalLong previous = lastCommitEndNanos;
    lastCommitEndNanos = OptionalLong.of(endNanos);
    return previous.isEmpty() ? previous : OptionalLong.of(startNanos - previous.getAsLong());
  }
}
