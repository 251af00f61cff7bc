package io.turnstile.storage.buffer;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A RocksDB snapshot that reads from the {@link RowPageCache} first, and fills it. */
final class CachedSnapshot implements ShardEngine.Snapshot {
  /** A scan fills a page with what it reads anyway. */
  private static final int SCAN_MISS_COUNT = 2;

  /** Reading a group takes about as long as this many lookups. */
  private static final int GROUP_MISS_COUNT = 5;

  /** This many keys of a shard, which differ only in their last byte, share a page. */
  private static final int GROUP_KEY_COUNT = 32;

  /** A group of such rows fits in a page. */
  static final int MAX_GROUP_VALUE_BYTES = 200;

  /** A long scan adds no page after this many, or repeated table scans would fill the cache. */
  private static final int MAX_SCAN_PAGE_COUNT = 4;

  private final ShardEngine.Snapshot snapshot;
  private final RowPageCache cache;
  private final long version;

  /** No write to RocksDB may lie between the creation of {@code snapshot} and this call. */
  CachedSnapshot(ShardEngine.Snapshot snapshot, RowPageCache cache) {
    this.snapshot = snapshot;
    this.cache = cache;
    version = cache.getVersion();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    RowPage page = cache.findPage(key, version);
    if (page != null) {
      return page.findValue(key);
    }
    byte[] value = snapshot.get(key);
    if (value != null && value.length <= MAX_GROUP_VALUE_BYTES) {
      countGroupMiss(key);
    }
    return value;
  }

  @Override
  public KeyValueIterator scan(KeyRange range, boolean isReverse) {
    return isReverse ? snapshot.scan(range, true) : new PageIterator(range);
  }

  @Override
  public KeyValueIterator scanWithoutCaching(KeyRange range) {
    return snapshot.scanWithoutCaching(range);
  }

  @Override
  public void close() {
    snapshot.close();
  }

  /** See {@link ShardEngine#warmCache}. */
  void warmCache(List<byte[]> keys, boolean shouldLoadRows) {
    if (shouldLoadRows) {
      new RowPageLoader(snapshot, cache, version).loadPages(keys);
    } else {
      keys.forEach(this::get);
    }
  }

  private void countGroupMiss(byte[] key) {
    int lastIndex = key.length - 1;
    int mask = getGroupMask(key);
    byte[] start = key.clone();
    start[lastIndex] = (byte) (key[lastIndex] & ~mask);
    // Only the misses since the last drain count, because drains drop a changed, rarely read group.
    if (cache.shouldAdmit(start, version, GROUP_MISS_COUNT, /* counterSeed= */ version)) {
      byte[] last = key.clone();
      last[lastIndex] = (byte) (key[lastIndex] | mask);
      try (var rows = new RecordingIterator(new KeyRange(start, KeyLayout.getSuccessor(last)))) {
        while (rows.builder != null) {
          var _ = rows.advance();
        }
      }
    }
  }

  /** Adjacent keys of one component are spread over all shards, so their group is wider. */
  private int getGroupMask(byte[] key) {
    boolean isSpread =
        KeyLayout.findComponentEnd(key, KeyLayout.findComponentEnd(key, 0)) == key.length;
    int shardCount = isSpread ? Math.max(1, cache.getOpenShardCount()) : 1;
    return Integer.highestOneBit(Math.min(1 << Byte.SIZE, GROUP_KEY_COUNT * shardCount)) - 1;
  }

  /** Reads cached pages as far as they are adjacent, and the rest of its range from RocksDB. */
  private final class PageIterator implements KeyValueIterator {
    private final byte[] endKey;

    /** Where {@code page} ends, or the scan starts. */
    private byte[] nextKey;

    private @Nullable RowPage page;
    private int pageCount;

    /**
     * The current row of {@link #page}; less than {@link #endIndex} unless the range has no row of
     * it.
     */
    private int index;

    private int endIndex;
    private byte[] key;

    /** Once non-null, it has all further rows, and {@link #page} is null. */
    private @Nullable KeyValueIterator remainder;

    PageIterator(KeyRange range) {
      nextKey = range.start();
      endKey = range.end();
      key = nextKey;
    }

    @Override
    public boolean advance() {
      while (remainder == null) {
        if (page != null && index + 1 < endIndex) {
          key = page.copyKey(++index);
          return true;
        }
        if (Arrays.compareUnsigned(nextKey, endKey) >= 0) {
          return false;
        }
        moveToNextPage();
      }
      return remainder.advance();
    }

    @Override
    public byte[] getKey() {
      return remainder != null ? remainder.getKey() : key;
    }

    @Override
    public byte[] getValue() {
      return remainder != null
          ? remainder.getValue()
          : Objects.requireNonNull(Objects.requireNonNull(page).copyValue(index));
    }

    @Override
    public long getSkippedDeleteCount() {
      return remainder != null ? remainder.getSkippedDeleteCount() : 0;
    }

    @Override
    public void close() {
      if (remainder != null) {
        remainder.close();
      }
    }

    private void moveToNextPage() {
      page = cache.findPage(nextKey, version);
      if (page != null) {
        pageCount++;
        index = page.findLowerBound(nextKey) - 1;
        endIndex = page.findLowerBound(endKey);
        nextKey = page.getRange().end();
        return;
      }
      var range = new KeyRange(nextKey, endKey);
      remainder =
          pageCount < MAX_SCAN_PAGE_COUNT
                  && cache.shouldAdmit(nextKey, version, SCAN_MISS_COUNT, /* counterSeed= */ 0)
              ? new RecordingIterator(range)
              : snapshot.scan(range, false);
    }
  }

  /**
   * Scans RocksDB, and caches the first page of what its caller has read. It copies a value on
   * request or when it leaves the row, so that a merge of all shards holds no value of each.
   */
  private final class RecordingIterator implements KeyValueIterator {
    private final KeyRange range;
    private final KeyValueIterator input;

    /** Null once the page has ended. */
    private RowPage.@Nullable Builder builder = new RowPage.Builder();

    /** The builder has all rows from the start of the range until this key, which is exclusive. */
    private byte[] recordedEndKey;

    /**
     * Whether the input's current row has yet to enter the builder; its key is then {@link
     * #recordedEndKey}.
     */
    private boolean isRowUnrecorded;

    RecordingIterator(KeyRange range) {
      this.range = range;
      recordedEndKey = range.start();
      input = snapshot.scan(range, false);
    }

    @Override
    public boolean advance() {
      if (isRowUnrecorded) {
        var _ = getValue();
      }
      boolean hasEntry = input.advance();
      if (builder != null) {
        isRowUnrecorded = hasEntry;
        recordedEndKey = hasEntry ? input.getKey() : range.end();
        if (!hasEntry) {
          finishPage();
        }
      }
      return hasEntry;
    }

    @Override
    public byte[] getKey() {
      return input.getKey();
    }

    @Override
    public byte[] getValue() {
      byte[] value = input.getValue();
      if (builder != null && isRowUnrecorded) {
        isRowUnrecorded = false;
        if (builder.tryAddRow(input.getKey(), value)) {
          recordedEndKey = KeyLayout.getSuccessor(input.getKey());
        } else {
          finishPage();
        }
      }
      return value;
    }

    @Override
    public long getSkippedDeleteCount() {
      return input.getSkippedDeleteCount();
    }

    @Override
    public void close() {
      finishPage();
      input.close();
    }

    private void finishPage() {
      if (builder != null) {
        cache.addPage(
            builder.build(new KeyRange(range.start().clone(), recordedEndKey.clone()), version));
        builder = null;
      }
    }
  }
}
