package io.turnstile.pgwire;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Runs an action at least once after each {@link #wakeUp}, and never on two threads at a time. Each
 * run sees the effects of the previous one. Thread-safe.
 */
final class SerialTask {
  private enum State {
    IDLE,
    RUNNING,
    /** In the executor's queue, or to be added at the end of the current run. */
    WOKEN
  }

  private final Executor executor;
  private final Runnable action;
  private final Runnable run = this::runAction;
  private final AtomicReference<State> state = new AtomicReference<>(State.IDLE);

  SerialTask(Executor executor, Runnable action) {
    this.executor = executor;
    this.action = action;
  }

  void wakeUp() {
    wakeUpOn(executor);
  }

  /** Uses {@code idleExecutor} if the action is neither running nor queued. */
  void wakeUpOn(Executor idleExecutor) {
    if (state.getAndSet(State.WOKEN) == State.IDLE) {
      idleExecutor.execute(run);
    }
  }

  private void runAction() {
    var _ = state.getAndSet(State.RUNNING);
    action.run();
    if (!state.compareAndSet(State.RUNNING, State.IDLE)) {
      executor.execute(run);
    }
  }
}
