package io.turnstile.runtime;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.MarkerFactory;

/** The environment of a real process. Closing it stops its threads. */
public final class SystemEnvironment implements Environment, Clock, AutoCloseable {
  /** Exit code of a process that {@link #halt} stopped. */
  public static final int HALT_EXIT_CODE = 7;

  /** Marks a log event after which the process ends, so that an appender flushes its queue. */
  public static final Marker LAST_EVENT_MARKER = MarkerFactory.getMarker("LAST_EVENT");

  private static final Logger logger = LoggerFactory.getLogger(SystemEnvironment.class);

  private final Disk disk = new SystemDisk();
  private final Random random = new Random(UUID.randomUUID().getLeastSignificantBits());
  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final VersionGate versionGate = new VersionGate(Release.CURRENT);
  private volatile boolean isClosed;

  @Override
  public VersionGate getVersionGate() {
    return versionGate;
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getThreadBlockedNanos() {
    long runnableNanos = KernelCounters.readThreadRunnableNanos();
    return System.nanoTime() - runnableNanos;
  }

  @Override
  public long getEpochMicros() {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, Instant.now()));
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public UUID generateUuid() {
    return UUID.randomUUID();
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public EventLoop createEventLoop(String name) {
    var executor =
        new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name(name).daemon().factory());
    executor.setRemoveOnCancelPolicy(true);
    executors.add(executor);
    return new ExecutorEventLoop(this, name, executor);
  }

  @Override
  public Executor createWorkerPool(String name, int threadCount) {
    var executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    executors.add(executor);
    return task -> executor.execute(ExecutorEventLoop.haltOnFailure(this, name, task));
  }

  @Override
  public void halt(String reason, @Nullable Throwable cause) {
    if (!isClosed) {
      logger.error(LAST_EVENT_MARKER, "Halting: {}", reason, cause);
      Runtime.getRuntime().halt(HALT_EXIT_CODE);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    executors.forEach(ExecutorService::shutdownNow);
    executors.forEach(ExecutorService::close);
  }
}
