package io.turnstile.backup;

import io.turnstile.server.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the status of each of {@code --endpoints} without blocking the caller. Not thread-safe.
 */
final class EndpointPoller {
  private static final Logger logger = LoggerFactory.getLogger(EndpointPoller.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final ClusterEndpoints endpoints;
  private CompletableFuture<List<NodeStatus>> poll = CompletableFuture.completedFuture(List.of());
  private long nextPollNanos = System.nanoTime();

  EndpointPoller(ClusterEndpoints endpoints) {
    this.endpoints = endpoints;
  }

  /** Returns the answers of a completed poll once, or else none. Starts the next poll if due. */
  List<NodeStatus> takeStatuses() {
    if (!poll.isDone()) {
      return List.of();
    }
    List<NodeStatus> statuses = poll.join();
    if (System.nanoTime() - nextPollNanos >= 0) {
      nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
      poll = CompletableFuture.supplyAsync(this::fetchStatuses, Thread::startVirtualThread);
    } else {
      poll = CompletableFuture.completedFuture(List.of());
    }
    return statuses;
  }

  private List<NodeStatus> fetchStatuses() {
    try {
      return endpoints.fetchStatuses();
    } catch (RuntimeException e) {
      logger.debug("Cannot check --endpoints: {}", e.toString());
      return List.of();
    }
  }
}
