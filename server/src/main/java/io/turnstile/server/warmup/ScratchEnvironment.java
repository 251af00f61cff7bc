package io.turnstile.server.warmup;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.ExecutorEventLoop;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.VersionGate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs all tasks of a {@link ScratchNode} on one thread. A halt ends that node, not the process.
 */
final class ScratchEnvironment implements Environment, AutoCloseable {
  private final Environment process;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name(CodeWarmer.SCRATCH_THREAD_NAME).daemon().factory());
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final VersionGate versionGate = new VersionGate(Release.CURRENT);

  ScratchEnvironment(Environment process) {
    this.process = process;
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** Completes exceptionally at the first halt, and never normally. */
  CompletableFuture<Void> getFailure() {
    return failure;
  }

  @Override
  public VersionGate getVersionGate() {
    return versionGate;
  }

  @Override
  public Clock getClock() {
    return process.getClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return process.getRandom();
  }

  @Override
  public Disk getDisk() {
    return new UnsyncedDisk(process.getDisk());
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return new ExecutorEventLoop(this, name, executor);
  }

  @Override
  public Executor createWorkerPool(String name, int threadCount) {
    return createEventLoop(name);
  }

  @Override
  public void halt(String reason, @Nullable Throwable cause) {
    failure.completeExceptionally(new IllegalStateException(reason, cause));
    executor.shutdown();
  }

  /** Waits for the tasks that are due, and drops the timers. */
  @Override
  public void close() {
    executor.close();
  }
}
