package io.turnstile.storage.benchmark;

import io.turnstile.runtime.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** CPU time and written bytes of this process's threads by group, from Linux's /proc. */
public final class ThreadUsage {
  private record Sample(String group, long cpuNanos, long writtenBytes, long readCallCount) {}

  private static final Map<String, String> GROUP_BY_NAME_PATTERN =
      Map.of(
          "store|store-apply.*|store-catch.*",
          "apply",
          "store-files.*|store-flush.*|shard-flush.*",
          "drain",
          "rocksdb:high",
          "flush",
          "rocksdb:low|rocksdb:bottom|shard-reclaim.*|shard-compact.*",
          "compaction",
          "GC Thread.*|G1 .*",
          "gc",
          "store-scrub.*",
          "scrub",
          "reader",
          "reads");

  private final Map<Path, Sample> sampleByThread = new HashMap<>();
  private Map<Path, Sample> startSampleByThread = Map.of();

  /** Call it often enough to see each thread before it exits. */
  synchronized void sampleThreads() {
    for (Path thread : new SystemDisk().listDirectory(Path.of("/proc/self/task"))) {
      try {
        String name = Files.readString(thread.resolve("comm")).strip();
        long cpuNanos = readNumber(thread.resolve("schedstat"), 0);
        long writtenBytes = readNumber(thread.resolve("io"), 3);
        long readCallCount = readNumber(thread.resolve("io"), 5);
        GROUP_BY_NAME_PATTERN.forEach(
            (pattern, group) -> {
              if (name.matches(pattern)) {
                sampleByThread.put(
                    thread, new Sample(group, cpuNanos, writtenBytes, readCallCount));
              }
            });
      } catch (IOException _) {
        // The thread has exited, and its previous sample stays.
      }
    }
  }

  synchronized void startInterval() {
    sampleThreads();
    startSampleByThread = Map.copyOf(sampleByThread);
  }

  synchronized String summarizeInterval(long rowCount) {
    sampleThreads();
    Map<String, Double> microsPerRow = new TreeMap<>();
    long writtenBytes = 0;
    long readCallCount = 0;
    for (Map.Entry<Path, Sample> entry : sampleByThread.entrySet()) {
      Sample end = entry.getValue();
      Sample start = startSampleByThread.getOrDefault(entry.getKey(), new Sample("", 0, 0, 0));
      microsPerRow.merge(
          end.group(), (end.cpuNanos() - start.cpuNanos()) / 1e3 / rowCount, Double::sum);
      writtenBytes += end.writtenBytes() - start.writtenBytes();
      readCallCount +=
          end.group().equals("reads") ? end.readCallCount() - start.readCallCount() : 0;
    }
    var summary = new StringBuilder("us/row:");
    microsPerRow.forEach((group, micros) -> summary.append(" %s=%.2f".formatted(group, micros)));
    return summary + " writtenMB=" + writtenBytes / 1_000_000 + " blockReadCount=" + readCallCount;
  }

  /** Returns the CPU time of all drains, flushes and compactions so far. */
  public synchronized long getBackgroundNanos() {
    sampleThreads();
    return sampleByThread.values().stream()
        .filter(sample -> sample.group().matches("drain|flush|compaction"))
        .mapToLong(Sample::cpuNanos)
        .sum();
  }

  /** Returns the bytes that all compactions have written so far. */
  public synchronized long getCompactedBytes() {
    sampleThreads();
    return sampleByThread.values().stream()
        .filter(sample -> sample.group().equals("compaction"))
        .mapToLong(Sample::writtenBytes)
        .sum();
  }

  private static long readNumber(Path file, int wordIndex) throws IOException {
    return Long.parseLong(Files.readString(file).split("\\s+", -1)[wordIndex]);
  }
}
