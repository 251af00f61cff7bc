package io.turnstile.transaction;

import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Knows the age of its oldest unfinished task, which reveals a hung disk. Thread-safe. */
final class MonitoredExecutor implements Executor {
  private final Executor executor;
  private final Clock clock;
  private final AtomicLong nextTaskId = new AtomicLong();
  private final NavigableMap<Long, Long> submissionNanosByTaskId = new ConcurrentSkipListMap<>();

  MonitoredExecutor(Executor executor, Clock clock) {
    this.executor = executor;
    this.clock = clock;
  }

  @Override
  public void execute(Runnable task) {
    long taskId = nextTaskId.getAndIncrement();
    submissionNanosByTaskId.put(taskId, clock.getMonotonicNanos());
    executor.execute(
        () -> {
          try {
            task.run();
          } finally {
            submissionNanosByTaskId.remove(taskId);
          }
        });
  }

  Duration getOldestTaskAge() {
    Map.Entry<Long, Long> oldest = submissionNanosByTaskId.firstEntry();
    return Duration.ofNanos(oldest == null ? 0 : clock.getMonotonicNanos() - oldest.getValue());
  }
}
