package io.turnstile.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the shards whose durable cursor is too far behind. All shards become due together, so
 * they take turns, instead of taking a core for several seconds.
 *
 * @param interval the age from which a flush is due
 * @param logBytes the unflushed log from which a flush is due
 * @param maxLogBytes the unflushed log from which a shard does not wait for its turn
 */
public record FlushSchedule(Duration interval, long logBytes, long maxLogBytes) {
  /** How far one shard's durable cursor is behind. */
  record Lag<T>(T shard, long ageNanos, long logBytes) {}

  private static final long MIN_LOG_BYTES = 16 << 20;

  /** Replay after a crash then takes up to about 15 s. */
  private static final int MAX_GROWTH_FACTOR = 8;

  /**
   * Larger flushes pass through fewer levels, so a large node with enough memory flushes less
   * often. A small one does not, because a snapshot for a joiner begins with a flush.
   *
   * @param memoryBytes see {@link ShardEngine.Factory#getMemoryBytes}
   * @param dataBytes the size of all shards
   * @param freeBytes on the disk of the change log
   */
  public static FlushSchedule create(
      StoreTuning tuning, long memoryBytes, long dataBytes, long freeBytes) {
    long factor =
        Math.clamp(
            Math.min(memoryBytes / 16, dataBytes / 256) / StoreTuning.DEFAULT.flushLogBytes(),
            1,
            MAX_GROWTH_FACTOR);
    // Only a flush lets the log be purged, so on a low disk it comes earlier.
    long diskLimitBytes = Math.max(MIN_LOG_BYTES, freeBytes / 2);
    long logBytes = Math.min(tuning.flushLogBytes(), diskLimitBytes / factor) * factor;
    return new FlushSchedule(
        tuning.flushInterval().multipliedBy(factor),
        logBytes,
        logBytes + Math.min(logBytes, diskLimitBytes - logBytes));
  }

  /** The caller calls this once in each {@code period}, and flushes the returned shards. */
  <T> List<T> selectShards(List<Lag<T>> lags, Duration period) {
    List<Lag<T>> oldestFirst = new ArrayList<>(lags);
    oldestFirst.sort(Comparator.comparingLong(lag -> -lag.ageNanos()));
    long intervalNanos = interval.toNanos();
    List<T> selected = new ArrayList<>();
    for (Lag<T> lag : oldestFirst) {
      // The turns of all shards take as long as this one took to become due.
      double dueNanos =
          Math.min(
              (double) intervalNanos,
              (double) lag.ageNanos() * logBytes / Math.max(1, lag.logBytes()));
      boolean isDue = lag.ageNanos() >= intervalNanos || lag.logBytes() >= logBytes;
      boolean hasTurn = selected.size() * dueNanos < (double) lags.size() * period.toNanos();
      // A shard whose flush keeps failing stays the oldest, and must not hold up the others.
      if ((isDue && hasTurn)
          || lag.ageNanos() >= 2 * intervalNanos
          || lag.logBytes() >= maxLogBytes) {
        selected.add(lag.shard());
      }
    }
    return selected;
  }
}
