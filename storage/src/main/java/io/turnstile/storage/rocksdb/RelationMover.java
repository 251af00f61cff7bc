package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Classifies each relation by the writes that it receives, and moves a wide or a busy one out of
 * the default family.
 *
 * <p>A move proceeds from the relation's last key to its first, so appended rows are never copied.
 * Each step copies about as many bytes as the relation has received since the previous step, so a
 * static relation keeps its files. One atomic write inserts the entries, deletes them from the
 * default family and stores the {@link FamilyMap}: a crash or a checkpoint sees each entry once.
 *
 * <p>Calls are inside the guard, and serial with the engine's writes and snapshots.
 */
final class RelationMover {
  static final byte[] MAP_KEY = {0, 'f'};

  /** The mean size of key and value from which a relation's rows are wide. */
  private static final int MIN_WIDE_ENTRY_BYTES = 256;

  /** A relation is busy only if three quarters of this many written keys are already stored. */
  private static final int SAMPLED_KEY_COUNT = 16;

  /** The relations up to this ID hold staged writes, which are deleted soon after their commit. */
  private static final long MAX_STAGE_RELATION_ID = -2;

  private static final byte[] EMPTY = {};

  /**
   * The part of one write that goes to one relation.
   *
   * @param getKey returns the key of each of the {@code mutationCount} puts and deletes
   */
  record RelationWrite(
      KeyRange relation,
      long putCount,
      long putBytes,
      int mutationCount,
      IntFunction<byte[]> getKey) {}

  /** The writes to one relation since the engine was opened. */
  private static final class Usage {
    long putCount;
    long putBytes;
    long bytesSinceStep;
  }

  private final ShardDatabase database;
  private final WriteOptions writeOptions;
  private final SpaceReclaimer reclaimer;
  private final StorageSizes sizes;
  private final NavigableMap<byte[], Usage> usageByPrefix = new TreeMap<>(Arrays::compareUnsigned);

  /** Equals the stored map. */
  private FamilyMap familyMap;

  RelationMover(
      ShardDatabase database,
      WriteOptions writeOptions,
      SpaceReclaimer reclaimer,
      StorageSizes sizes)
      throws RocksDBException {
    this.database = database;
    this.writeOptions = writeOptions;
    this.reclaimer = reclaimer;
    this.sizes = sizes;
    byte[] stored = database.rocksDb().get(MAP_KEY);
    familyMap = stored == null ? FamilyMap.EMPTY : FamilyMap.decode(stored);
  }

  /** Returns the keys of the relation of {@code key}, or empty if it is in none. */
  static Optional<KeyRange> findRelation(byte[] key) {
    int prefixLength = KeyLayout.findComponentEnd(key, 0);
    return prefixLength < 0 || Math.abs((key[0] & 0xFF) - KeyLayout.ZERO_TAG) > Long.BYTES
        ? Optional.empty()
        : Optional.of(KeyRange.ofPrefix(Arrays.copyOf(key, prefixLength)))
            .filter(relation -> relation.contains(key));
  }

  FamilyMap getFamilyMap() {
    return familyMap;
  }

  /** Follows a write that has stored {@code storedMap}. */
  void setFamilyMap(FamilyMap storedMap) {
    familyMap = storedMap;
  }

  /** Forgets the relations that begin in the non-empty {@code deletedRange}. */
  void removeRelations(KeyRange deletedRange) {
    usageByPrefix.subMap(deletedRange.start(), deletedRange.end()).clear();
  }

  /** Precedes {@code write}, and may move a part of its relation. */
  void recordWrite(RelationWrite write) throws RocksDBException {
    KeyRange relation = write.relation();
    if (familyMap.findFamily(relation.start()) != Family.DEFAULT) {
      return;
    }
    Usage usage = usageByPrefix.computeIfAbsent(relation.start(), _ -> new Usage());
    usage.putCount += write.putCount();
    usage.putBytes += write.putBytes();
    usage.bytesSinceStep += write.putBytes();
    if (usage.bytesSinceStep < sizes.minMoveBytes()) {
      return;
    }
    try (var batch = new WriteBatch()) {
      Optional<FamilyMap.Segment> step = tryCopyNextStep(write, usage, batch);
      if (step.isPresent()) {
        writeStep(step.get(), batch);
      }
    }
    usage.bytesSinceStep = 0;
  }

  /**
   * Adds the entries of the next step to {@code batch}, and returns their range and new family.
   * Returns empty if the relation stays in the default family, or if a read fails.
   */
  private Optional<FamilyMap.Segment> tryCopyNextStep(
      RelationWrite write, Usage usage, WriteBatch batch) throws RocksDBException {
    try {
      List<FamilyMap.Segment> parts = familyMap.splitRange(write.relation());
      Family target = parts.size() > 1 ? parts.get(1).family() : classify(write, usage);
      if (target == Family.DEFAULT) {
        return Optional.empty();
      }
      KeyRange unmoved = parts.getFirst().range();
      byte[] firstKey =
          copyLastEntries(unmoved, usage.bytesSinceStep, batch, database.getHandle(target));
      KeyRange moved = firstKey == null ? unmoved : new KeyRange(firstKey, unmoved.end());
      return Optional.of(new FamilyMap.Segment(moved, target));
    } catch (RocksDBException e) {
      RocksDbFailures.ignoreOptionalReadFailure(e);
      return Optional.empty();
    }
  }

  private Family classify(RelationWrite write, Usage usage) throws RocksDBException {
    // In their table's family, these would overlap its appended rows, and be compacted with them.
    // See journal/staged-load-bytes.md.
    if (KeyLayout.readInteger(write.relation().start(), 0) <= MAX_STAGE_RELATION_ID) {
      return Family.BUSY;
    }
    if (usage.putBytes >= usage.putCount * MIN_WIDE_ENTRY_BYTES) {
      return Family.WIDE;
    }
    if (database.getLiveBytes(Family.DEFAULT) < sizes.minDefaultBytesForBusy()
        || database.estimateBytes(Family.DEFAULT, write.relation()) > sizes.maxBusyBytes()) {
      return Family.DEFAULT;
    }
    int storedCount = 0;
    for (int i = 0; i < SAMPLED_KEY_COUNT; i++) {
      byte[] key =
          write.getKey().apply((int) ((long) i * write.mutationCount() / SAMPLED_KEY_COUNT));
      storedCount += database.rocksDb().get(key, EMPTY) == RocksDB.NOT_FOUND ? 0 : 1;
    }
    return storedCount >= SAMPLED_KEY_COUNT * 3 / 4 ? Family.BUSY : Family.DEFAULT;
  }

  private void writeStep(FamilyMap.Segment step, WriteBatch batch) throws RocksDBException {
    if (batch.count() > 0) {
      reclaimer.deleteRange(batch, Family.DEFAULT, step.range());
    }
    FamilyMap nextMap = familyMap.assignRange(step.range(), step.family());
    batch.put(MAP_KEY, nextMap.encode());
    database.rocksDb().write(writeOptions, batch);
    familyMap = nextMap;
  }

  /**
   * Copies {@code range} backward from the default family. Returns the key with which the entries
   * reached {@code maxBytes}, or null if all of them are smaller.
   */
  private byte @Nullable [] copyLastEntries(
      KeyRange range, long maxBytes, WriteBatch batch, ColumnFamilyHandle target)
      throws RocksDBException {
    try (var lowerBound = new Slice(range.start());
        var upperBound = new Slice(range.end());
        var options =
            new ReadOptions()
                .setTotalOrderSeek(true)
                .setFillCache(false)
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound);
        RocksIterator entries = database.rocksDb().newIterator(options)) {
      long sizeBytes = 0;
      for (entries.seekToLast(); entries.isValid(); entries.prev()) {
        byte[] key = entries.key();
        byte[] value = entries.value();
        batch.put(target, key, value);
        sizeBytes += key.length + value.length;
        if (sizeBytes >= maxBytes) {
          return key;
        }
      }
      // An error also makes the iterator invalid, and must not look like the end of the range.
      entries.status();
      return null;
    }
  }
}
