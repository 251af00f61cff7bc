package io.turnstile.server;

import io.turnstile.runtime.Clock;
import io.turnstile.transaction.Origin;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Notices a commit path that has stopped, whichever thread or connection is the cause. Thread-safe.
 */
final class CommitPathMonitor {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Clock clock;
  private final Origin origin;
  private CompletableFuture<Void> probe = CompletableFuture.allOf();

  /** The start of the first probe after the last successful one. */
  private long startNanos;

  CommitPathMonitor(Clock clock, Origin origin) {
    this.clock = clock;
    this.origin = origin;
  }

  /** Starts a probe, unless one is pending. */
  synchronized void startProbe() {
    if (origin.getNotServingReason().isPresent()) {
      probe = CompletableFuture.allOf();
    } else if (probe.isDone()) {
      if (!probe.isCompletedExceptionally()) {
        startNanos = clock.getMonotonicNanos();
      }
      probe = origin.probeCommitPath();
    }
  }

  synchronized Optional<String> findProblem() {
    Duration elapsed = Duration.ofNanos(clock.getMonotonicNanos() - startNanos);
    return probe.state() == Future.State.SUCCESS || elapsed.compareTo(TIMEOUT) <= 0
        ? Optional.empty()
        : Optional.of(
            "the commit path has not answered for waitMillis="
                + elapsed.toMillis()
                + "; check this node's connections to the sequencer, and its load");
  }
}
