package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.LargeAllocations;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Tests one engine whose write buffers are so small that they are drained and reused constantly.
 */
final class RocksDbEngineTest {
  private static final KeyRange ALL_KEYS = new KeyRange(new byte[] {1}, new byte[] {(byte) 0xFF});
  private static final HexFormat HEX = HexFormat.of();

  /** A snapshot and its expected contents, in hexadecimal. */
  private record Version(ShardEngine.Snapshot snapshot, NavigableMap<String, String> contents) {}

  @TempDir Path directory;
  private RocksDbEngineFactory factory = createFactory(2 << 20);
  private ShardEngine engine;

  @BeforeEach
  void openEngine() {
    factory.createEngine(directory.resolve("shard"), encodeState(0));
    engine = factory.openEngine(directory.resolve("shard"));
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void keepsSnapshotsStableDuringConcurrentWritesAndFlushes(long seed) {
    var random = new Random(seed);
    var contents = new TreeMap<String, String>();
    Queue<CompletableFuture<Void>> tasks = new ArrayDeque<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(6)) {
      for (int i = 1; i <= 3000; i++) {
        engine.write(createMutations(random, contents), encodeState(i));
        if (random.nextInt(5) == 0) {
          var version = new Version(engine.createSnapshot(), new TreeMap<>(contents));
          var taskRandom = new Random(random.nextLong());
          tasks.add(CompletableFuture.runAsync(() -> checkAndClose(version, taskRandom), threads));
        } else if (random.nextInt(200) == 0) {
          tasks.add(CompletableFuture.runAsync(engine::flush, threads));
        }
        while (tasks.size() > 12) {
          tasks.remove().join();
        }
      }
      tasks.forEach(CompletableFuture::join);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void recoversContentsThatMatchTheDurableState(long seed) {
    var random = new Random(seed);
    List<NavigableMap<String, String>> history = new ArrayList<>(List.of(new TreeMap<>()));
    var syncedIndex = new AtomicInteger();
    for (int crash = 0; crash < 8; crash++) {
      engine.setWriteAheadAction(state -> syncedIndex.set(ByteBuffer.wrap(state).getInt()));
      List<Version> openVersions = new ArrayList<>();
      for (int i = random.nextInt(200); i > 0; i--) {
        var contents = new TreeMap<>(history.getLast());
        engine.write(createMutations(random, contents), encodeState(history.size()));
        history.add(contents);
        if (random.nextInt(10) == 0) {
          openVersions.add(new Version(engine.createSnapshot(), contents));
        }
      }
      openVersions.forEach(version -> checkAndClose(version, random));
      int durableIndex = ByteBuffer.wrap(engine.getDurableState()).getInt();
      engine.close();
      engine = factory.openEngine(directory.resolve("shard"));
      int recoveredIndex = ByteBuffer.wrap(engine.getDurableState()).getInt();
      assertThat(recoveredIndex).isBetween(durableIndex, syncedIndex.get());
      history.subList(recoveredIndex + 1, history.size()).clear();
      checkAndClose(new Version(engine.createSnapshot(), history.getLast()), random);
    }
    assertThat(history).hasSizeGreaterThan(100);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void continuesScansThatArePausedDuringDrains(long seed) {
    var random = new Random(seed);
    boolean isReverse = seed % 2 == 0;
    var contents = new TreeMap<String, String>();
    for (int i = 0; i < 100; i++) {
      engine.write(createMutations(random, contents), encodeState(i));
    }
    var expected = new TreeMap<>(isReverse ? contents.descendingMap() : contents);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot();
        KeyValueIterator rows = snapshot.scan(ALL_KEYS, isReverse)) {
      for (Map.Entry<String, String> row : expected.entrySet()) {
        assertThat(rows.advance()).isTrue();
        engine.write(createMutations(random, contents), encodeState(0));
        if (random.nextInt(40) == 0 || row.getKey().equals(expected.lastKey())) {
          engine.flush();
        }
        assertThat(Map.entry(HEX.formatHex(rows.getKey()), HEX.formatHex(rows.getValue())))
            .isEqualTo(row);
      }
      assertThat(rows.advance()).isFalse();
    }
  }

  @ParameterizedTest(name = "shouldScan={0}")
  @ValueSource(booleans = {false, true})
  void retainsNoWriteBuffersForPausedReaders(boolean shouldScan) {
    int bufferBytes = 8 << 20;
    try (var largeFactory =
        new RocksDbEngineFactory(Path.of("target", "native"), 100 << 20, 32L * bufferBytes)) {
      engine.close();
      engine = largeFactory.openEngine(directory.resolve("shard"));
      var random = new Random(1);
      List<KeyValueIterator> scans = new ArrayList<>();
      long initialHeapBytes = measureLiveHeapBytes();
      for (int i = 0; i < 12; i++) {
        writeRandomRow(random, 10);
        ShardEngine.Snapshot snapshot = engine.createSnapshot();
        if (shouldScan) {
          scans.add(snapshot.scan(ALL_KEYS, false));
          assertThat(scans.getLast().advance()).isTrue();
        }
      }
      assertThat(measureLiveHeapBytes() - initialHeapBytes).isLessThan(5L * bufferBytes);
      scans.forEach(KeyValueIterator::close);
    }
  }

  @Test
  void storesRowsLargerThanTheBufferAndPooledBatches() {
    try (var largeFactory =
        new RocksDbEngineFactory(Path.of("target", "native"), 100 << 20, 16 << 20)) {
      engine.close();
      engine = largeFactory.openEngine(directory.resolve("shard"));
      var random = new Random(1);
      var contents = new TreeMap<String, String>();
      for (int i = 0; i < 300; i++) {
        byte[] value = new byte[i == 250 ? 2 << 20 : random.nextInt(20_000)];
        random.nextBytes(value);
        engine.write(List.of(createPut(createKey(random), value, contents)), encodeState(i));
      }
      checkAndClose(new Version(engine.createSnapshot(), contents), random);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void findsKeysWrittenAfterLookupsThatFoundNone(long seed) {
    var random = new Random(seed);
    var contents = new TreeMap<String, String>();
    int[] lastNumbers = new int[5];
    Queue<Version> versions = new ArrayDeque<>();
    for (int i = 1; i <= 3000; i++) {
      int partition = random.nextInt(lastNumbers.length);
      boolean isDelete = random.nextInt(4) == 0;
      lastNumbers[partition] += random.nextInt(3);
      byte[] key = createNumberedKey(partition, lastNumbers[partition] - random.nextInt(3));
      if (isDelete) {
        contents.remove(HEX.formatHex(key));
      }
      // The rare large value bypasses the write buffer.
      byte[] value = new byte[random.nextInt(500) == 0 ? 20_000 : random.nextInt(400)];
      engine.write(
          List.of(
              isDelete
                  ? new Mutation(Mutation.Kind.DELETE, key, new byte[0])
                  : createPut(key, value, contents)),
          encodeState(i));
      if (random.nextInt(100) == 0) {
        engine.flush();
      }
      if (random.nextInt(10) == 0) {
        versions.add(new Version(engine.createSnapshot(), new TreeMap<>(contents)));
      }
      for (Version version : versions) {
        for (int offset = -6; offset <= 2; offset++) {
          checkLookup(version, createNumberedKey(partition, lastNumbers[partition] + offset));
        }
      }
      if (versions.size() > 5) {
        versions.remove().snapshot().close();
      }
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void readsAheadInLongScansThatAreClosedEarlyOrMeetLargeRows(long seed) {
    try (var largeFactory =
        new RocksDbEngineFactory(Path.of("target", "native"), 100 << 20, 16 << 20)) {
      engine.close();
      engine = largeFactory.openEngine(directory.resolve("shard"));
      var random = new Random(seed);
      var contents = new TreeMap<String, String>();
      for (int i = 0; i < 20_000; i++) {
        byte[] value = new byte[random.nextInt(random.nextInt(2000) == 0 ? 300_000 : 100)];
        random.nextBytes(value);
        engine.write(List.of(createPut(createNumberedKey(0, i), value, contents)), encodeState(i));
      }
      engine.flush();
      try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
        for (int i = 0; i < 100; i++) {
          try (KeyValueIterator rows = snapshot.scan(ALL_KEYS, false)) {
            int rowCount = 1 + random.nextInt(5000);
            for (int row = 0; row < rowCount; row++) {
              rows.advance();
            }
            assertThat(rows.getKey()).isEqualTo(createNumberedKey(0, rowCount - 1));
          }
        }
      }
      checkAndClose(new Version(engine.createSnapshot(), contents), random);
    }
  }

  /** Each seed empties and refills parts of two queues, and reads them at old snapshots too. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void findsRowsWrittenIntoRangesThatScansFoundEmpty(long seed) {
    var random = new Random(seed);
    var contents = new TreeMap<String, String>();
    List<Version> versions = new ArrayList<>();
    for (int i = 1; i <= 400; i++) {
      List<Mutation> mutations = new ArrayList<>();
      int partition = random.nextInt(2);
      int first = random.nextInt(600);
      boolean isDelete = random.nextInt(3) > 0;
      for (int number = first + (isDelete ? random.nextInt(300) : random.nextInt(3));
          number >= first;
          number--) {
        byte[] key = createNumberedKey(partition, number);
        if (isDelete) {
          contents.remove(HEX.formatHex(key));
        }
        mutations.add(
            isDelete
                ? new Mutation(Mutation.Kind.DELETE, key, new byte[0])
                : createPut(key, new byte[random.nextInt(30) == 0 ? 20_000 : 1], contents));
      }
      engine.write(mutations, encodeState(i));
      versions.add(new Version(engine.createSnapshot(), new TreeMap<>(contents)));
      for (Version version :
          List.of(versions.get(random.nextInt(versions.size())), versions.getLast())) {
        var range =
            new KeyRange(
                createNumberedKey(0, random.nextInt(2) * random.nextInt(900)),
                createNumberedKey(1, random.nextInt(1200)));
        checkScan(version, range, random.nextBoolean());
      }
      if (versions.size() > 6) {
        versions.remove(random.nextInt(versions.size())).snapshot().close();
      }
    }
  }

  @ParameterizedTest(name = "shouldFlush={0}")
  @ValueSource(booleans = {false, true})
  void drainsQueueBehindStuckRowInLinearSteps(boolean shouldFlush) {
    int rowCount = 4000;
    var queue = new KeyRange(createNumberedKey(0, 0), createNumberedKey(1, 0));
    engine.write(
        IntStream.rangeClosed(0, rowCount)
            .mapToObj(
                number ->
                    new Mutation(Mutation.Kind.PUT, createNumberedKey(0, number), new byte[1]))
            .toList(),
        encodeState(0));
    engine.flush();
    // An open snapshot keeps compaction from dropping the deletes.
    try (ShardEngine.Snapshot _ = engine.createSnapshot()) {
      long skippedCount = 0;
      for (int number = 1; number <= rowCount; number++) {
        try (ShardEngine.Snapshot snapshot = engine.createSnapshot();
            KeyValueIterator rows = snapshot.scan(queue, false)) {
          assertThat(rows.advance()).as("the stuck row").isTrue();
          assertThat(rows.advance()).isTrue();
          assertThat(rows.getKey()).isEqualTo(createNumberedKey(0, number));
          skippedCount += rows.getSkippedDeleteCount();
        }
        engine.write(
            List.of(new Mutation(Mutation.Kind.DELETE, createNumberedKey(0, number), new byte[0])),
            encodeState(number));
        if (shouldFlush && number % 200 == 0) {
          engine.flush();
        }
      }
      assertThat(skippedCount).isBetween((long) rowCount, 50L * rowCount);
    }
  }

  @ParameterizedTest(name = "snapshotAge={0}")
  @ValueSource(ints = {0, 40})
  void passesFewDeletesBeforeTheHeadOfAQueue(int snapshotAge) {
    int rowCount = 2000;
    var queue = new KeyRange(createNumberedKey(0, 0), createNumberedKey(rowCount, 0));
    Deque<ShardEngine.Snapshot> snapshots = new ArrayDeque<>();
    long skippedCount = 0;
    try (var largeFactory =
        new RocksDbEngineFactory(Path.of("target", "native"), 100 << 20, 16 << 20)) {
      engine.close();
      engine = largeFactory.openEngine(directory.resolve("shard"));
      for (int number = 0; number < rowCount; number++) {
        engine.write(
            List.of(
                new Mutation(Mutation.Kind.PUT, createNumberedKey(number + 1, 0), new byte[1]),
                new Mutation(Mutation.Kind.DELETE, createNumberedKey(number, 0), new byte[0])),
            encodeState(number));
        snapshots.add(engine.createSnapshot());
        for (ShardEngine.Snapshot snapshot : List.of(snapshots.getLast(), snapshots.getFirst())) {
          try (KeyValueIterator rows = snapshot.scan(queue, false)) {
            rows.advance();
            skippedCount += rows.getSkippedDeleteCount();
          }
        }
        if (snapshots.size() > snapshotAge) {
          snapshots.remove().close();
        }
      }
      snapshots.forEach(ShardEngine.Snapshot::close);
    }
    assertThat(skippedCount).isBetween((long) rowCount, 2L * rowCount * 8);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void readsTheHeadOfAQueueWhoseRowsAreInRocksDb(long seed) {
    var random = new Random(seed);
    var contents = new TreeMap<String, String>();
    int headNumber = 0;
    for (int i = 1; i <= 300; i++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int count = i % 50 == 1 ? 800 : random.nextInt(2); count > 0; count--) {
        byte[] key = createNumberedKey(headNumber - 20 + random.nextInt(1000), 0);
        mutations.add(createPut(key, encodeState(i), contents));
      }
      for (int count = random.nextInt(4) == 0 ? random.nextInt(80) : 0; count > 0; count--) {
        byte[] key = createNumberedKey(headNumber++, 0);
        contents.remove(HEX.formatHex(key));
        mutations.add(new Mutation(Mutation.Kind.DELETE, key, new byte[0]));
      }
      engine.write(mutations, encodeState(i));
      if (i % 25 == 1) {
        engine.flush();
      }
      try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
        for (int scan = 0; scan < 6; scan++) {
          var range =
              new KeyRange(
                  createNumberedKey(-20, 0),
                  createNumberedKey(headNumber + random.nextInt(900), 0));
          int rowLimit = 1 + random.nextInt(random.nextBoolean() ? 4 : 900);
          checkScan(new Version(snapshot, contents), range, false, rowLimit);
        }
      }
    }
  }

  @Test
  void warmsOnlyTheBlocksOfRecentlyWrittenKeys() throws IOException {
    // A memtable reserves 256 KiB in a random sixteenth of the cache, which must hold a block too.
    factory.close();
    factory = createFactory(64 << 20);
    engine = factory.openEngine(directory.resolve("shard"));
    var random = new Random(1);
    List<Mutation> rows = new ArrayList<>();
    for (int number = 0; number < 20; number++) {
      byte[] value = new byte[20_000];
      random.nextBytes(value);
      rows.add(new Mutation(Mutation.Kind.PUT, createNumberedKey(0, number), value));
    }
    engine.write(rows, encodeState(1));
    engine.flush();
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      engine.write(
          List.of(new Mutation(Mutation.Kind.DELETE, rows.get(5).key(), new byte[0])),
          encodeState(2));
      engine.warmCache(/* shouldLoadRows= */ false);
      // Only a cached block can still be read.
      Path table = directory.resolve("shard").resolve(Collections.max(engine.listTableFiles()));
      try (DiskFile file = new SystemDisk().openForWriting(table)) {
        file.writeFully(ByteBuffer.allocate(400_000), 0);
      }
      assertThat(snapshot.get(rows.get(5).key())).isEqualTo(rows.get(5).value());
      assertThatThrownBy(() -> snapshot.get(rows.get(10).key())).isInstanceOf(ShardException.class);
    }
  }

  @Test
  void addsOnlyBusyBlocksToAFullCache() throws RocksDBException {
    int rowCount = 4000;
    int busyRowCount = 100;
    engine.write(
        IntStream.range(0, rowCount)
            .mapToObj(
                number ->
                    new Mutation(Mutation.Kind.PUT, createNumberedKey(0, number), new byte[4000]))
            .toList(),
        encodeState(1));
    engine.flush();
    factory.close();
    factory = createFactory(8 << 20);
    engine = factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ false);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot();
        // Any database gives access to the counters of the calling thread.
        RocksDB other = RocksDB.open(directory.resolve("other").toString())) {
      IntConsumer readRow =
          number -> assertThat(snapshot.get(createNumberedKey(0, 2 * number))).isNotNull();
      IntStream.range(0, rowCount / 2).forEach(readRow);
      engine.runMaintenance();
      List<Long> blockReadCounts = new ArrayList<>();
      for (int round = 0; round < 200; round++) {
        other.getPerfContext().reset();
        IntStream.range(0, busyRowCount).forEach(readRow);
        blockReadCounts.add(other.getPerfContext().getBlockReadCount());
      }
      assertThat(blockReadCounts.get(1)).isGreaterThan(busyRowCount / 2);
      assertThat(blockReadCounts.getLast()).isZero();
    }
  }

  @ParameterizedTest(name = "valueBytes={0} flushCount={1}")
  @CsvSource({"10000, 0", "100000, 0", "100000, 30"})
  void freesDiskSpaceAfterRangeDelete(int valueBytes, int flushCount) {
    var random = new Random(1);
    for (int i = 0; i < 400; i++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      byte[] key = ByteBuffer.allocate(5).put((byte) 1).putInt(i).array();
      engine.write(List.of(new Mutation(Mutation.Kind.PUT, key, value)), encodeState(i));
    }
    engine.flush();
    assertThat(engine.getDiskBytes()).isGreaterThan(400L * valueBytes);
    try (var _ = engine.createSnapshot()) {
      engine.write(
          List.of(new Mutation(Mutation.Kind.DELETE_RANGE, ALL_KEYS.start(), ALL_KEYS.end())),
          encodeState(400));
      // Compactions move the tombstone to the last level while the snapshot still needs the rows.
      for (int i = 1; i <= flushCount; i++) {
        engine.write(List.of(), encodeState(400 + i));
        engine.flush();
      }
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (engine.getDiskBytes() > 100_000 && System.nanoTime() < deadlineNanos) {
      engine.runMaintenance();
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(engine.getDiskBytes()).isLessThan(100_000);
  }

  @Test
  void freesDiskSpaceOfARangeThatWasDeletedBeforeARestart() {
    // With less memory the levels are so small that RocksDB compacts the tombstone by itself.
    factory.close();
    factory = new RocksDbEngineFactory(Path.of("target", "native"), 512 << 20, 16 << 20);
    engine = factory.openEngine(directory.resolve("shard"));
    var random = new Random(1);
    for (int i = 0; i < 400; i++) {
      byte[] value = new byte[5_000];
      random.nextBytes(value);
      byte[] key = ByteBuffer.allocate(5).put((byte) 1).putInt(i).array();
      engine.write(List.of(new Mutation(Mutation.Kind.PUT, key, value)), encodeState(i));
    }
    engine.flush();
    try (var _ = engine.createSnapshot()) {
      engine.write(
          List.of(new Mutation(Mutation.Kind.DELETE_RANGE, ALL_KEYS.start(), ALL_KEYS.end())),
          encodeState(400));
      engine.flush();
      assertThat(engine.getDiskBytes()).isGreaterThan(2_000_000);
    }
    engine.close();

    engine = factory.openEngine(directory.resolve("shard"));
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (engine.getDiskBytes() > 100_000 && System.nanoTime() < deadlineNanos) {
      engine.runMaintenance();
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(engine.getDiskBytes()).isLessThan(100_000);
  }

  @Test
  void reportsCorruptionThatOnlyCompactionReads() throws IOException {
    var random = new Random(1);
    engine.setServing(true);

    writeRandomRow(random, 100_000);
    Path table =
        new SystemDisk()
            .listDirectory(directory.resolve("shard")).stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .toList()
                .getLast();
    try (DiskFile file = new SystemDisk().openForWriting(table)) {
      file.writeFully(ByteBuffer.allocate(16), file.getSizeBytes() / 2);
    }
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 200; i++) {
                writeRandomRow(random, 100_000);
              }
            })
        .isInstanceOfSatisfying(
            ShardException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(ShardException.Kind.DAMAGED));
    assertThatThrownBy(engine::runMaintenance).hasMessageContaining("checksum");
  }

  private static long measureLiveHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private void writeRandomRow(Random random, int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    random.nextBytes(value);
    engine.write(
        List.of(new Mutation(Mutation.Kind.PUT, createKey(random), value)), encodeState(1));
    engine.flush();
  }

  private static RocksDbEngineFactory createFactory(long memoryBytes) {
    return new RocksDbEngineFactory(Path.of("target", "native"), memoryBytes, 256 << 10);
  }

  private static void checkAndClose(Version version, Random random) {
    try (ShardEngine.Snapshot _ = version.snapshot()) {
      for (int i = 0; i < 4; i++) {
        KeyRange range = i == 0 ? ALL_KEYS : new KeyRange(createKey(random), ALL_KEYS.end());
        checkScan(version, range, random.nextBoolean());
      }
      for (int i = 0; i < 40; i++) {
        checkLookup(version, createKey(random));
      }
    }
  }

  private static void checkScan(Version version, KeyRange range, boolean isReverse) {
    checkScan(version, range, isReverse, Integer.MAX_VALUE);
  }

  private static void checkScan(Version version, KeyRange range, boolean isReverse, int rowLimit) {
    List<Map.Entry<String, String>> actual = new ArrayList<>();
    try (KeyValueIterator rows = version.snapshot().scan(range, isReverse)) {
      while (actual.size() < rowLimit && rows.advance()) {
        actual.add(Map.entry(HEX.formatHex(rows.getKey()), HEX.formatHex(rows.getValue())));
      }
    }
    NavigableMap<String, String> expected =
        version
            .contents()
            .subMap(HEX.formatHex(range.start()), true, HEX.formatHex(range.end()), false);
    assertThat(actual)
        .isEqualTo(
            (isReverse ? expected.descendingMap() : expected)
                .entrySet().stream().limit(rowLimit).toList());
  }

  private static void checkLookup(Version version, byte[] key) {
    assertThat(Optional.ofNullable(version.snapshot().get(key)).map(HEX::formatHex))
        .isEqualTo(Optional.ofNullable(version.contents().get(HEX.formatHex(key))));
  }

  private static byte[] createNumberedKey(int partition, int number) {
    BinaryWriter key = KeyLayout.startKey(7);
    KeyLayout.writeInteger(key, partition);
    KeyLayout.writeInteger(key, number);
    return key.toByteArray();
  }

  private static List<Mutation> createMutations(
      Random random, NavigableMap<String, String> contents) {
    List<Mutation> mutations = new ArrayList<>();
    for (int i = random.nextInt(30); i > 0; i--) {
      byte[] key = createKey(random);
      if (random.nextInt(5000) == 0) {
        contents.tailMap(HEX.formatHex(key)).clear();
        mutations.add(new Mutation(Mutation.Kind.DELETE_RANGE, key, ALL_KEYS.end()));
      } else if (random.nextInt(4) == 0) {
        contents.remove(HEX.formatHex(key));
        mutations.add(new Mutation(Mutation.Kind.DELETE, key, new byte[0]));
      } else {
        byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 300 : 10)];
        random.nextBytes(value);
        mutations.add(createPut(key, value, contents));
      }
    }
    return mutations;
  }

  private static Mutation createPut(byte[] key, byte[] value, Map<String, String> contents) {
    contents.put(HEX.formatHex(key), HEX.formatHex(value));
    return new Mutation(Mutation.Kind.PUT, key, value);
  }

  /**
   * Returns mostly zeros, so that keys differ only in length or around the indexed prefix's end.
   */
  private static byte[] createKey(Random random) {
    byte[] key = new byte[random.nextInt(10) == 0 ? 200 : 1 + random.nextInt(17)];
    key[random.nextInt(Math.min(key.length, 17))] = (byte) (random.nextInt(3) * 0x7F);
    key[0] = (byte) (random.nextBoolean() ? 1 : 0xFE);
    return key;
  }

  @Test
  void copiesABufferedValueOnlyOnRequest() {
    factory.close();
    factory = new RocksDbEngineFactory(Path.of("target", "native"), 64 << 20, 64 << 20);
    engine = factory.openEngine(directory.resolve("shard"));
    byte[] value = new byte[LargeAllocations.MIN_RESERVED_BYTES];
    engine.write(
        List.of(new Mutation(Mutation.Kind.PUT, createNumberedKey(0, 1), value)), encodeState(1));
    var copyCount = new AtomicInteger();
    var account =
        new LargeAllocations.Account() {
          @Override
          public void reserveAtLeast(long sizeBytes) {
            copyCount.incrementAndGet();
          }

          @Override
          public void release() {}
        };
    LargeAllocations.runWithAccount(
        account,
        () -> {
          try (ShardEngine.Snapshot snapshot = engine.createSnapshot();
              KeyValueIterator entries = snapshot.scan(ALL_KEYS, false)) {
            assertThat(entries.advance()).isTrue();
            assertThat(copyCount).hasValue(0);
            assertThat(entries.getValue()).isEqualTo(value);
            assertThat(copyCount).hasValue(1);
          }
        });
  }

  private static byte[] encodeState(int writeIndex) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(writeIndex).array();
  }
}
