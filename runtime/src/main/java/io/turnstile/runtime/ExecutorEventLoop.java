package io.turnstile.runtime;

import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** An event loop on a single-threaded executor. Tasks are dropped once the executor has stopped. */
public final class ExecutorEventLoop implements EventLoop {
  private final Environment environment;
  private final String name;
  private final ScheduledExecutorService executor;

  public ExecutorEventLoop(
      Environment environment, String name, ScheduledExecutorService executor) {
    this.environment = environment;
    this.name = name;
    this.executor = executor;
  }

  static Runnable haltOnFailure(Environment environment, String threadName, Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        environment.halt("uncaught exception on thread=" + threadName, e);
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(haltOnFailure(environment, name, task));
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }

  @Override
  public Registration schedule(Duration delay, Runnable task) {
    try {
      ScheduledFuture<?> timer =
          executor.schedule(
              haltOnFailure(environment, name, task), delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException _) {
      return () -> {};
    }
  }
}
