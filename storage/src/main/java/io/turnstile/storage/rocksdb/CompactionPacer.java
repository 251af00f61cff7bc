package io.turnstile.storage.rocksdb;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Limits the rate at which a node's compactions read, so that they take a steady part of a core
 * instead of whole cores in bursts. The rate grows exponentially with the backlog, so it does not
 * limit a bulk load. Flushes are not limited. See journal/compaction.md. Thread-safe.
 */
final class CompactionPacer implements AutoCloseable {
  /**
   * One shard's compaction backlog.
   *
   * @param pendingBytes the estimated input of the compactions that are due
   * @param excessFileCount the files in level 0 beyond the number that starts a compaction
   * @param canWait whether the shard does not serve yet, and has nothing urgent to compact
   */
  record Backlog(long pendingBytes, long excessFileCount, boolean canWait) {
    Backlog(long pendingBytes, long excessFileCount) {
      this(pendingBytes, excessFileCount, false);
    }
  }

  /** While all shards can wait. Each joiner would otherwise repeat its source's pending work. */
  static final long WAITING_BYTES_PER_SECOND = 512 << 10;

  /** About 0.2 cores. */
  static final long MIN_BYTES_PER_SECOND = 12 << 20;

  private static final int MAX_DOUBLING_COUNT = 10;
  private static final long REFILL_PERIOD_MICROS = 20_000;

  private final long doublingBytes;
  private final Map<Path, Backlog> backlogByDirectory = new HashMap<>();
  private final RateLimiter limiter =
      new RateLimiter(
          MIN_BYTES_PER_SECOND,
          REFILL_PERIOD_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY);

  /** The rate doubles with each {@code doublingBytes} of backlog in all shards together. */
  CompactionPacer(long doublingBytes) {
    this.doublingBytes = doublingBytes;
  }

  RateLimiter getLimiter() {
    return limiter;
  }

  synchronized long getPendingBytes() {
    return backlogByDirectory.values().stream().mapToLong(Backlog::pendingBytes).sum();
  }

  synchronized void setBacklog(Path directory, Backlog backlog) {
    backlogByDirectory.put(directory, backlog);
    updateRate();
  }

  synchronized void removeBacklog(Path directory) {
    backlogByDirectory.remove(directory);
    updateRate();
  }

  @Override
  public void close() {
    limiter.close();
  }

  /** Two excess files in the worst shard also double the rate, because they slow every scan. */
  private void updateRate() {
    if (!backlogByDirectory.isEmpty()
        && backlogByDirectory.values().stream().allMatch(Backlog::canWait)) {
      limiter.setBytesPerSecond(WAITING_BYTES_PER_SECOND);
      return;
    }
    double pendingBytes = 0;
    long excessFileCount = 0;
    for (Backlog backlog : backlogByDirectory.values()) {
      pendingBytes += (double) backlog.pendingBytes();
      excessFileCount = Math.max(excessFileCount, backlog.excessFileCount());
    }
    double doublingCount =
        Math.max(pendingBytes / (double) doublingBytes, (double) excessFileCount / 2);
    limiter.setBytesPerSecond(
        (long) (MIN_BYTES_PER_SECOND * Math.pow(2, Math.min(doublingCount, MAX_DOUBLING_COUNT))));
  }
}
