package io.turnstile.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the shards whose durable cursor is too far behind. All shards age together, so flushes
 * for age are spread over the flush interval instead of taking a core for several seconds.
 */
final class FlushSchedule {
  private static final long MIN_FLUSH_LOG_BYTES = 16 << 20;

  private FlushSchedule() {}

  /** The caller calls this once in each {@code period}, and flushes the returned shards. */
  static List<Shard> selectShards(
      List<Shard> shards, long nowNanos, Duration period, StoreTuning tuning, long freeBytes) {
    // Only a flush lets the log be purged, so on a low disk it comes earlier.
    long flushLogBytes =
        Math.min(tuning.flushLogBytes(), Math.max(MIN_FLUSH_LOG_BYTES, freeBytes / 2));
    long intervalNanos = tuning.flushInterval().toNanos();
    long maxAgedCount = Math.ceilDiv(shards.size() * period.toNanos(), Math.max(1, intervalNanos));
    List<Shard> oldestFirst = new ArrayList<>(shards);
    oldestFirst.sort(Comparator.comparingLong(shard -> shard.getDurableNanos() - nowNanos));
    List<Shard> selected = new ArrayList<>();
    for (Shard shard : oldestFirst) {
      long ageNanos = nowNanos - shard.getDurableNanos();
      // A shard whose flush keeps failing stays the oldest, and must not hold up the others.
      if ((ageNanos >= intervalNanos && selected.size() < maxAgedCount)
          || ageNanos >= 2 * intervalNanos
          || shard.getUnflushedLogBytes() >= flushLogBytes) {
        selected.add(shard);
      }
    }
    return selected;
  }
}
