package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BlockingHook;

/**
 * Decides whether a lookup on a shared thread first tries the block cache alone. RocksDB reports a
 * miss with an exception, which costs several times as much as a handoff. So after consecutive
 * misses in a relation, exponentially more of its reads hand off without that attempt. See
 * journal/shop-account.md. Thread-safe: a lost update only shifts an attempt.
 */
final class CacheMissBackoff {
  private static final int MAX_SKIP_COUNT = 63;
  private static final int SLOT_COUNT = 256;

  /** By slot: the number of reads that skip the attempt after the next miss. */
  private final int[] nextSkipCounts = new int[SLOT_COUNT];

  private final int[] remainingSkipCounts = new int[SLOT_COUNT];

  /**
   * Returns whether the read of {@code key} must be cache-only; the caller then records its result.
   * Otherwise the thread may block.
   */
  boolean startRead(byte[] key) {
    if (!BlockingHook.isThreadShared()) {
      return false;
    }
    int slot = getSlot(key);
    int remainingCount = remainingSkipCounts[slot];
    if (remainingCount == 0) {
      return true;
    }
    remainingSkipCounts[slot] = remainingCount - 1;
    BlockingHook.prepareToBlock();
    return false;
  }

  void recordHit(byte[] key) {
    int slot = getSlot(key);
    // Without this check, all readers of a cached relation would write to one cache line.
    if (nextSkipCounts[slot] != 0) {
      nextSkipCounts[slot] = 0;
    }
  }

  void recordMiss(byte[] key) {
    int slot = getSlot(key);
    int skipCount = nextSkipCounts[slot];
    remainingSkipCounts[slot] = skipCount;
    nextSkipCounts[slot] = Math.min(4 * skipCount + 3, MAX_SKIP_COUNT);
  }

  /** Returns the low byte of the relation ID, or 0 for a key without one. */
  private static int getSlot(byte[] key) {
    int relationEnd = KeyLayout.findComponentEnd(key, 0);
    return relationEnd > 0 ? key[relationEnd - 1] & 0xFF : 0;
  }
}
