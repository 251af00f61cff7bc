package io.turnstile.snapshot.tracker;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/** The seeds of one group or zone that are granted, and not yet reported as stored. */
final class PendingSeeds {
  /** The most recent seed of a chunk. {@code attemptCount} counts those that were not stored. */
  private record Seed(int receiverId, long grantNanos, int attemptCount) {}

  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** By chunk index. */
  private final Map<Integer, Seed> seeds = new HashMap<>();

  /** The mean time from the grant of a seed until its receiver reports it. */
  private long averageNanos = MIN_TIMEOUT_NANOS / 4;

  void recordGrant(int receiverId, int chunkIndex, long nowNanos) {
    Seed previous = seeds.get(chunkIndex);
    seeds.put(
        chunkIndex,
        new Seed(receiverId, nowNanos, previous == null ? 1 : previous.attemptCount() + 1));
  }

  /** Returns the duration of the seed in nanoseconds, if the chunk was one for the receiver. */
  OptionalLong recordStored(int receiverId, int chunkIndex, long nowNanos) {
    Seed seed = seeds.get(chunkIndex);
    if (seed == null || seed.receiverId() != receiverId) {
      return OptionalLong.empty();
    }
    seeds.remove(chunkIndex);
    long durationNanos = nowNanos - seed.grantNanos();
    averageNanos += (Math.min(durationNanos, getTimeoutNanos(1)) - averageNanos) / 8;
    return OptionalLong.of(durationNanos);
  }

  /**
   * Returns whether the receiver need not wait for an earlier seed of the chunk.
   *
   * @param getMinTimeoutNanos by the ID of the earlier seed's receiver
   */
  boolean needsSeed(
      int receiverId, int chunkIndex, IntToLongFunction getMinTimeoutNanos, long nowNanos) {
    Seed seed = seeds.get(chunkIndex);
    return seed == null
        || seed.receiverId() == receiverId
        || nowNanos - seed.grantNanos()
            >= Math.max(
                getTimeoutNanos(seed.attemptCount()),
                getMinTimeoutNanos.applyAsLong(seed.receiverId()));
  }

  /** Follows the measured time of seeds, so that a slow network causes no repeated uploads. */
  private long getTimeoutNanos(int attemptCount) {
    return Math.min(
        MAX_TIMEOUT_NANOS, Math.max(MIN_TIMEOUT_NANOS, 4 * averageNanos) * attemptCount);
  }
}
