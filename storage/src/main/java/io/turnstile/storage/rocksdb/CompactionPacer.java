package io.turnstile.storage.rocksdb;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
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

  /**
   * The backlog from the end of a wait counts only gradually over this time, or it would be
   * compacted in one burst beside a new replica's first clients. See journal/warm-up.md.
   */
  static final Duration RAMP_DURATION = Duration.ofMinutes(1);

  /** Any larger backlog counts at once, so that writes never stall for the ramp. */
  private static final int MAX_DEFERRED_DOUBLING_COUNT = 3;

  private static final long REFILL_PERIOD_MICROS = 20_000;

  private final long doublingBytes;
  private final LongSupplier getNowNanos;
  private final Map<Path, Backlog> backlogByDirectory = new HashMap<>();
  private final RateLimiter limiter =
      new RateLimiter(
          MIN_BYTES_PER_SECOND,
          REFILL_PERIOD_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY);

  /** The end of the last wait, and the part of the backlog then that the ramp defers. */
  private long rampStartNanos;

  private double deferredDoublingCount;

  /** The rate doubles with each {@code doublingBytes} of backlog in all shards together. */
  CompactionPacer(long doublingBytes, LongSupplier getNowNanos) {
    this.getNowNanos = getNowNanos;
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

  private void updateRate() {
    double doublingCount = computeDoublingCount();
    long nowNanos = getNowNanos.getAsLong();
    if (!backlogByDirectory.isEmpty()
        && backlogByDirectory.values().stream().allMatch(Backlog::canWait)) {
      rampStartNanos = nowNanos;
      deferredDoublingCount = Math.min(doublingCount, MAX_DEFERRED_DOUBLING_COUNT);
      limiter.setBytesPerSecond(WAITING_BYTES_PER_SECOND);
      return;
    }
    double rampFraction =
        Math.min(1, (double) (nowNanos - rampStartNanos) / RAMP_DURATION.toNanos());
    doublingCount -= deferredDoublingCount * (1 - rampFraction);
    limiter.setBytesPerSecond(
        (long)
            (MIN_BYTES_PER_SECOND * Math.pow(2, Math.clamp(doublingCount, 0, MAX_DOUBLING_COUNT))));
  }

  /** Two excess files in the worst shard also double the rate, because they slow every scan. */
  private double computeDoublingCount() {
    double pendingBytes = 0;
    long excessFileCount = 0;
    for (Backlog backlog : backlogByDirectory.values()) {
      pendingBytes += (double) backlog.pendingBytes();
      excessFileCount = Math.max(excessFileCount, backlog.excessFileCount());
    }
    return Math.max(pendingBytes / (double) doublingBytes, (double) excessFileCount / 2);
  }
}
