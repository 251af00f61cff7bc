package io.turnstile.storage.rocksdb;

import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createKey;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createPut;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.getKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Mutation;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/** A table of 4 MB, with sizes at which that is large. */
final class TieredCompactionTest {
  private static final StorageSizes SIZES =
      new StorageSizes(8 << 20, 32 << 10, 32 << 10, 64 << 10, 4 << 10, 16 << 10, 0, 1 << 20);
  private static final byte[] STATE = {1};
  private static final int TABLE_ID = 20;
  private static final int ROW_COUNT = 8000;
  private static final int ROW_BYTES = 500;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(
          Path.of("target", "native"),
          1 << 20,
          () -> new RocksDbSettings(64 << 20, SIZES, _ -> Map.of()));
  private RocksDbEngine engine;

  @BeforeEach
  void loadTable() throws RocksDBException {
    engine = factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ true);
    engine.setServing(true);
    writeAndFlush(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(i -> createPut(TABLE_ID, i, ROW_BYTES, random))
            .toList());
    compactWideRows();
    IntStream.range(0, Family.values().length).forEach(_ -> runCompactions());
    assertThat(listLevels().getLast().files()).hasSizeGreaterThan(50);
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @Test
  void keepsTheLastLevelUntilTheRunsAreAnEighthOfIt() {
    List<String> loadedNames = engine.listTableFiles();
    long maxRunCount = 0;
    for (int flushIndex = 0; flushIndex < 150; flushIndex++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int i = 0; i < (flushIndex < 40 ? 3 : 15); i++) {
        mutations.add(createPut(TABLE_ID, random.nextInt(ROW_COUNT), ROW_BYTES, random));
      }
      mutations.add(createPut(TABLE_ID, ROW_COUNT + flushIndex, ROW_BYTES, random));
      mutations.add(
          new Mutation(
              Mutation.Kind.DELETE, createKey(TABLE_ID, random.nextInt(ROW_COUNT)), new byte[0]));
      writeAndFlush(mutations);
      runCompactions();
      List<LevelMetaData> levels = listLevels();
      List<LevelMetaData> runs = levels.subList(1, levels.size() - 1);
      assertThat(runs.stream().mapToLong(LevelMetaData::size).sum())
          .isLessThanOrEqualTo(levels.getLast().size() / 8);
      maxRunCount = Math.max(maxRunCount, runs.stream().filter(run -> run.size() > 0).count());
      if (flushIndex == 60) {
        assertThat(countRemainingFiles(loadedNames)).isGreaterThan(loadedNames.size() * 9L / 10);
        checkRows();
      }
    }
    assertThat(maxRunCount).isBetween(4L, 12L);
    assertThat(countRemainingFiles(loadedNames)).isLessThan(loadedNames.size() / 2);
    checkRows();
  }

  @Test
  void keepsTheFilesOfAStaticTableBetweenTwoBusyOnes() throws RocksDBException {
    for (int tableId : List.of(TABLE_ID - 1, TABLE_ID + 1)) {
      engine.write(
          IntStream.range(0, 500).mapToObj(i -> createPut(tableId, i, ROW_BYTES, random)).toList(),
          STATE);
    }
    compactWideRows();
    List<String> loadedNames = engine.listTableFiles();
    for (int flushIndex = 0; flushIndex < 100; flushIndex++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        mutations.add(createPut(TABLE_ID - 1 + i % 2 * 2, random.nextInt(500), ROW_BYTES, random));
      }
      engine.write(mutations, STATE);
      engine.flush();
      runCompactions();
    }
    // The other two tables have a ninth of the files.
    assertThat(countRemainingFiles(loadedNames))
        .isBetween(loadedNames.size() * 3L / 4, loadedNames.size() * 9L / 10);
    checkRows();
  }

  @Test
  void movesAppendedRowsToTheLastLevel() {
    for (int flushIndex = 0; flushIndex < 16; flushIndex++) {
      List<Mutation> mutations = new ArrayList<>();
      mutations.add(createPut(TABLE_ID, random.nextInt(ROW_COUNT), ROW_BYTES, random));
      for (int i = 0; i < 50; i++) {
        mutations.add(createPut(TABLE_ID, ROW_COUNT + 50 * flushIndex + i, ROW_BYTES, random));
      }
      writeAndFlush(mutations);
      runCompactions();
    }
    assertThat(listLevels().getLast().size())
        .isGreaterThan((ROW_COUNT + 500L) * ROW_BYTES * 102 / 100);
    checkRows();
  }

  @Test
  void rocksDbTakesOverWhenLevel0Overflows() {
    for (int i = 0; i < 30; i++) {
      writeAndFlush(List.of(createPut(TABLE_ID, random.nextInt(ROW_COUNT), ROW_BYTES, random)));
    }
    assertThat(listLevels().getFirst().files()).hasSize(30);
    // Without a further call, no tiered compaction can start.
    engine.runMaintenance();
    waitUntil(() -> listLevels().getFirst().files().size() < 8);
    checkRows();
  }

  /** The store reopens a shard without compaction only if the engine reports this. */
  @Test
  void reportsABackgroundErrorAfterReadingADamagedBlock() throws IOException {
    for (int i = 0; i < 8; i++) {
      writeAndFlush(List.of(createPut(TABLE_ID, 0, ROW_BYTES, random)));
    }
    SstFileMetaData input = listLevels().getFirst().files().getFirst();
    Path path = Path.of(input.path(), input.fileName());
    byte[] bytes = Files.readAllBytes(path);
    // The data block is first, and short: the row itself is in the dictionary, which is cached.
    bytes[5] ^= 1;
    Files.write(path, bytes);
    assertThat(engine.hasBackgroundError()).isFalse();

    runCompactions();

    assertThatThrownBy(engine::runMaintenance).hasMessageContaining("checksum mismatch");
    assertThat(engine.hasBackgroundError()).isTrue();
  }

  private void compactWideRows() throws RocksDBException {
    try (var options = new CompactRangeOptions()) {
      options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
      ShardDatabase database = engine.getDatabase();
      database.rocksDb().compactRange(database.getHandle(Family.WIDE), null, null, options);
    }
  }

  private long countRemainingFiles(List<String> names) {
    return engine.listTableFiles().stream().filter(names::contains).count();
  }

  private void writeAndFlush(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation.kind() == Mutation.Kind.PUT) {
        rows.put(mutation.key(), mutation.value());
      } else {
        rows.remove(mutation.key());
      }
    }
    engine.write(mutations, STATE);
    engine.flush();
  }

  private void runCompactions() {
    engine.runMaintenance();
    waitUntil(() -> !engine.isCompacting());
  }

  private List<LevelMetaData> listLevels() {
    ShardDatabase database = engine.getDatabase();
    return database.rocksDb().getColumnFamilyMetaData(database.getHandle(Family.WIDE)).levels();
  }

  private void checkRows() {
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot();
        KeyValueIterator entries = snapshot.scan(getKeys(TABLE_ID), false)) {
      rows.forEach(
          (key, value) -> {
            assertThat(entries.advance()).isTrue();
            assertThat(entries.getKey()).isEqualTo(key);
            assertThat(entries.getValue()).isEqualTo(value).isEqualTo(snapshot.get(key));
          });
      assertThat(entries.advance()).isFalse();
    }
  }

  private static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time until the timeout").isPositive();
      LockSupport.parkNanos(200_000);
    }
  }
}
