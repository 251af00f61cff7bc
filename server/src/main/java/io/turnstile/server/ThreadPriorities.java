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
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On Linux, lets the threads of the commit path, which the whole cluster waits for, run before the
 * others. It lowers the others' priority, and raises theirs if the process has that right. RocksDB
 * and the JVM start threads at any time, so /proc is polled. See journal/commit-path.md.
 */
final class ThreadPriorities {
  private static final Logger logger = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration POLL_PERIOD = Duration.ofSeconds(2);
  private static final int PRIO_PROCESS = 0;
  private static final int COMMIT_NICE_INCREMENT = -15;

  /** The commit threads stand still during a collection. */
  private static final int COLLECTOR_NICE_INCREMENT = -10;

  private static final int WORKER_NICE_INCREMENT = 5;

  /** RocksDB's own nice 19 would starve compaction on a node that is saturated with reads. */
  private static final int COMPACTION_NICE_INCREMENT = 12;

  /** No prefix is a prefix of another. Linux truncates thread names to 15 characters. */
  private static final Map<String, Integer> NICE_INCREMENT_BY_NAME_PREFIX =
      Map.ofEntries(
          Map.entry("peer-log", COMMIT_NICE_INCREMENT),
          Map.entry("peer-commit", COMMIT_NICE_INCREMENT),
          Map.entry("consensus-log-w", COMMIT_NICE_INCREMENT),
          Map.entry("GC Thread", COLLECTOR_NICE_INCREMENT),
          Map.entry("VM Thread", COLLECTOR_NICE_INCREMENT),
          Map.entry("sql-", WORKER_NICE_INCREMENT),
          Map.entry("ForkJoinPool-", WORKER_NICE_INCREMENT),
          Map.entry("C1 Compiler", WORKER_NICE_INCREMENT),
          Map.entry("C2 Compiler", WORKER_NICE_INCREMENT),
          Map.entry("store-files", WORKER_NICE_INCREMENT),
          Map.entry("store-flush", WORKER_NICE_INCREMENT),
          Map.entry("store-delete", WORKER_NICE_INCREMENT),
          Map.entry("shard-reclaim", COMPACTION_NICE_INCREMENT),
          Map.entry("store-scrub", COMPACTION_NICE_INCREMENT),
          Map.entry("shard-flush", WORKER_NICE_INCREMENT),
          Map.entry("shard-scan", WORKER_NICE_INCREMENT),
          Map.entry("rocksdb:high", WORKER_NICE_INCREMENT),
          Map.entry("peer-bulk", WORKER_NICE_INCREMENT),
          Map.entry("copy-", WORKER_NICE_INCREMENT),
          Map.entry(HeapPrefaulter.THREAD_NAME, COMPACTION_NICE_INCREMENT),
          Map.entry(CodeWarmer.THREAD_NAME, COMPACTION_NICE_INCREMENT),
          Map.entry(CodeWarmer.SCRATCH_THREAD_NAME, COMPACTION_NICE_INCREMENT),
          Map.entry("rocksdb:low", COMPACTION_NICE_INCREMENT),
          Map.entry("rocksdb:bottom", COMPACTION_NICE_INCREMENT));

  private ThreadPriorities() {}

  /**
   * {@code -Dturnstile.keepThreadPriorities=true} disables it, which gives compaction more CPU on a
   * saturated node and lengthens commits. Use it to compare on other machines; see
   * journal/write-throughput.md.
   */
  static void startPolling(Environment environment, BooleanSupplier isCopying) {
    if (new SystemDisk().isDirectory(THREADS_DIRECTORY)
        && !Boolean.getBoolean("turnstile.keepThreadPriorities")) {
      environment
          .createEventLoop("priorities")
          .scheduleRepeatedly(
              POLL_PERIOD, () -> updatePriorities(environment.getDisk(), isCopying.getAsBoolean()));
    }
  }

  private static void updatePriorities(Disk disk, boolean isCopying) {
    try {
      disk.listDirectory(THREADS_DIRECTORY).forEach(thread -> updatePriority(thread, isCopying));
    } catch (UncheckedIOException e) {
      logger.debug("Cannot list directory={}", THREADS_DIRECTORY, e);
    }
  }

  private static void updatePriority(Path threadDirectory, boolean isCopying) {
    String name = readName(threadDirectory);

    int increment = getNiceIncrement(name);
    if (isCopying && (name.startsWith("peer-bulk") || name.startsWith("copy-"))) {
      // A joiner has no clients, and its copy must not wait for compilation or flushes.
      increment = 0;
    }
    try {
      // ID 0 is the calling thread, which has the process's base nice value.
      int baseNice = (int) SystemCalls.GET_PRIORITY.invokeExact(PRIO_PROCESS, 0);

      // A thread without an increment is set too, because it inherits its creator's value.
      setNiceValue(threadDirectory, baseNice + increment);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the priority of thread=" + threadDirectory, e);
    }
  }

  private static void setNiceValue(Path threadDirectory, int niceValue) {
    int threadId = Integer.parseInt(threadDirectory.getFileName().toString());
    try {
      if ((int) SystemCalls.SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue) != 0) {
        logger.debug("setpriority refused niceValue={} for threadId={}", niceValue, threadId);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setpriority for threadId=" + threadId, e);
    }
  }

  private static int getNiceIncrement(String name) {
    return NICE_INCREMENT_BY_NAME_PREFIX.entrySet().stream()
        .filter(entry -> name.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse(0);
  }

  /** Returns an empty name if the thread has exited. */
  static String readName(Path threadDirectory) {
    try {
      return Files.readString(threadDirectory.resolve("comm"));
    } catch (IOException e) {
      logger.debug("thread={} has exited", threadDirectory, e);
      return "";
    }
  }
}
