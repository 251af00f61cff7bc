package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Scans of index entries, which skip the table files whose filters lack their prefix. */
final class PrefixFilterTest {
  private static final byte[] EMPTY = {};
  private static final int VALUE_COUNT = 30_000;

  @TempDir Path directory;
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(Path.of("target", "native"), 48 << 20, 1 << 20);
  private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);

  @BeforeEach
  void createShard() {
    factory.createEngine(directory.resolve("shard"), EMPTY);
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  /** The IDs take 1, 2 and 3 bytes, so the value ends before, at and after the prefix's end. */
  @ParameterizedTest(name = "relationId={0}")
  @ValueSource(ints = {0, 7, 300})
  void findsEntriesInFilesWithAndWithoutPrefixes(int relationId) throws RocksDBException {
    var random = new Random(relationId);
    writeFileWithoutPrefixes(createPuts(relationId, random));
    try (ShardEngine engine = factory.openEngine(directory.resolve("shard"))) {
      for (int round = 0; round < 10; round++) {
        List<Mutation> mutations = createPuts(relationId, random);
        KeyRange deleted = createRange(relationId, random.nextInt(VALUE_COUNT), 2000);
        mutations.add(new Mutation(Mutation.Kind.DELETE_RANGE, deleted.start(), deleted.end()));
        getKeysIn(deleted).clear();
        NavigableSet<byte[]> deletedKeys =
            getKeysIn(createRange(relationId, random.nextInt(VALUE_COUNT), 2000));
        deletedKeys.forEach(key -> mutations.add(new Mutation(Mutation.Kind.DELETE, key, EMPTY)));
        deletedKeys.clear();
        engine.write(mutations, EMPTY);
        engine.flush();
        try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
          for (int i = 0; i < 1000; i++) {
            KeyRange range =
                createRange(relationId, random.nextInt(VALUE_COUNT), i % 4 == 0 ? 3 : 1);
            assertThat(scanKeys(snapshot, range, false)).isEqualTo(getKeysIn(range).toArray());
            assertThat(scanKeys(snapshot, range, true))
                .isEqualTo(getKeysIn(range).descendingSet().toArray());
          }
        }
      }
    }
  }

  @Test
  void searchesFewFilesForUnusedValues() throws RocksDBException {
    var random = new Random(1);
    try (ShardEngine engine = factory.openEngine(directory.resolve("shard"));
        // Any database gives access to the counters of the calling thread.
        RocksDB other = RocksDB.open(directory.resolve("other").toString())) {
      engine.write(createPuts(7, random), EMPTY);
      engine.flush();
      try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
        other.getPerfContext().reset();
        for (int value = 0; value < VALUE_COUNT; value += VALUE_COUNT / 100) {
          KeyRange range = createRange(7, value, 1);
          if (getKeysIn(range).isEmpty()) {
            assertThat(scanKeys(snapshot, range, false)).isEmpty();
          }
        }
        assertThat(other.getPerfContext().getBlockReadCount()).isLessThan(5);
      }
    }
  }

  @Test
  void reverseScanDoesNotReadThePrecedingDeletedRelation() throws RocksDBException {
    try (ShardEngine engine = factory.openEngine(directory.resolve("shard"));
        RocksDB other = RocksDB.open(directory.resolve("other").toString())) {
      engine.write(createPuts(7, new Random(1)), EMPTY);
      // This snapshot keeps the deleted keys in the file of their range tombstone.
      try (ShardEngine.Snapshot earlier = engine.createSnapshot()) {
        KeyRange deleted = KeyRange.ofPrefix(KeyLayout.startKey(7).toByteArray());
        engine.write(
            List.of(new Mutation(Mutation.Kind.DELETE_RANGE, deleted.start(), deleted.end())),
            EMPTY);
        engine.flush();
        try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
          other.getPerfContext().reset();
          assertThat(scanKeys(snapshot, createRange(8, 0, 1), true)).isEmpty();
          assertThat(other.getPerfContext().getUserKeyComparisonCount()).isBetween(1L, 1000L);
          assertThat(scanKeys(snapshot, deleted, true)).isEmpty();
        }
        assertThat(scanKeys(earlier, deleted, false)).isEqualTo(keys.toArray());
      }
    }
  }

  /** Uses the filters of release 0.2.0. */
  private void writeFileWithoutPrefixes(List<Mutation> puts) throws RocksDBException {
    new SystemDisk().deleteRecursively(directory.resolve("shard"));
    try (var filter = new BloomFilter(10);
        var options =
            new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(
                    new BlockBasedTableConfig()
                        .setFilterPolicy(filter)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true));
        RocksDB database = RocksDB.open(options, directory.resolve("shard").toString())) {
      for (Mutation put : puts) {
        database.put(put.key(), put.value());
      }
      database.compactRange();
    }
  }

  private List<Mutation> createPuts(int relationId, Random random) {
    List<Mutation> puts = new ArrayList<>();
    for (int i = 0; i < 8000; i++) {
      BinaryWriter key = startKey(relationId, random.nextInt(VALUE_COUNT));
      KeyLayout.writeUuid(key, new UUID(random.nextLong(), random.nextLong()));
      keys.add(key.toByteArray());
      puts.add(new Mutation(Mutation.Kind.PUT, key.toByteArray(), EMPTY));
    }
    return puts;
  }

  private NavigableSet<byte[]> getKeysIn(KeyRange range) {
    return keys.subSet(range.start(), true, range.end(), false);
  }

  private static Object[] scanKeys(
      ShardEngine.Snapshot snapshot, KeyRange range, boolean isReverse) {
    List<byte[]> found = new ArrayList<>();
    try (KeyValueIterator entries = snapshot.scan(range, isReverse)) {
      while (entries.advance()) {
        found.add(entries.getKey());
      }
    }
    return found.toArray();
  }

  private static KeyRange createRange(int relationId, int firstValue, int valueCount) {
    return new KeyRange(
        startKey(relationId, firstValue).toByteArray(),
        KeyRange.ofPrefix(startKey(relationId, firstValue + valueCount - 1).toByteArray()).end());
  }

  private static BinaryWriter startKey(int relationId, int value) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    KeyLayout.writeUuid(key, new UUID(value / 2, value));
    return key;
  }
}
