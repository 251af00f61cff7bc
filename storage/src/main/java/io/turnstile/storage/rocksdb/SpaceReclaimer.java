package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Codec;
import io.turnstile.storage.ShardException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the deleted ranges of a shard once they cover much of it. A range tombstone is tiny, so
 * a dropped table would stay on disk, and in every copy, until later writes had moved the tombstone
 * through all levels. The ranges are stored in the shard, so they survive a restart and reach its
 * copies. Thread-safe; callers are inside the guard.
 */
final class SpaceReclaimer {
  private static final Logger logger = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final long MIN_DELETED_BYTES = 1 << 20;
  private static final byte[] RANGES_KEY = {0, 'd'};
  private static final Codec<StoredRanges> CODEC = Codec.derive(StoredRanges.class);

  private record StoredRanges(List<KeyRange> ranges) {}

  private final RocksDB database;
  private final NativeGuard guard;
  private final Executor executor;
  private final List<KeyRange> deletedRanges = new ArrayList<>();
  private long deletedBytes;

  /** Snapshots up to this sequence number still read the deleted rows. */
  private long lastDeleteSequence = -1;

  private boolean hasLoadedRanges;

  private boolean isRunning;

  SpaceReclaimer(RocksDB database, NativeGuard guard, Executor executor) {
    this.database = database;
    this.guard = guard;
    this.executor = executor;
  }

  /** Called before the delete is written. Returns whether the range is large enough to be kept. */
  synchronized boolean recordRangeDelete(byte[] startKey, byte[] endKey) throws RocksDBException {
    loadRanges();
    boolean isAdded = tryAddRange(new KeyRange(startKey, endKey));
    if (isAdded) {
      lastDeleteSequence = database.getLatestSequenceNumber();
    }
    return isAdded;
  }

  /** Adds the ranges that await compaction to {@code batch}. */
  synchronized void storeRanges(WriteBatch batch) throws RocksDBException {
    batch.put(RANGES_KEY, CODEC.encode(new StoredRanges(deletedRanges)));
  }

  private void loadRanges() throws RocksDBException {
    if (!hasLoadedRanges) {
      byte[] value = database.get(RANGES_KEY);
      hasLoadedRanges = true;
      if (value != null) {
        CODEC.decode(value).ranges().forEach(this::tryAddRange);
      }
    }
  }

  private boolean tryAddRange(KeyRange range) {
    try (var start = new Slice(range.start());
        var end = new Slice(range.end())) {
      long sizeBytes =
          database
              .getApproximateSizes(
                  List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
      if (sizeBytes < MIN_DELETED_BYTES) {
        return false;
      }
      deletedRanges.add(range);
      deletedBytes += sizeBytes;
      return true;
    }
  }

  /** Starts a compaction if it would free at least a quarter of the shard. */
  synchronized void compactIfAboveThreshold() throws RocksDBException {
    loadRanges();
    if (deletedBytes > 0
        && !isRunning
        && deletedBytes >= database.getLongProperty(RocksDbEngine.LIVE_BYTES_PROPERTY) / 4
        && database.getLongProperty("rocksdb.oldest-snapshot-sequence") > lastDeleteSequence) {
      isRunning = true;
      long reclaimedBytes = deletedBytes;
      List<KeyRange> ranges = List.copyOf(deletedRanges);
      executor.execute(
          () -> {
            if (tryCompact(ranges)) {
              finishCompaction(ranges.size(), reclaimedBytes);
              storeRemainingRanges();
            } else {
              finishCompaction(0, 0);
            }
          });
    }
  }

  /** Returns the deleted bytes that a queued or running compaction must read. */
  synchronized long getPendingBytes() {
    return isRunning ? deletedBytes : 0;
  }

  private boolean tryCompact(List<KeyRange> ranges) {
    try (var options = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
      // A tombstone can have reached the last level while a snapshot still needed its rows.
      options.setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
      for (KeyRange range : ranges) {
        guard.run(() -> database.compactRange(null, range.start(), range.end(), options));
      }
      return true;
    } catch (ShardException e) {
      logger.debug("Compaction after a range delete failed and will be retried", e);
      return false;
    }
  }

  private synchronized void finishCompaction(int rangeCount, long reclaimedBytes) {
    deletedRanges.subList(0, rangeCount).clear();
    deletedBytes -= reclaimedBytes;
    isRunning = false;
  }

  /** Enters the guard before the monitor, as all other callers do. */
  private void storeRemainingRanges() {
    try (var batch = new WriteBatch();
        var options = new WriteOptions().setDisableWAL(true)) {
      guard.run(
          () -> {
            synchronized (this) {
              storeRanges(batch);
              database.write(options, batch);
            }
          });
    } catch (ShardException e) {
      logger.debug("Compacted ranges stay recorded, and are measured again after a restart", e);
    }
  }
}
