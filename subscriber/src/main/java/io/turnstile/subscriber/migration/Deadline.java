package io.turnstile.subscriber.migration;

import java.time.Duration;

/** The end of {@code timeout}, on the monotonic clock. */
record Deadline(long startNanos, Duration timeout) {
  static Deadline startTimeout(Duration timeout) {
    return new Deadline(System.nanoTime(), timeout);
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  Duration getRemainingTime() {
    return timeout.minus(getElapsedTime());
  }

  boolean hasPassed() {
    return !getRemainingTime().isPositive();
  }
}
