package io.turnstile.transaction;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.Registration;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Comparator;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs every event loop and worker pool of a test on one thread, in simulated time. */
final class TestScheduler implements EventLoop, Clock {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final TreeSet<Task> tasks =
      new TreeSet<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final Random random;
  private long nowNanos;
  private long nextSequence;

  TestScheduler(long seed) {
    random = new Random(seed);
  }

  /** Implements {@code type} by the methods of {@code target} that have the same signatures. */
  static <T> T implementPartially(Class<T> type, Object target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                Method implementation =
                    target
                        .getClass()
                        .getDeclaredMethod(method.getName(), method.getParameterTypes());
                return implementation.invoke(target, arguments);
              } catch (NoSuchMethodException e) {
                if (!method.isDefault()) {
                  throw e;
                }
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  Random getRandom() {
    return random;
  }

  Environment createEnvironment() {
    return implementPartially(Environment.class, this);
  }

  Clock getClock() {
    return this;
  }

  EventLoop createEventLoop(String name) {
    return this;
  }

  Executor createWorkerPool(String name, int threadCount) {
    return task -> runAfterRandomDelay(500, task);
  }

  void runAfterRandomDelay(int maxMicros, Runnable task) {
    var _ = schedule(Duration.ofNanos(1000L * random.nextInt(maxMicros + 1)), task);
  }

  /** Returns an executor that delays each task randomly and keeps their order. */
  Executor createOrderedChannel(LongSupplier delayMicros) {
    long[] lastDueNanos = {0};
    return task -> {
      lastDueNanos[0] = Math.max(lastDueNanos[0], nowNanos + 1000 * delayMicros.getAsLong());
      var _ = schedule(Duration.ofNanos(lastDueNanos[0] - nowNanos), task);
    };
  }

  long getNowNanos() {
    return nowNanos;
  }

  void runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Task task = tasks.removeFirst();
      nowNanos = task.dueNanos();
      if (nowNanos > deadlineNanos) {
        throw new AssertionError("the condition was false after timeout=" + timeout);
      }
      task.action().run();
    }
  }

  void runFor(Duration duration) {
    var timer = new CompletableFuture<Boolean>();
    var _ = schedule(duration, () -> timer.complete(true));
    runUntil(timer::isDone, duration);
  }

  /** Runs until {@code future} completes, and returns its value or throws its failure. */
  <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, Duration.ofSeconds(100));
    if (future.isCompletedExceptionally()
        && Futures.unwrapFailure(future.exceptionNow()) instanceof RuntimeException failure) {
      throw failure;
    }
    return future.resultNow();
  }

  @Override
  public void execute(Runnable task) {
    var _ = schedule(Duration.ZERO, task);
  }

  @Override
  public Registration schedule(Duration delay, Runnable action) {
    var task = new Task(nowNanos + delay.toNanos(), nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getEpochMicros() {
    return nowNanos / 1000;
  }
}
