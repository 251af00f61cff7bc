package io.turnstile.sequencer;

import java.time.Duration;

/**
 * The settings of the sequencer.
 *
 * @param windowWriteCount how many recent writes the conflict check holds, a power of two. Each
 *     takes about 80 bytes. An older snapshot costs its origin a refresh, never an abort.
 * @param maxLockWaitingBytes once the small or the bulk commits that wait for locks reach this
 *     total, further ones of that class are discarded, and sent again when they hold their locks
 * @param minQuorumDelay origins count the majority only while batches commit at least this long
 *     after the sequencer's own fsync, and strict reads are rare. With zero, they always do.
 * @param maxLockCount beyond this many locks in all, a transaction with many is refused more. Each
 *     takes about 160 bytes.
 */
public record SequencerConfiguration(
    int windowWriteCount, long maxLockWaitingBytes, Duration minQuorumDelay, int maxLockCount) {
  /** Releasing this many locks at once blocks the event loop for a fraction of a second. */
  private static final int MAX_LOCK_COUNT = 2_000_000;

  /** About three seconds of 40,000 transactions per second. */
  public static final SequencerConfiguration DEFAULT = new SequencerConfiguration(1 << 19);

  public SequencerConfiguration(int windowWriteCount) {
    this(windowWriteCount, 32 << 20, Duration.ofMillis(1));
  }

  public SequencerConfiguration(
      int windowWriteCount, long maxLockWaitingBytes, Duration minQuorumDelay) {
    this(windowWriteCount, maxLockWaitingBytes, minQuorumDelay, MAX_LOCK_COUNT);
  }

  public SequencerConfiguration {
    if (windowWriteCount < 4 || Integer.bitCount(windowWriteCount) != 1) {
      throw new IllegalArgumentException(
          "windowWriteCount=" + windowWriteCount + " is not a power of two of at least 4");
    }
  }

  /** Returns this configuration with a {@code maxLockCount} of at most {@code lockCount}. */
  public SequencerConfiguration limitLockCount(long lockCount) {
    return new SequencerConfiguration(
        windowWriteCount,
        maxLockWaitingBytes,
        minQuorumDelay,
        (int) Math.min(lockCount, maxLockCount));
  }
}
