package io.turnstile.storage;

import io.turnstile.log.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** Futures that complete when a position is reached. Thread-safe. */
final class PositionWaiters {
  private record Waiter(long position, CompletableFuture<Void> future) {}

  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::position));

  /** -1 while no position counts as reached. */
  private volatile long reachedPosition = -1;

  CompletableFuture<Void> waitUntilReached(LogPosition position) {
    if (position.value() > reachedPosition) {
      synchronized (this) {
        if (position.value() > reachedPosition) {
          var future = new CompletableFuture<Void>();
          waiters.add(new Waiter(position.value(), future));
          return future;
        }
      }
    }
    return CompletableFuture.allOf();
  }

  void advanceTo(LogPosition position) {
    List<Waiter> reachedWaiters = new ArrayList<>();
    synchronized (this) {
      reachedPosition = position.value();
      while (!waiters.isEmpty() && waiters.element().position() <= position.value()) {
        reachedWaiters.add(waiters.remove());
      }
    }
    reachedWaiters.forEach(waiter -> waiter.future().complete(null));
  }

  /** Makes later calls wait for the next {@link #advanceTo}. */
  synchronized void reset() {
    reachedPosition = -1;
  }

  /** Drops the waiters that their callers have cancelled or timed out. */
  synchronized void removeCompleted() {
    waiters.removeIf(waiter -> waiter.future().isDone());
  }

  void failAll(RuntimeException failure) {
    List<Waiter> failedWaiters;
    synchronized (this) {
      failedWaiters = List.copyOf(waiters);
      waiters.clear();
    }
    failedWaiters.forEach(waiter -> waiter.future().completeExceptionally(failure));
  }
}
