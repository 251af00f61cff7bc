package io.turnstile.storage.rocksdb;

import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.Cache;

/**
 * Chooses the lookups that add their blocks to the block cache. If all did, a full cache would hold
 * the same recent blocks as the page cache. With a sample, it holds the busy ones for long enough
 * that the page cache drops its copies. See journal/cold-reads.md. Thread-safe.
 */
final class CacheAdmission {
  private static final int LOOKUPS_PER_ADMISSION = 8;

  private final Cache cache;
  private final long capacityBytes;
  private volatile boolean isCacheFull;

  CacheAdmission(Cache cache, long capacityBytes) {
    this.cache = cache;
    this.capacityBytes = capacityBytes;
  }

  /** Called periodically. */
  void measureUsage() {
    isCacheFull = cache.getUsage() > capacityBytes / 10 * 9;
  }

  boolean shouldAdmitLookup() {
    return !isCacheFull || ThreadLocalRandom.current().nextInt(LOOKUPS_PER_ADMISSION) == 0;
  }
}
