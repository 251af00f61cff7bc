package io.turnstile.snapshot.tracker;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/** The initial transfers of one group or zone that are granted, and not yet reported as stored. */
final class PendingInitialTransfers {
  /**
   * The most recent initial transfer of a chunk. {@code attemptCount} counts those that were not
   * stored.
   */
  private record InitialTransfer(int receiverId, long grantNanos, int attemptCount) {}

  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** By chunk index. */
  private final Map<Integer, InitialTransfer> initialTransfers = new HashMap<>();

  /** The mean time from the grant of an initial transfer until its receiver reports it. */
  private long averageNanos = MIN_TIMEOUT_NANOS / 4;

  void recordGrant(int receiverId, int chunkIndex, long nowNanos) {
    InitialTransfer previous = initialTransfers.get(chunkIndex);
    initialTransfers.put(
        chunkIndex,
        new InitialTransfer(
            receiverId, nowNanos, previous == null ? 1 : previous.attemptCount() + 1));
  }

  /**
   * Returns the duration of the initial transfer in nanoseconds, if the chunk was one for the
   * receiver.
   */
  OptionalLong recordStored(int receiverId, int chunkIndex, long nowNanos) {
    InitialTransfer initialTransfer = initialTransfers.get(chunkIndex);
    if (initialTransfer == null || initialTransfer.receiverId() != receiverId) {
      return OptionalLong.empty();
    }
    initialTransfers.remove(chunkIndex);
    long durationNanos = nowNanos - initialTransfer.grantNanos();
    averageNanos += (Math.min(durationNanos, getTimeoutNanos(1)) - averageNanos) / 8;
    return OptionalLong.of(durationNanos);
  }

  /**
   * Returns whether the receiver need not wait for an earlier initial transfer of the chunk.
   *
   * @param getMinTimeoutNanos by the ID of the earlier initial transfer's receiver
   */
  boolean needsInitialTransfer(
      int receiverId, int chunkIndex, IntToLongFunction getMinTimeoutNanos, long nowNanos) {
    InitialTransfer initialTransfer = initialTransfers.get(chunkIndex);
    return initialTransfer == null
        || initialTransfer.receiverId() == receiverId
        || nowNanos - initialTransfer.grantNanos()
            >= Math.max(
                getTimeoutNanos(initialTransfer.attemptCount()),
                getMinTimeoutNanos.applyAsLong(initialTransfer.receiverId()));
  }

  /**
   * Follows the measured time of initial transfers, so that a slow network causes no repeated
   * uploads.
   */
  private long getTimeoutNanos(int attemptCount) {
    return Math.min(
        MAX_TIMEOUT_NANOS, Math.max(MIN_TIMEOUT_NANOS, 4 * averageNanos) * attemptCount);
  }
}
