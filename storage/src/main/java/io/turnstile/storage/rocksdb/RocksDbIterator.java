package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.PerfContext;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A bounded scan. It copies a value only on request, because a merge of all shards would otherwise
 * hold one value of each on the heap. The monitor excludes {@link #close} during {@link
 * #readBatch}, which another thread may run.
 */
final class RocksDbIterator implements KeyValueIterator {
  /** What happens to a block that is not in the block cache. */
  enum CacheUse {
    FILL,
    BYPASS,
    /** The scan fails; see {@link RocksDbFailures#isCacheMiss}. */
    CACHE_ONLY
  }

  private static final byte[] EMPTY = {};

  private final RocksDB database;
  private final NativeGuard guard;
  private final Set<RocksDbIterator> openIterators;
  private final boolean isReverse;
  private final Slice lowerBound;
  private final Slice upperBound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private boolean isPositioned;

  /** Whether the native iterator is at an entry that did not fit in the last batch. */
  private boolean isEntryUnread;

  private boolean isValid;
  private boolean isExhausted;
  private long skippedDeleteCount;
  private byte[] key = EMPTY;
  private byte @Nullable [] value = EMPTY;

  /** Runs inside the guard. The iterator is among the open ones until it is freed. */
  RocksDbIterator(
      RocksDbSnapshot.Resources resources,
      Snapshot snapshot,
      FamilyMap.Segment segment,
      boolean isReverse,
      CacheUse cacheUse) {
    database = resources.database().rocksDb();
    guard = resources.guard();
    openIterators = resources.openIterators();
    KeyRange range = segment.range();
    this.isReverse = isReverse;
    lowerBound = new Slice(range.start());
    upperBound = new Slice(range.end());
    boolean isWithinOnePrefix =
        Arrays.mismatch(range.start(), range.end()) >= RocksDbSettings.FILTERED_PREFIX_BYTES;
    options =
        new ReadOptions()
            .setSnapshot(snapshot)
            .setFillCache(cacheUse == CacheUse.FILL)
            .setReadTier(
                cacheUse == CacheUse.CACHE_ONLY
                    ? ReadTier.BLOCK_CACHE_TIER
                    : ReadTier.READ_ALL_TIER)
            .setTotalOrderSeek(isReverse || !isWithinOnePrefix)
            .setIterateLowerBound(lowerBound)
            .setIterateUpperBound(upperBound);
    iterator = database.newIterator(resources.database().getHandle(segment.family()), options);
    openIterators.add(this);
  }

  @Override
  public boolean advance() {
    return !isExhausted && guard.call(this::readNextEntry);
  }

  @Override
  public byte[] getKey() {
    return key;
  }

  @Override
  public byte[] getValue() {
    if (value == null) {
      value = guard.call(this::readValue);
    }
    return value;
  }

  /** Omits those that {@link #readBatch} has passed. */
  @Override
  public long getSkippedDeleteCount() {
    return skippedDeleteCount;
  }

  @Override
  public synchronized void close() {
    isExhausted = true;
    guard.release(this::freeMemory);
  }

  boolean isExhausted() {
    return isExhausted;
  }

  /**
   * Fills the empty {@code batch} with the next entries; with none at the end, or if the next one
   * exceeds it.
   */
  synchronized EntryBatch readBatch(EntryBatch batch) {
    guard.run(
        () -> {
          while (!isExhausted && moveToNextEntry()) {
            if (!batch.tryAppend(iterator)) {
              isEntryUnread = true;
              break;
            }
          }
        });
    return batch;
  }

  void freeMemory() {
    if (openIterators.remove(this)) {
      iterator.close();
      options.close();
      lowerBound.close();
      upperBound.close();
    }
  }

  private boolean readNextEntry() throws RocksDBException {
    // The counters belong to the calling thread, which a virtual thread does not leave in between.
    PerfContext counters = database.getPerfContext();
    long previousDeleteCount = counters.getInternalDeleteSkippedCount();
    boolean hasEntry = moveToNextEntry();
    skippedDeleteCount +=
        Math.max(0, counters.getInternalDeleteSkippedCount() - previousDeleteCount);
    if (!hasEntry) {
      // A merge keeps an exhausted input open until all of its inputs end.
      value = EMPTY;
      return false;
    }
    key = iterator.key();
    value = null;
    return true;
  }

  private boolean moveToNextEntry() throws RocksDBException {
    if (isEntryUnread) {
      isEntryUnread = false;
      return true;
    }
    if (!isPositioned) {
      if (isReverse) {
        iterator.seekToLast();
      } else {
        iterator.seekToFirst();
      }
      isPositioned = true;
    } else if (isValid) {
      if (isReverse) {
        iterator.prev();
      } else {
        iterator.next();
      }
    }
    isValid = iterator.isValid();
    if (!isValid) {
      // An error also makes the iterator invalid, and must not look like the end of the range.
      iterator.status();
      isExhausted = true;
    }
    return isValid;
  }

  private byte[] readValue() {
    if (isExhausted || !isValid) {
      throw new IllegalStateException("the iterator has no current entry");
    }
    return Objects.requireNonNull(ValueReader.readValue(iterator::value));
  }
}
