package io.turnstile.storage.rocksdb;

/**
 * The sizes that shape a shard's levels. A benchmark divides all of them by one factor, so that a
 * small shard has the levels of a large one.
 *
 * @param memtableBytes of one family
 * @param minTableBytes the target size of a file in a small family
 * @param maxTableBytes the target size of a file in a large family
 * @param narrowBaseLevelBytes the most that the first level after level 0 holds in a small family
 *     of narrow rows
 * @param minMoveBytes the writes to a relation between two steps of its move to another family
 * @param maxBusyBytes the size up to which a relation can count as {@link Family#BUSY}
 * @param minDefaultBytesForBusy the size of the default family from which busy relations leave it.
 *     A smaller one has so few levels that the move costs more than it saves
 * @param minTieredBytes the size from which {@link TieredPicker} compacts the wide rows
 */
record StorageSizes(
    long memtableBytes,
    long minTableBytes,
    long maxTableBytes,
    long narrowBaseLevelBytes,
    long minMoveBytes,
    long maxBusyBytes,
    long minDefaultBytesForBusy,
    long minTieredBytes) {
  static final long MIN_TABLE_BYTES = 4 << 20;

  /**
   * A file is at most this fraction of its family. Compaction rewrites, and a returning node
   * fetches, a whole file for one changed row, and the files at the ends of a static table have
   * such rows.
   */
  private static final int MIN_TABLE_COUNT = 128;

  /** A family's base level grows only as far as this fraction of it. */
  private static final int MIN_BASE_LEVEL_RATIO = 32;

  /** {@code memoryBytes} is the budget for a node's memtables and cached blocks. */
  static StorageSizes createForMemory(long memoryBytes) {
    long memtableBytes = Math.clamp(memoryBytes / 48, 1 << 20, 256 << 20);
    return new StorageSizes(
        memtableBytes,
        MIN_TABLE_BYTES,
        64 << 20,
        Math.min(memtableBytes / 2, 32 << 20),
        1 << 20,
        8 << 20,
        64 << 20,
        8L << 30);
  }

  /**
   * Each compaction of level 0 rewrites the base level, so that level holds only a few flushes. A
   * large family has larger ones, which would only pass through a smaller level.
   */
  long getBaseLevelBytes(Family family, long familyBytes) {
    long maxBytes = memtableBytes / 2;
    return family == Family.WIDE
        ? maxBytes
        : Math.max(
            narrowBaseLevelBytes,
            Math.min(maxBytes, Long.highestOneBit(familyBytes / MIN_BASE_LEVEL_RATIO)));
  }

  /** Returns the target size of a file in a family of {@code familyBytes}. */
  long getTableBytes(long familyBytes) {
    return Math.clamp(
        Long.highestOneBit(familyBytes / MIN_TABLE_COUNT), minTableBytes, maxTableBytes);
  }
}
