package io.turnstile.server;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.ThreadRole.Duty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On Linux, gives each thread the priority of its {@link ThreadRole}. /proc is polled for new
 * threads, because RocksDB and the JVM start their own, and each inherits the priority of its
 * creator. A process that may not raise a priority could not undo a change of duty, so its threads
 * always have the values of {@link Duty#ACTIVE}. Confined to one event loop.
 */
final class ThreadPriorities {
  private static final Logger logger = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration DUTY_POLL_PERIOD = Duration.ofMillis(100);
  private static final int POLL_COUNT_PER_LISTING = 10;

  /** The operator's nice value. The launcher sets it only if the process may raise a priority. */
  private static final @Nullable Integer LAUNCHER_NICE_VALUE =
      Integer.getInteger("turnstile.baseNiceValue");

  private final Disk disk;
  private final Supplier<Duty> dutySupplier;

  private final int baseNiceValue =
      LAUNCHER_NICE_VALUE == null ? SystemCalls.getOwnNiceValue() : LAUNCHER_NICE_VALUE;

  private Set<Path> adjustedThreads = Set.of();
  private @Nullable Duty appliedDuty;
  private long pollCount;

  private ThreadPriorities(Disk disk, Supplier<Duty> dutySupplier) {
    this.disk = disk;
    this.dutySupplier = dutySupplier;
  }

  static void startPolling(Environment environment, Supplier<Duty> dutySupplier) {
    if (new SystemDisk().isDirectory(THREADS_DIRECTORY)) {
      EventLoop loop = environment.createEventLoop("priorities");
      // On the loop, because linking the system calls would delay the start.
      loop.execute(
          () -> {
            var priorities = new ThreadPriorities(environment.getDisk(), dutySupplier);
            priorities.pollDuty();
            loop.scheduleRepeatedly(DUTY_POLL_PERIOD, priorities::pollDuty);
          });
    }
  }

  private void pollDuty() {
    Duty duty = LAUNCHER_NICE_VALUE == null ? Duty.ACTIVE : dutySupplier.get();
    if (duty != appliedDuty) {
      adjustedThreads = Set.of();
      appliedDuty = duty;
      pollCount = 0;
    }
    if (pollCount++ % POLL_COUNT_PER_LISTING == 0) {
      adjustNewThreads(duty);
    }
  }

  private void adjustNewThreads(Duty duty) {
    try {
      Set<Path> threads = Set.copyOf(disk.listDirectory(THREADS_DIRECTORY));
      for (Path thread : threads) {
        if (!adjustedThreads.contains(thread)) {
          adjustThread(thread, duty);
        }
      }
      adjustedThreads = threads;
    } catch (UncheckedIOException e) {
      logger.debug("Cannot list directory={}", THREADS_DIRECTORY, e);
    }
  }

  private void adjustThread(Path threadDirectory, Duty duty) {
    try {
      int threadId = Integer.parseInt(threadDirectory.getFileName().toString());
      ThreadRole role =
          ThreadRole.findByThreadName(Files.readString(threadDirectory.resolve("comm")));
      int increment = role.getNiceIncrement(duty);
      // C1 can inherit the idle policy from C2. Other threads keep the operator's policy.
      if (role == ThreadRole.OPTIMIZING_COMPILER
          || role == ThreadRole.BASELINE_COMPILER
          || role == ThreadRole.COMPACTION) {
        SystemCalls.trySetIdlePolicy(threadId, increment == ThreadRole.IDLE);
      }
      if (increment != ThreadRole.IDLE) {
        SystemCalls.trySetNiceValue(threadId, baseNiceValue + increment);
      }
    } catch (IOException e) {
      logger.debug("thread={} has exited", threadDirectory, e);
    }
  }
}
