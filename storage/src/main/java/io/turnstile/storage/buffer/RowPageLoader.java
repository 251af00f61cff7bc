package io.turnstile.storage.buffer;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.util.Arrays;
import java.util.List;

/**
 * Fills a {@link RowPageCache} with the rows that follow some updated keys in their partitions. One
 * long scan costs a tenth as much for a row as the short scans of clients that miss the cache. Used
 * once, by one thread. See journal/warm-up.md.
 */
final class RowPageLoader {
  /** Leaves room for the rows to grow, because a drain drops a page that overflows. */
  private static final int PAGE_BYTES = RowPage.MAX_RECORD_BYTES / 4 * 3;

  /** One shard takes at most 3 MiB at a time, so that the others get their part of the budget. */
  private static final int MAX_PAGE_COUNT = 512;

  private final ShardEngine.Snapshot snapshot;
  private final RowPageCache cache;
  private final long version;
  private int pageCount;

  /** {@code snapshot} reads RocksDB as of the cache's {@code version}. */
  RowPageLoader(ShardEngine.Snapshot snapshot, RowPageCache cache, long version) {
    this.snapshot = snapshot;
    this.cache = cache;
    this.version = version;
  }

  /** Skips the keys that are cached, that are not stored yet, or whose rows are large. */
  void loadPages(List<byte[]> keys) {
    for (byte[] key : keys.stream().sorted(Arrays::compareUnsigned).toList()) {
      if (canAddPage() && cache.findPage(key, version) == null) {
        byte[] value = snapshot.get(key);
        if (value != null && value.length <= CachedSnapshot.MAX_GROUP_VALUE_BYTES) {
          KeyLayout.findPartition(key)
              .filter(partition -> partition.start().length < key.length && partition.contains(key))
              .ifPresent(partition -> loadRange(new KeyRange(key, partition.end())));
        }
      }
    }
  }

  private void loadRange(KeyRange range) {
    var builder = new RowPage.Builder();
    byte[] startKey = range.start();
    try (KeyValueIterator rows = snapshot.scan(range, false)) {
      while (rows.advance()) {
        byte[] key = rows.getKey();
        if (builder.getSizeBytes() >= PAGE_BYTES) {
          addPage(builder, startKey, key);
          if (!canAddPage() || isLoaded(key)) {
            return;
          }
          builder = new RowPage.Builder();
          startKey = key;
        }
        if (!builder.tryAddRow(key, rows.getValue())) {
          addPage(builder, startKey, key);
          return;
        }
      }
    }
    addPage(builder, startKey, range.end());
  }

  /** Ignores the smaller pages of clients, which the loaded ones replace. */
  private boolean isLoaded(byte[] key) {
    RowPage page = cache.findPage(key, version);
    return page != null && page.getSizeBytes() >= PAGE_BYTES;
  }

  private boolean canAddPage() {
    return pageCount < MAX_PAGE_COUNT && cache.hasUnusedSpace() && cache.getVersion() == version;
  }

  private void addPage(RowPage.Builder builder, byte[] startKey, byte[] endKey) {
    pageCount++;
    cache.addPage(builder.build(new KeyRange(startKey.clone(), endKey.clone()), version));
  }
}
