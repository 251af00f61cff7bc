package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Relations that move between column families, with sizes at which a few writes move them. */
final class ColumnFamilyTest {
  private static final Path NATIVE_DIRECTORY = Path.of("target", "native");
  private static final StorageSizes SIZES = createSizes(0);
  private static final KeyRange ALL_KEYS = new KeyRange(new byte[] {1}, new byte[] {(byte) 0xFF});
  private static final int NARROW_ID = 20;
  private static final int WIDE_ID = 21;
  private static final int BUSY_ID = 22;
  private static final int LOADED_ROW_COUNT = 600;

  @TempDir Path directory;
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(
          NATIVE_DIRECTORY, 256 << 10, () -> new RocksDbSettings(64 << 20, SIZES, _ -> Map.of()));
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  @BeforeAll
  static void loadNativeLibrary() {
    NativeLibrary.load(NATIVE_DIRECTORY);
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @Test
  void separatesWideAndBusyRelationsAndForgetsDroppedOnes() throws RocksDBException {
    var random = new Random(1);
    RocksDbEngine engine = factory.openDatabase(directory.resolve("shard"), true);
    for (int i = 0; i < 2000; i++) {
      engine.write(
          List.of(
              createPut(NARROW_ID, i, 30, random),
              createPut(WIDE_ID, i, 500, random),
              createPut(BUSY_ID, i % 50, 30, random)),
          encodeState(i));
    }
    assertThat(findFamilies(engine, NARROW_ID)).containsExactly(Family.DEFAULT);
    assertThat(findFamilies(engine, WIDE_ID)).containsExactly(Family.WIDE);
    assertThat(findFamilies(engine, BUSY_ID)).containsExactly(Family.BUSY);
    engine.flush();
    assertThat(engine.getDatabase().getLiveBytes(Family.WIDE)).isGreaterThan(1_000_000);
    assertThat(engine.getDatabase().getLiveBytes(Family.DEFAULT)).isLessThan(300_000);

    engine.write(List.of(createRangeDeletion(getKeys(WIDE_ID))), encodeState(0));
    assertThat(findFamilies(engine, WIDE_ID)).containsExactly(Family.DEFAULT);
  }

  @ParameterizedTest(name = "valueBytes={0}")
  @ValueSource(ints = {100, 500})
  void separatesStagedWritesFromTheirTable(int valueBytes) throws RocksDBException {
    var random = new Random(1);
    int stageId = -1_000_000;
    RocksDbEngine engine = factory.openDatabase(directory.resolve("shard"), true);
    for (int i = 0; i < 400; i++) {
      Mutation staged = createPut(stageId, i, valueBytes, random);
      Mutation moved = createPut(WIDE_ID, i, valueBytes, random);
      engine.write(List.of(staged, moved), encodeState(i));
      rows.put(staged.key(), staged.value());
      rows.put(moved.key(), moved.value());
    }
    assertThat(findFamilies(engine, stageId)).containsExactly(Family.BUSY);
    assertThat(findFamilies(engine, WIDE_ID)).doesNotContain(Family.BUSY);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      checkContents(snapshot, rows, random);
    }

    KeyRange stageKeys = getKeys(stageId);
    engine.write(List.of(createRangeDeletion(stageKeys)), encodeState(0));
    rows.subMap(stageKeys.start(), stageKeys.end()).clear();
    assertThat(findFamilies(engine, stageId)).containsExactly(Family.DEFAULT);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      checkContents(snapshot, rows, random);
    }
  }

  @Test
  void movesABusyRelationOnlyOutOfALargeDefaultFamily() throws RocksDBException {
    var random = new Random(1);
    var settings = new RocksDbSettings(64 << 20, createSizes(200 << 10), _ -> Map.of());
    try (var otherFactory = new RocksDbEngineFactory(NATIVE_DIRECTORY, 256 << 10, () -> settings)) {
      RocksDbEngine engine = otherFactory.openDatabase(directory.resolve("shard"), true);
      for (int i = 0; i < 500; i++) {
        engine.write(List.of(createPut(BUSY_ID, i % 50, 30, random)), encodeState(i));
      }
      assertThat(findFamilies(engine, BUSY_ID)).containsExactly(Family.DEFAULT);

      for (int i = 0; i < 3000; i++) {
        engine.write(List.of(createPut(NARROW_ID, i, 100, random)), encodeState(i));
      }
      engine.flush();
      for (int i = 0; i < 500; i++) {
        engine.write(List.of(createPut(BUSY_ID, i % 50, 30, random)), encodeState(i));
      }
      assertThat(findFamilies(engine, BUSY_ID)).containsExactly(Family.BUSY);
    }
  }

  @Test
  void movesOldRowsOnlyAsFastAsTheirTableIsWritten() throws RocksDBException {
    var random = new Random(1);
    RocksDbEngine engine = factory.openDatabase(createShardOfVersion1(random), false);
    for (int i = 0; i < 1000; i++) {
      engine.write(List.of(createPut(NARROW_ID, i, 30, random)), encodeState(i));
    }
    assertThat(findFamilies(engine, WIDE_ID)).containsExactly(Family.DEFAULT);
    for (int i = 0; i < 2 * LOADED_ROW_COUNT; i++) {
      engine.write(List.of(createPut(WIDE_ID, LOADED_ROW_COUNT + i, 500, random)), encodeState(i));
      if (i == LOADED_ROW_COUNT / 2) {
        assertThat(findFamilies(engine, WIDE_ID)).containsExactly(Family.DEFAULT, Family.WIDE);
      }
    }
    assertThat(findFamilies(engine, WIDE_ID)).containsExactly(Family.WIDE);
  }

  /** Closing an engine drops its memtables, as a power loss does. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3})
  void snapshotsCheckpointsAndCrashesSeeWholeWritesDuringMoves(int seed) throws RocksDBException {
    var random = new Random(seed);
    Path shard = createShardOfVersion1(random);
    List<NavigableMap<byte[], byte[]>> rowsByState = new ArrayList<>(List.of(new TreeMap<>(rows)));
    int lostWriteCount = 0;
    List<List<Family>> observedLayouts = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      ShardEngine engine = factory.openEngine(shard);
      int state = decodeState(engine.getDurableState());
      lostWriteCount += rowsByState.size() - 1 - state;
      rowsByState.subList(state + 1, rowsByState.size()).clear();
      rows.clear();
      rows.putAll(rowsByState.getLast());
      Map<Integer, ShardEngine.Snapshot> snapshotByState = new TreeMap<>();
      snapshotByState.put(state, engine.createSnapshot());
      for (int i = 0; i < 120; i++) {
        engine.write(createMutations(random), encodeState(++state));
        rowsByState.add(new TreeMap<>(rows));
        if (random.nextInt(30) == 0) {
          snapshotByState.put(state, engine.createSnapshot());
          engine.runMaintenance();
        }
        if (i == 50 && round % 3 == 0) {
          Path checkpoint = directory.resolve("checkpoint" + round);
          assertThat(decodeState(engine.createCheckpoint(checkpoint))).isEqualTo(state);
          try (ShardEngine copy = factory.openEngine(checkpoint);
              ShardEngine.Snapshot snapshot = copy.createSnapshot()) {
            checkContents(snapshot, rows, random);
          }
        }
      }
      snapshotByState.forEach(
          (number, snapshot) -> {
            checkContents(snapshot, rowsByState.get(number), random);
            snapshot.close();
          });
      engine.close();
      try (RocksDbEngine reopened = factory.openDatabase(shard, false)) {
        observedLayouts.add(findFamilies(reopened, WIDE_ID));
        observedLayouts.add(findFamilies(reopened, BUSY_ID));
      }
    }
    assertThat(lostWriteCount).isPositive();
    assertThat(observedLayouts)
        .contains(List.of(Family.DEFAULT, Family.WIDE), List.of(Family.BUSY));
  }

  @Test
  void flushAndCheckpointIncludeTheWritesAfterAnUnfinishedFlush() {
    var random = new Random(1);
    for (int shardIndex = 0; shardIndex < 4; shardIndex++) {
      RocksDbEngine engine = factory.openDatabase(directory.resolve("shard" + shardIndex), true);
      for (int i = 0; i < 12; i++) {
        // The default family has had more memtables, and only it is in the second flush.
        engine.write(List.of(createPut(WIDE_ID, i, 50_000, random)), encodeState(-1));
        engine.startFlush();
        engine.write(List.of(), encodeState(i));
        if (i % 2 == 0) {
          engine.flush();
          assertThat(decodeState(engine.getDurableState())).isEqualTo(i);
        } else {
          Path checkpoint = directory.resolve("checkpoint" + shardIndex + "-" + i);
          assertThat(decodeState(engine.createCheckpoint(checkpoint))).isEqualTo(i);
          assertThat(decodeState(factory.readCheckpointState(checkpoint))).isEqualTo(i);
        }
      }
    }
  }

  /** A failed write closes the shard, which only an intact copy on another node could replace. */
  @Test
  void writesContinueWhenAMoveReachesADamagedBlock() throws IOException, RocksDBException {
    var random = new Random(1);
    RocksDbEngine engine = factory.openDatabase(createShardWithDamagedBlock(random), false);
    // A compaction of the block would fail the writes too, until the store reopens the shard.
    engine
        .getDatabase()
        .rocksDb()
        .setOptions(MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
    List<Mutation> puts =
        IntStream.range(LOADED_ROW_COUNT, 2 * LOADED_ROW_COUNT)
            .mapToObj(index -> createPut(WIDE_ID, index, 500, random))
            .toList();

    puts.forEach(put -> engine.write(List.of(put), encodeState(1)));

    assertThat(findFamilies(engine, WIDE_ID)).containsExactly(Family.DEFAULT, Family.WIDE);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      puts.forEach(put -> assertThat(snapshot.get(put.key())).isEqualTo(put.value()));
      rows.forEach(
          (key, value) -> {
            try {
              assertThat(snapshot.get(key)).isEqualTo(value);
            } catch (ShardException e) {
              assertThat(e.getKind()).isEqualTo(ShardException.Kind.DAMAGED);
            }
          });
      assertThatThrownBy(() -> readEntries(snapshot.scan(getKeys(WIDE_ID), false)))
          .isInstanceOf(ShardException.class);
    }
  }

  @Test
  void keepsTheRangeDeletionsOfADamagedBlock() throws IOException, RocksDBException {
    RocksDbEngine engine = factory.openDatabase(createShardWithDamagedBlock(new Random(1)), false);
    try (var filter = new RangeDeletionFilter(engine.getDatabase().rocksDb(), LOADED_ROW_COUNT)) {
      for (int i = 0; i < LOADED_ROW_COUNT; i++) {
        var range = new KeyRange(createKey(WIDE_ID, i), createKey(WIDE_ID, i + 1));
        assertThat(filter.shouldWrite(createRangeDeletion(range))).isTrue();
      }
    }
  }

  /** Each recorded request rewrites the relation's files in its family. */
  @Test
  void recordsACompactionRequestOnceForEachFamily() throws RocksDBException {
    RocksDbEngine engine = factory.openDatabase(directory.resolve("shard"), true);
    KeyRange request = KeyLayout.createCompactionRequest(NARROW_ID);

    engine.write(List.of(createRangeDeletion(request)), encodeState(1));

    for (byte[] key : new byte[][] {{0, 'd'}, {0, 'd', 1}, {0, 'd', 2}}) {
      assertThat(HexFormat.of().formatHex(engine.getDatabase().rocksDb().get(key)))
          .isEqualTo("01" + "04150d1514" + "05150d1514ff");
    }
  }

  @Test
  void refusesAShardWithAnUnknownFamily() throws RocksDBException {
    Path shard = createShardOfVersion1(new Random(1));
    try (RocksDB database = RocksDB.open(shard.toString())) {
      database.createColumnFamily(new ColumnFamilyDescriptor(new byte[] {'x'})).close();
    }
    assertThatThrownBy(() -> factory.openEngine(shard))
        .isInstanceOf(StateFile.UnsupportedVersionException.class);
  }

  @Test
  void keepsTheFormatOfTheFamilyMap() {
    String hex = "020215150315" + "15ff01" + "0215160315" + "16ff02";
    FamilyMap map =
        FamilyMap.EMPTY
            .assignRange(getKeys(BUSY_ID), Family.BUSY)
            .assignRange(getKeys(WIDE_ID), Family.WIDE);
    assertThat(HexFormat.of().formatHex(map.encode())).isEqualTo(hex);
    assertThat(FamilyMap.decode(HexFormat.of().parseHex(hex)).findFamily(createKey(WIDE_ID, 7)))
        .isEqualTo(Family.WIDE);
  }

  private static StorageSizes createSizes(long minDefaultBytesForBusy) {
    return new StorageSizes(
        64 << 10,
        32 << 10,
        32 << 10,
        64 << 10,
        2 << 10,
        128 << 10,
        minDefaultBytesForBusy,
        Long.MAX_VALUE);
  }

  /** Creates a shard with only the default family, which holds a wide table. */
  private Path createShardOfVersion1(Random random) throws RocksDBException {
    Path shard = directory.resolve("shard");
    try (RocksDB database = RocksDB.open(shard.toString());
        var options = new FlushOptions()) {
      database.put(ShardWriter.STATE_KEY, encodeState(0));
      for (int i = 0; i < LOADED_ROW_COUNT; i++) {
        Mutation put = createPut(WIDE_ID, i, 500, random);
        database.put(put.key(), put.value());
        rows.put(put.key(), put.value());
      }
      database.flush(options);
    }
    return shard;
  }

  private Path createShardWithDamagedBlock(Random random) throws IOException, RocksDBException {
    Path shard = createShardOfVersion1(random);
    Path table = new SystemDisk().listDirectory(shard, "\\d+\\.sst").getFirst();
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 2] ^= 1;
    Files.write(table, bytes);
    return shard;
  }

  /** Also applies them to {@link #rows}. */
  private List<Mutation> createMutations(Random random) {
    List<Mutation> mutations = new ArrayList<>();
    mutations.add(createPut(NARROW_ID, random.nextInt(5000), 30, random));
    mutations.add(createPut(WIDE_ID, random.nextInt(2 * LOADED_ROW_COUNT), 500, random));
    for (int i = 0; i < 12; i++) {
      mutations.add(createPut(BUSY_ID, random.nextInt(40), 30, random));
    }
    mutations.add(new Mutation(Mutation.Kind.DELETE, chooseKey(random), new byte[0]));
    if (random.nextInt(40) == 0) {
      int index = random.nextInt(LOADED_ROW_COUNT);
      KeyRange range =
          switch (random.nextInt(8)) {
            case 0 -> getKeys(BUSY_ID);
            case 1 -> new KeyRange(createKey(WIDE_ID, index + 500), createKey(BUSY_ID, 10));
            default -> new KeyRange(createKey(WIDE_ID, index), createKey(WIDE_ID, index + 40));
          };
      mutations.add(random.nextInt(mutations.size()), createRangeDeletion(range));
    }
    for (Mutation mutation : mutations) {
      switch (mutation.kind()) {
        case PUT -> rows.put(mutation.key(), mutation.value());
        case DELETE -> rows.remove(mutation.key());
        case DELETE_RANGE -> rows.subMap(mutation.key(), mutation.value()).clear();
      }
    }
    return mutations;
  }

  private static void checkContents(
      ShardEngine.Snapshot snapshot, NavigableMap<byte[], byte[]> expected, Random random) {
    assertThat(readEntries(snapshot.scanWithoutCaching(ALL_KEYS))).isEqualTo(describe(expected));
    assertThat(readEntries(snapshot.scan(ALL_KEYS, true))).isEqualTo(describe(expected).reversed());
    for (int i = 0; i < 200; i++) {
      byte[] key = chooseKey(random);
      assertThat(snapshot.get(key)).isEqualTo(expected.get(key));
      byte[] end = chooseKey(random);
      if (i % 20 == 0 && Arrays.compareUnsigned(key, end) < 0) {
        assertThat(readEntries(snapshot.scan(new KeyRange(key, end), false)))
            .isEqualTo(describe(expected.subMap(key, end)));
      }
    }
  }

  private static List<String> readEntries(KeyValueIterator entries) {
    try (entries) {
      List<String> found = new ArrayList<>();
      while (entries.advance()) {
        found.add(describeEntry(entries.getKey(), entries.getValue()));
      }
      return found;
    }
  }

  private static List<String> describe(Map<byte[], byte[]> entries) {
    return entries.entrySet().stream()
        .map(entry -> describeEntry(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static String describeEntry(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
  }

  private static List<Family> findFamilies(RocksDbEngine engine, int relationId)
      throws RocksDBException {
    byte[] stored = engine.getDatabase().rocksDb().get(RelationMover.MAP_KEY);
    return (stored == null ? FamilyMap.EMPTY : FamilyMap.decode(stored))
        .splitRange(getKeys(relationId)).stream().map(FamilyMap.Segment::family).toList();
  }

  private static byte[] chooseKey(Random random) {
    int relationId = random.nextInt(NARROW_ID, BUSY_ID + 1);
    return createKey(relationId, random.nextInt(relationId == BUSY_ID ? 40 : 2 * LOADED_ROW_COUNT));
  }

  static KeyRange getKeys(int relationId) {
    return KeyRange.ofPrefix(KeyLayout.startKey(relationId).toByteArray());
  }

  static byte[] createKey(int relationId, int index) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    KeyLayout.writeInteger(key, index);
    return key.toByteArray();
  }

  static Mutation createPut(int relationId, int index, int sizeBytes, Random random) {
    byte[] value = new byte[sizeBytes];
    random.nextBytes(value);
    return new Mutation(Mutation.Kind.PUT, createKey(relationId, index), value);
  }

  static Mutation createRangeDeletion(KeyRange range) {
    return new Mutation(Mutation.Kind.DELETE_RANGE, range.start(), range.end());
  }

  private static byte[] encodeState(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static int decodeState(byte[] state) {
    return ByteBuffer.wrap(state).getInt();
  }
}
