package io.turnstile.changefeed.slot;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Waits that a cancel request or the end of the connection interrupts. */
final class Waits {
  private static final Duration CLUSTER_TIMEOUT = Duration.ofSeconds(30);

  private Waits() {}

  /** Cancels {@code future} unless it completes in time, which ends a request's retries. */
  static <T> T awaitCluster(CompletableFuture<T> future, ExecutionContext context) {
    try {
      return context
          .await(
              future
                  .thenApply(Optional::of)
                  .completeOnTimeout(
                      Optional.empty(), CLUSTER_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .orElseThrow(
              () ->
                  new SqlException(
                      SqlState.CANNOT_CONNECT_NOW,
                      "this node has not reached a majority within timeoutSeconds="
                          + CLUSTER_TIMEOUT.toSeconds()
                          + "; a change of a replication slot may still take effect"));
    } finally {
      future.cancel(false);
    }
  }

  static void sleep(Duration duration, ExecutionContext context) {
    context.await(
        new CompletableFuture<>()
            .completeOnTimeout(true, duration.toMillis(), TimeUnit.MILLISECONDS));
  }
}
