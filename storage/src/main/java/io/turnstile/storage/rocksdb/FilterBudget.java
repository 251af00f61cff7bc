package io.turnstile.storage.rocksdb;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether a node's new files get whole filters and block indexes, or partitioned ones. A
 * whole one saves a search in each lookup, but a cache miss reads all of it, so they are written
 * only while those of all files fit in a part of the cache. Thread-safe.
 */
final class FilterBudget {
  /** Files travel to nodes with less memory, so the limit does not grow with a large cache. */
  private static final long MAX_BUDGET_BYTES = 512 << 20;

  /** 10 bits for the key, and at most as many for its prefix. */
  private static final double FILTER_BYTES_PER_ENTRY = 2.5;

  /** An entry of about 25 bytes for each compressed block. */
  private static final int FILE_BYTES_PER_INDEX_BYTE = 160;

  private final long budgetBytes;
  private final Map<Path, Long> bytesByDirectory = new HashMap<>();
  private boolean isWhole = true;

  FilterBudget(long cacheBytes) {
    budgetBytes = Math.min(cacheBytes / 4, MAX_BUDGET_BYTES);
  }

  synchronized void updateShard(Path directory, long entryCount, long sizeBytes) {
    bytesByDirectory.put(
        directory,
        (long) (entryCount * FILTER_BYTES_PER_ENTRY) + sizeBytes / FILE_BYTES_PER_INDEX_BYTE);
    long totalBytes = bytesByDirectory.values().stream().mapToLong(Long::longValue).sum();
    // Two thresholds, because each change writes an options file in every shard.
    isWhole = totalBytes <= (isWhole ? budgetBytes : budgetBytes / 2);
  }

  synchronized boolean shouldWriteWholeFilters() {
    return isWhole;
  }

  synchronized void removeShard(Path directory) {
    bytesByDirectory.remove(directory);
  }
}
