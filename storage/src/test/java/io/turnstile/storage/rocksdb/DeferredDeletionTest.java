package io.turnstile.storage.rocksdb;

import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createKey;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createPut;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createRangeDeletion;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.buffer.NodeBuffers;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** Range deletions over write buffers whose background drains run only on request. */
final class DeferredDeletionTest {
  private static final int TABLE_ID = 20;
  private static final int KEY_COUNT = 300;

  private record Version(ShardEngine.Snapshot snapshot, NavigableMap<byte[], byte[]> rows) {}

  @TempDir Path directory;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(Path.of("target", "native"), 64 << 20, 1 << 20);

  /** The expected rows after each write. A write's state is its index. */
  private final List<NavigableMap<byte[], byte[]>> history =
      new ArrayList<>(List.of(new TreeMap<>(Arrays::compareUnsigned)));

  private RocksDbEngine base;
  private ShardEngine engine;

  @BeforeEach
  void openEngine() {
    base = factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ true);
    engine = new NodeBuffers(128 << 10, () -> 1, tasks::add, 1).createEngine(base);
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @Test
  void onlyAReadOfTheDeletedRangeWaitsForTheDrain() throws RocksDBException {
    var random = new Random(1);
    write(List.of(createPut(TABLE_ID, 1, 9, random), createPut(TABLE_ID + 1, 1, 9, random)));
    Version older = openVersion();
    write(List.of(createRangeDeletion(getKeys(TABLE_ID)), createPut(TABLE_ID + 1, 2, 9, random)));
    Version newer = openVersion();

    checkRange(older, getKeys(TABLE_ID));
    checkRange(newer, getKeys(TABLE_ID + 1));
    assertThat(readDrainedIndex()).isZero();

    assertThat(newer.snapshot.get(createKey(TABLE_ID, 1))).isNull();
    assertThat(readDrainedIndex()).isEqualTo(2);
    checkRange(older, getKeys(TABLE_ID));
  }

  @Test
  void drainsADeletionWithoutAnyRead() throws RocksDBException {
    write(List.of(createRangeDeletion(getKeys(TABLE_ID))));
    tasks.remove().run();
    assertThat(readDrainedIndex()).isEqualTo(1);
  }

  @Test
  void cachedPageDoesNotOutliveTheDeletionOfItsRows() {
    var random = new Random(1);
    write(List.of(createPut(TABLE_ID, 1, 9, random), createPut(TABLE_ID, 2, 9, random)));
    engine.flush();
    Version older = openVersion();
    // A repeated scan adds its rows to the page cache.
    for (int scanCount = 0; scanCount < 3; scanCount++) {
      checkRange(older, getKeys(TABLE_ID));
    }

    write(List.of(createRangeDeletion(getKeys(TABLE_ID)), createPut(TABLE_ID, 3, 9, random)));

    checkRange(openVersion(), getKeys(TABLE_ID));
    checkRange(older, getKeys(TABLE_ID));
  }

  @Test
  void knownGapDoesNotHideAPutBesideADeletion() {
    var random = new Random(1);
    write(List.of(createPut(TABLE_ID, 1, 9, random)));
    engine.flush();
    // Repeated misses record and use the gap after the last key.
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      for (int keyIndex = 5; keyIndex < 9; keyIndex++) {
        assertThat(snapshot.get(createKey(TABLE_ID, keyIndex))).isNull();
      }
    }
    write(List.of(createPut(TABLE_ID, 2, 9, random)));
    Mutation put = createPut(TABLE_ID, 9, 9, random);

    write(List.of(createRangeDeletion(getKeys(TABLE_ID + 1)), put));
    engine.flush();

    assertThat(openVersion().snapshot.get(put.key())).isEqualTo(put.value());
  }

  @Test
  void uncachedScanWaitsForTheDrain() {
    write(List.of(createPut(TABLE_ID, 1, 9, new Random(1))));
    write(List.of(createRangeDeletion(getKeys(TABLE_ID))));

    try (KeyValueIterator entries = openVersion().snapshot.scanWithoutCaching(getKeys(TABLE_ID))) {
      assertThat(entries.advance()).isFalse();
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void snapshotsAndRocksDbSeeWholeWrites(long seed) throws RocksDBException {
    var random = new Random(seed);
    List<Version> versions = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int count = random.nextInt(6); count > 0; count--) {
        mutations.add(
            random.nextInt(25) == 0
                ? createRangeDeletion(chooseRange(random))
                : createPut(TABLE_ID, random.nextInt(KEY_COUNT), random.nextInt(400), random));
      }
      write(mutations);
      if (random.nextInt(3) == 0) {
        versions.add(openVersion());
      }
      if (versions.size() > 5) {
        versions.remove(random.nextInt(versions.size())).snapshot.close();
      }
      if (!versions.isEmpty() && random.nextInt(4) == 0) {
        Version version = versions.get(random.nextInt(versions.size()));
        byte[] key = createKey(TABLE_ID, random.nextInt(KEY_COUNT));
        assertThat(version.snapshot.get(key)).isEqualTo(version.rows.get(key));
        checkRange(version, chooseRange(random));
      }
      if (random.nextInt(60) == 0) {
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
      }
      try (ShardEngine.Snapshot stored = base.createSnapshot()) {
        checkRange(new Version(stored, history.get(readDrainedIndex())), chooseRange(random));
      }
    }
  }

  private void write(List<Mutation> mutations) {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(history.getLast());
    for (Mutation mutation : mutations) {
      if (mutation.kind() == Mutation.Kind.PUT) {
        rows.put(mutation.key(), mutation.value());
      } else {
        rows.subMap(mutation.key(), mutation.value()).clear();
      }
    }
    engine.write(mutations, ByteBuffer.allocate(Integer.BYTES).putInt(history.size()).array());
    history.add(rows);
  }

  private Version openVersion() {
    return new Version(engine.createSnapshot(), history.getLast());
  }

  private int readDrainedIndex() throws RocksDBException {
    byte[] state = base.getDatabase().rocksDb().get(ShardWriter.STATE_KEY);
    return state == null ? 0 : ByteBuffer.wrap(state).getInt();
  }

  private static KeyRange chooseRange(Random random) {
    int start = random.nextInt(KEY_COUNT);
    return new KeyRange(
        createKey(TABLE_ID, start), createKey(TABLE_ID, start + random.nextInt(1, 30)));
  }

  private static void checkRange(Version version, KeyRange range) {
    try (KeyValueIterator entries = version.snapshot.scan(range, false)) {
      version
          .rows
          .subMap(range.start(), range.end())
          .forEach(
              (key, value) -> {
                assertThat(entries.advance()).isTrue();
                assertThat(entries.getKey()).isEqualTo(key);
                assertThat(entries.getValue()).isEqualTo(value);
              });
      assertThat(entries.advance()).isFalse();
    }
  }
}
