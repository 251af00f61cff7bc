package io.turnstile.subscriber.migration;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The end of {@code timeout}, on the monotonic clock. */
record Deadline(long startNanos, Duration timeout) {
  /** Lets a server's own {@code lock_timeout} report first, because that names the cause. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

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

  /**
   * Runs {@code call} in another thread, and fails shortly after the deadline. The caller must then
   * close the connections on which {@code call} is blocked.
   */
  <T> T callBeforeEnd(String operationName, Supplier<T> call) {
    long timeoutMillis = Math.max(0, getRemainingTime().plus(RESPONSE_TIMEOUT).toMillis());
    try {
      return CompletableFuture.supplyAsync(call, Thread.ofPlatform().daemon()::start)
          .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw switch (e.getCause()) {
        case TimeoutException _ ->
            new SqlException(
                SqlState.CONNECTION_FAILURE,
                operationName + ": no result within timeoutMillis=" + timeout.toMillis());
        case RuntimeException cause -> cause;
        case null, default -> e;
      };
    }
  }
}
