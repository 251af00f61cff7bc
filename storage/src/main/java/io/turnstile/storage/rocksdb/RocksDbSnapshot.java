package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BlockingHook;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.rocksdb.RocksDbIterator.CacheUse;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot with the {@link FamilyMap} of the same write. */
final class RocksDbSnapshot implements ShardEngine.Snapshot {
  /**
   * What the snapshots of one engine share.
   *
   * @param openIterators those that closing the engine must free
   */
  record Resources(
      ShardDatabase database,
      NativeGuard guard,
      Set<RocksDbIterator> openIterators,
      CacheAdmission admission,
      ReadAheadIterator.Resources readAhead) {}

  private final Resources resources;
  private final FamilyMap familyMap;
  private final Snapshot snapshot;
  private final ReadOptions cachingOptions;
  private final ReadOptions nonCachingOptions;
  private final ReadOptions cacheOnlyOptions;

  /** The caller excludes writes. */
  RocksDbSnapshot(Resources resources, FamilyMap familyMap) {
    this.resources = resources;
    this.familyMap = familyMap;
    snapshot = resources.guard().call(resources.database().rocksDb()::getSnapshot);
    cachingOptions = new ReadOptions().setSnapshot(snapshot);
    nonCachingOptions = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    cacheOnlyOptions =
        new ReadOptions().setSnapshot(snapshot).setReadTier(ReadTier.BLOCK_CACHE_TIER);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    ColumnFamilyHandle handle = resources.database().getHandle(familyMap.findFamily(key));
    return resources
        .guard()
        .<byte @Nullable []>call(
            () -> {
              if (BlockingHook.isThreadShared()) {
                try {
                  return readValue(handle, cacheOnlyOptions, key);
                } catch (RocksDBException e) {
                  if (!RocksDbFailures.isCacheMiss(e)) {
                    throw e;
                  }
                  BlockingHook.prepareToBlock();
                }
              }
              return readValue(
                  handle,
                  resources.admission().shouldAdmitLookup() ? cachingOptions : nonCachingOptions,
                  key);
            });
  }

  @Override
  public KeyValueIterator scan(KeyRange range, boolean isReverse) {
    List<FamilyMap.Segment> parts = familyMap.splitRange(range);
    return scanParts(isReverse ? parts.reversed() : parts, part -> scanPart(part, isReverse));
  }

  @Override
  public KeyValueIterator scanWithoutCaching(KeyRange range) {
    BlockingHook.prepareToBlock();
    return scanParts(
        familyMap.splitRange(range), part -> openIterator(part, false, CacheUse.BYPASS));
  }

  @Override
  public void close() {
    cachingOptions.close();
    nonCachingOptions.close();
    cacheOnlyOptions.close();
    resources.guard().release(() -> resources.database().rocksDb().releaseSnapshot(snapshot));
  }

  private byte @Nullable [] readValue(ColumnFamilyHandle handle, ReadOptions options, byte[] key)
      throws RocksDBException {
    return ValueReader.readValue(
        target -> resources.database().rocksDb().get(handle, options, key, target));
  }

  private KeyValueIterator scanPart(FamilyMap.Segment part, boolean isReverse) {
    return new CacheFirstIterator(
        part.range(),
        isReverse,
        (range, isCacheOnly) ->
            new ReadAheadIterator(
                openIterator(
                    new FamilyMap.Segment(range, part.family()),
                    isReverse,
                    isCacheOnly ? CacheUse.CACHE_ONLY : CacheUse.FILL),
                resources.readAhead()));
  }

  private static KeyValueIterator scanParts(
      List<FamilyMap.Segment> parts, Function<FamilyMap.Segment, KeyValueIterator> openPart) {
    return parts.size() == 1
        ? openPart.apply(parts.getFirst())
        : new ConcatenatedIterator<>(parts, openPart);
  }

  private RocksDbIterator openIterator(
      FamilyMap.Segment part, boolean isReverse, CacheUse cacheUse) {
    return resources
        .guard()
        .call(() -> new RocksDbIterator(resources, snapshot, part, isReverse, cacheUse));
  }
}
