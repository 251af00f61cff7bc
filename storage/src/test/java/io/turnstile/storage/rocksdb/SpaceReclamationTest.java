package io.turnstile.storage.rocksdb;

import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createKey;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createPut;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createRangeDeletion;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.Mutation;
import io.turnstile.storage.ShardEngine;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;

/** A table of 16 MB, in levels so large that RocksDB starts no compaction by itself. */
final class SpaceReclamationTest {
  private static final byte[] STATE = {1};
  private static final int TABLE_ID = 20;
  private static final int OTHER_TABLE_ID = 21;
  private static final int ROW_COUNT = 8000;
  private static final int ROW_BYTES = 2000;
  private static final long TABLE_BYTES = (long) ROW_COUNT * ROW_BYTES;

  /** What happens to 90% of the rows, and the fraction of the table's size that stays live. */
  enum Change {
    DELETE(0.1),
    SHRINK(0.12),
    REPLACE(1);

    private final double liveFraction;

    Change(double liveFraction) {
      this.liveFraction = liveFraction;
    }
  }

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(Path.of("target", "native"), 4L << 30, 1 << 20);
  private RocksDbEngine engine;

  @BeforeEach
  void loadTable() throws RocksDBException {
    openEngine();
    writeRows(ROW_COUNT, index -> createPut(TABLE_ID, index, ROW_BYTES, random));
    compactWideRows();
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @ParameterizedTest
  @EnumSource
  void freesSpaceAfterAMassChange(Change change) {
    applyChange(change);
    waitUntilSizeIsBelow((change.liveFraction + 0.1) * TABLE_BYTES, () -> {});
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "SHRINK"})
  void freesSpaceWhileOtherRowsAreWritten(Change change) {
    applyChange(change);
    waitUntilSizeIsBelow(
        0.55 * TABLE_BYTES,
        () -> engine.write(List.of(createPut(TABLE_ID, ROW_COUNT, 1, random)), STATE));
  }

  @ParameterizedTest
  @EnumSource
  void freesRowsThatAReaderKeptInTheLastLevelAfterARestart(Change change) throws RocksDBException {
    try (ShardEngine.Snapshot reader = engine.createSnapshot()) {
      byte[] row = reader.get(createKey(TABLE_ID, 5));
      applyChange(change);
      compactWideRows();
      IntStream.range(0, 50).forEach(_ -> engine.runMaintenance());
      assertThat(engine.getDiskBytes()).isGreaterThan(TABLE_BYTES);
      assertThat(reader.get(createKey(TABLE_ID, 5))).hasSize(ROW_BYTES).isEqualTo(row);
    }
    engine.close();
    openEngine();
    waitUntilSizeIsBelow((change.liveFraction + 0.1) * TABLE_BYTES, () -> {});
  }

  @Test
  void freesADroppedTableThatIsATenthOfTheShard() throws RocksDBException {
    writeRows(ROW_COUNT / 9, index -> createPut(OTHER_TABLE_ID, index, ROW_BYTES, random));
    compactWideRows();
    engine.write(List.of(createRangeDeletion(getKeys(OTHER_TABLE_ID))), STATE);
    waitUntilSizeIsBelow(1.03 * TABLE_BYTES, () -> {});
  }

  @Test
  void leavesFewDeletedRowsUntilACompactionIsRequested() {
    writeRows(
        ROW_COUNT / 10,
        index -> new Mutation(Mutation.Kind.DELETE, createKey(TABLE_ID, 10 * index), new byte[0]));
    engine.write(List.of(createPut(TABLE_ID, ROW_COUNT, ROW_BYTES, random)), STATE);
    engine.flush();
    assertFilesAreKept();

    engine.write(List.of(createRangeDeletion(KeyLayout.createCompactionRequest(TABLE_ID))), STATE);
    engine.flush();
    engine.close();
    openEngine();
    waitUntilSizeIsBelow(0.92 * TABLE_BYTES, () -> {});
    assertThat(engine.getDiskBytes()).isGreaterThan(TABLE_BYTES * 9 / 10);
  }

  /** Concurrent loads write such files. */
  @Test
  void keepsOverlappingFilesWithoutCommonKeys() throws RocksDBException {
    writeRows(
        ROW_COUNT / 2, index -> createPut(TABLE_ID, ROW_COUNT + 2 * index, ROW_BYTES, random));
    compactWideRows();
    writeRows(
        ROW_COUNT / 2, index -> createPut(TABLE_ID, ROW_COUNT + 2 * index + 1, ROW_BYTES, random));
    assertFilesAreKept();
  }

  @Test
  void freesReplacedRowsBetweenInsertedOnes() throws RocksDBException {
    writeRows(
        ROW_COUNT / 2, index -> createPut(TABLE_ID, ROW_COUNT + 2 * index, ROW_BYTES, random));
    compactWideRows();
    writeRows(ROW_COUNT, index -> createPut(TABLE_ID, ROW_COUNT + index, ROW_BYTES, random));
    waitUntilSizeIsBelow(2.1 * TABLE_BYTES, () -> {});
  }

  private void assertFilesAreKept() {
    List<String> names = engine.listTableFiles();
    for (int i = 0; i < 100; i++) {
      engine.runMaintenance();
      assertThat(factory.getPendingCompactionBytes()).isZero();
    }
    assertThat(engine.listTableFiles()).isEqualTo(names);
  }

  private void openEngine() {
    engine = factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ true);
    engine.setServing(true);
  }

  private void applyChange(Change change) {
    writeRows(
        ROW_COUNT / 10 * 9,
        index ->
            switch (change) {
              case DELETE ->
                  new Mutation(Mutation.Kind.DELETE, createKey(TABLE_ID, index), new byte[0]);
              case SHRINK -> createPut(TABLE_ID, index, 10, random);
              case REPLACE -> createPut(TABLE_ID, index, ROW_BYTES, random);
            });
  }

  private void writeRows(int rowCount, IntFunction<Mutation> createMutation) {
    engine.write(IntStream.range(0, rowCount).mapToObj(createMutation).toList(), STATE);
    engine.flush();
  }

  /** Stands for the regular compactions of a longer run. */
  private void compactWideRows() throws RocksDBException {
    ShardDatabase database = engine.getDatabase();
    try (var options = new CompactRangeOptions()) {
      options.setBottommostLevelCompaction(
          CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      database.rocksDb().compactRange(database.getHandle(Family.WIDE), null, null, options);
    }
  }

  private void waitUntilSizeIsBelow(double maxBytes, Runnable beforeMaintenance) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (engine.getDiskBytes() >= maxBytes && System.nanoTime() < deadlineNanos) {
      beforeMaintenance.run();
      engine.runMaintenance();
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(engine.getDiskBytes()).isLessThan((long) maxBytes);
  }
}
