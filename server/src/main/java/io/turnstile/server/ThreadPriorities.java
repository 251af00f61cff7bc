package io.turnstile.server;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.warmup.CodeWarmer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On Linux, lets the threads of the commit path, which the whole cluster waits for, run before the
 * others. It lowers the others' priority, and raises theirs if the process has that right. /proc is
 * polled for new threads, because RocksDB and the JVM start their own, and each inherits the nice
 * value of its creator. See journal/commit-path.md.
 */
final class ThreadPriorities {
  private static final Logger logger = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration POLL_PERIOD = Duration.ofSeconds(2);

  private Set<Path> adjustedThreads = Set.of();
  private boolean wasCopying;

  private ThreadPriorities() {}

  static void startPolling(Environment environment, BooleanSupplier isCopying) {
    Disk disk = environment.getDisk();
    if (new SystemDisk().isDirectory(THREADS_DIRECTORY)) {
      var priorities = new ThreadPriorities();
      environment
          .createEventLoop("priorities")
          .scheduleRepeatedly(
              POLL_PERIOD, () -> priorities.adjustThreads(disk, isCopying.getAsBoolean()));
    }
  }

  /** Linux truncates {@code threadName} to 15 characters. */
  private static int getNiceIncrement(String threadName, boolean isCopying) {
    if (hasPrefix(threadName, "peer-log", "peer-commit", "consensus-log-w")) {
      return -15;
    }
    // The commit threads stand still during a collection.
    if (hasPrefix(threadName, "GC Thread", "VM Thread")) {
      return -10;
    }
    // A joiner has no clients, and its copy must not wait for compilation or flushes.
    if (hasPrefix(threadName, "peer-bulk", "copy-")) {
      return isCopying ? 0 : 5;
    }
    if (hasPrefix(threadName, "shard-reclaim", "store-scrub")
        || hasPrefix(threadName, CodeWarmer.THREAD_NAME, CodeWarmer.SCRATCH_THREAD_NAME)
        || hasPrefix(threadName, HeapPrefaulter.THREAD_NAME)) {
      return 12;
    }
    // Below the priority of statements, compaction falls behind on a saturated node.
    boolean isWorker =
        hasPrefix(threadName, "sql-", "ForkJoinPool-", "C1 Compiler", "C2 Compiler")
            || hasPrefix(threadName, "store-f", "store-delete", "shard-", "rocksdb:");
    return isWorker ? 5 : 0;
  }

  private static boolean hasPrefix(String threadName, String... prefixes) {
    return Stream.of(prefixes).anyMatch(threadName::startsWith);
  }

  private void adjustThreads(Disk disk, boolean isCopying) {
    try {
      Set<Path> threads = Set.copyOf(disk.listDirectory(THREADS_DIRECTORY));
      threads.stream()
          .filter(thread -> isCopying != wasCopying || !adjustedThreads.contains(thread))
          .forEach(thread -> adjustThread(thread, isCopying));
      adjustedThreads = threads;
      wasCopying = isCopying;
    } catch (UncheckedIOException e) {
      logger.debug("Cannot list directory={}", THREADS_DIRECTORY, e);
    }
  }

  /** The calling thread has the nice value with which the process was started. */
  private static void adjustThread(Path threadDirectory, boolean isCopying) {
    try {
      String name = Files.readString(threadDirectory.resolve("comm"));
      SystemCalls.trySetNiceValue(
          Integer.parseInt(threadDirectory.getFileName().toString()),
          SystemCalls.getOwnNiceValue() + getNiceIncrement(name, isCopying));
    } catch (IOException e) {
      logger.debug("thread={} has exited", threadDirectory, e);
    }
  }
}
