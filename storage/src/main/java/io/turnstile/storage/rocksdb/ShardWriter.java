package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.storage.InterleavedMutations;
import io.turnstile.storage.buffer.SortedRecords;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes mutations to the families of their keys, in one batch with the shard's state. Calls are
 * serial, and inside the guard.
 */
final class ShardWriter implements AutoCloseable {
  static final byte[] STATE_KEY = {0, 's'};

  private final ShardDatabase database;
  private final SpaceReclaimer reclaimer;
  private final ShardOptions shardOptions;
  private final long minScatteredBytes;
  private final boolean mayMoveRelations;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final RelationMover mover;
  private final int[] familyIds;

  ShardWriter(
      ShardDatabase database,
      SpaceReclaimer reclaimer,
      StorageSizes sizes,
      ShardOptions shardOptions)
      throws RocksDBException {
    this.database = database;
    this.reclaimer = reclaimer;
    this.shardOptions = shardOptions;
    // The rows of concurrent loads overlap each other, but only within the newest files.
    minScatteredBytes = 2 * sizes.memtableBytes();
    mayMoveRelations = shardOptions.isCompactionEnabled();
    mover = new RelationMover(database, writeOptions, reclaimer, sizes);
    familyIds = database.handles().stream().mapToInt(ColumnFamilyHandle::getID).toArray();
  }

  FamilyMap getFamilyMap() {
    return mover.getFamilyMap();
  }

  void write(List<Mutation> mutations, byte[] state) throws RocksDBException {
    if (mayMoveRelations) {
      recordPuts(
          mutations instanceof InterleavedMutations interleaved
              ? interleaved.getPointMutations()
              : mutations);
    }
    FamilyMap familyMap = mover.getFamilyMap();
    try (var batch = new WriteBatch();
        RangeDeletionFilter filter = createFilter(mutations)) {
      for (Mutation mutation : mutations) {
        boolean affectsDefaultFamily = filter == null || filter.shouldWrite(mutation);
        byte[] key = mutation.key();
        switch (mutation.kind()) {
          case PUT ->
              batch.put(database.getHandle(familyMap.findFamily(key)), key, mutation.value());
          case DELETE -> batch.delete(database.getHandle(familyMap.findFamily(key)), key);
          case DELETE_RANGE ->
              familyMap =
                  deleteRange(
                      batch, familyMap, new KeyRange(key, mutation.value()), affectsDefaultFamily);
        }
      }
      if (!familyMap.equals(mover.getFamilyMap())) {
        batch.put(RelationMover.MAP_KEY, familyMap.encode());
      }
      batch.put(STATE_KEY, state);
      database.rocksDb().write(writeOptions, batch);
    }
    mover.setFamilyMap(familyMap);
  }

  void writeSorted(SortedRecords records, byte[] state) throws RocksDBException {
    if (mayMoveRelations) {
      recordPuts(records);
    }
    var stateRecord = new Mutation(Mutation.Kind.PUT, STATE_KEY, state);
    byte[] idByIndex = findFamilyIds(records);
    try (WriteBatch batch =
        SerializedBatches.createBatch(stateRecord, records, index -> idByIndex[index])) {
      database.rocksDb().write(writeOptions, batch);
    }
  }

  @Override
  public void close() {
    writeOptions.close();
  }

  /** Returns the map for the following mutations. */
  private FamilyMap deleteRange(
      WriteBatch batch, FamilyMap familyMap, KeyRange range, boolean affectsDefaultFamily)
      throws RocksDBException {
    if (KeyLayout.findRangeToCompact(range).isPresent()) {
      reclaimer.requestCompaction(batch, range);
      return familyMap;
    }
    for (FamilyMap.Segment part : familyMap.splitRange(range)) {
      if (affectsDefaultFamily || part.family() != Family.DEFAULT) {
        reclaimer.deleteRange(batch, part.family(), part.range());
      }
      mover.removeRelations(part.range());
    }
    return familyMap.removeSegments(range);
  }

  /** Returns null unless {@code mutations} has many range deletions. */
  private @Nullable RangeDeletionFilter createFilter(List<Mutation> mutations) {
    int rangeCount =
        mutations instanceof InterleavedMutations interleaved
            ? interleaved.size() - interleaved.getPointMutations().size()
            : 0;
    return rangeCount > RangeDeletionFilter.UNFILTERED_RANGE_COUNT
        ? new RangeDeletionFilter(database.rocksDb(), rangeCount)
        : null;
  }

  private byte[] findFamilyIds(SortedRecords records) {
    byte[] idByIndex = new byte[records.getRecordCount()];
    if (idByIndex.length > 0) {
      var keys =
          new KeyRange(
              records.copyKey(0), KeyLayout.getSuccessor(records.copyKey(idByIndex.length - 1)));
      for (FamilyMap.Segment part : mover.getFamilyMap().splitRange(keys)) {
        Arrays.fill(
            idByIndex,
            records.findLowerBound(part.range().start()),
            records.findLowerBound(part.range().end()),
            (byte) familyIds[part.family().ordinal()]);
      }
    }
    return idByIndex;
  }

  private void recordPuts(SortedRecords records) throws RocksDBException {
    int index = 0;
    while (index < records.getRecordCount()) {
      Optional<KeyRange> relation = RelationMover.findRelation(records.copyKey(index));
      if (relation.isEmpty()) {
        index++;
        continue;
      }
      int startIndex = index;
      int endIndex = records.findLowerBound(relation.get().end());
      long putCount = 0;
      long putBytes = 0;
      for (; index < endIndex; index++) {
        int sizeBytes = records.getPutBytes(index);
        putCount += sizeBytes > 0 ? 1 : 0;
        putBytes += sizeBytes;
      }
      detectScatteredWrites(records.copyKey(startIndex), records.copyKey(endIndex - 1));
      mover.recordWrite(
          new RelationMover.RelationWrite(
              relation.get(),
              putCount,
              putBytes,
              endIndex - startIndex,
              offset -> records.copyKey(startIndex + offset)));
    }
  }

  /** The arguments are the first and the last key that a drain writes to one relation. */
  private void detectScatteredWrites(byte[] firstKey, byte[] lastKey) {
    if (!shardOptions.hasScatteredWideWrites()
        && mover.getFamilyMap().findFamily(lastKey) == Family.WIDE
        && database.estimateBytes(
                Family.WIDE, new KeyRange(firstKey, KeyLayout.getSuccessor(lastKey)))
            >= minScatteredBytes) {
      shardOptions.recordScatteredWideWrites();
    }
  }

  private void recordPuts(List<Mutation> mutations) throws RocksDBException {
    NavigableMap<KeyRange, PutSummary> summaryByRelation =
        new TreeMap<>(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      Optional<KeyRange> relation = RelationMover.findRelation(mutation.key());
      if (mutation.kind() == Mutation.Kind.PUT && relation.isPresent()) {
        PutSummary summary =
            summaryByRelation.computeIfAbsent(relation.get(), _ -> new PutSummary());
        summary.indexes.add(index);
        summary.sizeBytes += mutation.getEncodedSizeBytes();
      }
    }
    for (Map.Entry<KeyRange, PutSummary> entry : summaryByRelation.entrySet()) {
      int[] indexes = entry.getValue().indexes.build().toArray();
      mover.recordWrite(
          new RelationMover.RelationWrite(
              entry.getKey(),
              indexes.length,
              entry.getValue().sizeBytes,
              indexes.length,
              offset -> mutations.get(indexes[offset]).key()));
    }
  }

  private static final class PutSummary {
    final IntStream.Builder indexes = IntStream.builder();
    long sizeBytes;
  }
}
