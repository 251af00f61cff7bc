package io.turnstile.consensus.core;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Suspends a node after a long pause, until its address is known to still lead to this process. An
 * operator may have taken the machine for dead, and started a copy of its directory there.
 */
public final class PauseGuard {
  /** Less than it takes to notice a failure, move an address and start a process. */
  private static final Duration MIN_PAUSE = Duration.ofSeconds(5);

  private final Clock clock;
  private final EventLoop loop;
  private final Supplier<CompletableFuture<?>> addressCheck;
  private volatile long lastTickNanos;
  private volatile int pendingCheckCount;

  public PauseGuard(Clock clock, EventLoop loop, Supplier<CompletableFuture<?>> addressCheck) {
    this.clock = clock;
    this.loop = loop;
    this.addressCheck = addressCheck;
    lastTickNanos = clock.getMonotonicNanos();
  }

  /** Any thread may call it. It holds from the end of a pause on, also before the next tick. */
  boolean isSuspended() {
    return isTickOverdue() || pendingCheckCount > 0;
  }

  void onTick() {
    if (isTickOverdue()) {
      addPendingChecks(1);
      loop.onCompletion(addressCheck.get(), _ -> addPendingChecks(-1), _ -> addPendingChecks(-1));
    }
    lastTickNanos = clock.getMonotonicNanos();
  }

  private void addPendingChecks(int count) {
    int previousCount = pendingCheckCount;
    pendingCheckCount = previousCount + count;
  }

  private boolean isTickOverdue() {
    return clock.getMonotonicNanos() - lastTickNanos > MIN_PAUSE.toNanos();
  }
}
