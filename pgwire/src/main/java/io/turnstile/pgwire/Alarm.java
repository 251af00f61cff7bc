package io.turnstile.pgwire;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs an action at the earliest of the deadlines that were set since its last run. A deadline that
 * moves forward with each statement thus costs no timer operation. Thread-safe.
 */
final class Alarm {
  private final ScheduledExecutorService timer;
  private final Runnable action;

  /** At most one run is scheduled, for {@link #pendingDeadlineNanos}. */
  private @Nullable ScheduledFuture<?> pendingRun;

  private long pendingDeadlineNanos;
  private boolean isClosed;

  Alarm(ScheduledExecutorService timer, Runnable action) {
    this.timer = timer;
    this.action = action;
  }

  synchronized void setDeadline(long deadlineNanos) {
    if (!isClosed && (pendingRun == null || deadlineNanos - pendingDeadlineNanos < 0)) {
      cancel();
      pendingDeadlineNanos = deadlineNanos;
      pendingRun =
          timer.schedule(this::runAction, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  /** Has no effect on a run that has started. */
  synchronized void cancel() {
    if (pendingRun != null) {
      pendingRun.cancel(false);
      pendingRun = null;
    }
  }

  /** Cancels, and ignores later deadlines. */
  synchronized void close() {
    isClosed = true;
    cancel();
  }

  private void runAction() {
    cancel();
    action.run();
  }
}
