package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.StateFile;
import io.turnstile.storage.ShardEngine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * An open RocksDB database with the handles of its column families.
 *
 * @param handles by the ordinal of each {@link Family}
 */
record ShardDatabase(RocksDB rocksDb, List<ColumnFamilyHandle> handles) implements AutoCloseable {
  private static final String LIVE_BYTES_PROPERTY = "rocksdb.live-sst-files-size";

  /** Adds the families that the directory lacks, as after a release with only the default one. */
  static ShardDatabase open(
      DBOptions options, RocksDbSettings settings, boolean isCompactionEnabled, Path directory)
      throws RocksDBException {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    try {
      for (Family family : Family.values()) {
        var initial =
            ShardOptions.FamilyOptions.createInitial(directory, family, settings.getSizes());
        descriptors.add(
            new ColumnFamilyDescriptor(
                family.encodeName(),
                new ColumnFamilyOptions(settings.getFamilyOptions(family))
                    .setLevel0FileNumCompactionTrigger(initial.compactionTrigger())
                    .setTargetFileSizeBase(initial.tableBytes())
                    .setMaxCompactionBytes(initial.getMaxCompactionBytes())
                    .setDisableAutoCompactions(!isCompactionEnabled)));
      }
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      return new ShardDatabase(
          RocksDB.open(options, directory.toString(), descriptors, handles), handles);
    } catch (RocksDBException e) {
      if (String.valueOf(e.getMessage()).contains("Column families not opened")) {
        // Only a later version of the format can have further families.
        throw new StateFile.UnsupportedVersionException(
            directory, ShardEngine.FORMAT_VERSION + 1, ShardEngine.FORMAT_VERSION);
      }
      throw e;
    } finally {
      descriptors.forEach(descriptor -> descriptor.getOptions().close());
    }
  }

  /** Opens the families that the directory has, in any order, and modifies no file. */
  static ShardDatabase openReadOnly(RocksDbSettings settings, Path path) throws RocksDBException {
    // These have the most levels.
    ColumnFamilyOptions familyOptions = settings.getFamilyOptions(Family.WIDE);
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    descriptors.add(new ColumnFamilyDescriptor(Family.DEFAULT.encodeName(), familyOptions));
    try (var listOptions = new Options()) {
      for (byte[] name : RocksDB.listColumnFamilies(listOptions, path.toString())) {
        if (!Arrays.equals(name, Family.DEFAULT.encodeName())) {
          descriptors.add(new ColumnFamilyDescriptor(name, familyOptions));
        }
      }
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    return new ShardDatabase(
        RocksDB.openReadOnly(settings.getDatabaseOptions(), path.toString(), descriptors, handles),
        handles);
  }

  ColumnFamilyHandle getHandle(Family family) {
    return handles.get(family.ordinal());
  }

  long getLongProperty(Family family, String name) throws RocksDBException {
    return rocksDb.getLongProperty(getHandle(family), name);
  }

  long getLiveBytes(Family family) throws RocksDBException {
    return getLongProperty(family, LIVE_BYTES_PROPERTY);
  }

  /** Estimates the size of {@code range} in the files, dead entries included. */
  long estimateBytes(Family family, KeyRange range) {
    try (var start = new Slice(range.start());
        var end = new Slice(range.end())) {
      return rocksDb
          .getApproximateSizes(
              getHandle(family),
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  /** Returns the number of files in level 0. */
  long countFlushedFiles(Family family) throws RocksDBException {
    return Long.parseLong(rocksDb.getProperty(getHandle(family), "rocksdb.num-files-at-level0"));
  }

  long getLiveBytes() throws RocksDBException {
    return rocksDb.getAggregatedLongProperty(LIVE_BYTES_PROPERTY);
  }

  /** Returns the sequence number up to which no open snapshot reads an overwritten entry. */
  long getOldestSnapshotSequence() throws RocksDBException {
    long latestSequence = rocksDb.getLatestSequenceNumber();
    long sequence = rocksDb.getLongProperty("rocksdb.oldest-snapshot-sequence");
    return sequence == 0 ? latestSequence : sequence;
  }

  /**
   * Flushes all families atomically; a subset would separate the state from its rows.
   *
   * <p>RocksDB's wait for an atomic flush can end as soon as an earlier flush has, so it is
   * repeated for each memtable that remains. Its own flushes for a checkpoint or a range compaction
   * have the same fault, so callers precede those with this one. See
   * journal/bugs/atomic-flush-returns-early.md.
   */
  void flushMemtables(boolean shouldWait) throws RocksDBException {
    try (var options = new FlushOptions().setWaitForFlush(shouldWait).setAllowWriteStall(true)) {
      rocksDb.flush(options, handles);
      for (long remainingCount = shouldWait ? countImmutableMemtables() : 0;
          remainingCount > 0 && countImmutableMemtables() > 0;
          remainingCount--) {
        rocksDb.flush(options, handles);
      }
    }
  }

  private long countImmutableMemtables() throws RocksDBException {
    return rocksDb.getAggregatedLongProperty("rocksdb.num-immutable-mem-table");
  }

  /**
   * Also deletes one key near the end of the range. RocksDB ignores a reverse scan's lower bound
   * while it skips range-deleted keys, so without that tombstone every reverse scan of the next
   * relation would step through all of them.
   */
  void addRangeDeletion(WriteBatch batch, Family family, KeyRange range) throws RocksDBException {
    byte[] endKey = range.end();
    batch.deleteRange(getHandle(family), range.start(), endKey);
    byte[] sentinelKey = Arrays.copyOf(endKey, endKey.length + 1);
    sentinelKey[endKey.length - 1]--;
    sentinelKey[endKey.length] = (byte) 0xFF;
    if (range.contains(sentinelKey)) {
      batch.delete(getHandle(family), sentinelKey);
    }
  }

  /** Also closes the handles. */
  @Override
  public void close() {
    rocksDb.close();
  }
}
