package io.turnstile.storage.rocksdb;

import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Mutation;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.buffer.NodeBuffers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/**
 * Each wide row has 400 random hexadecimal digits, which ZSTD stores in about 200 bytes and LZ4 in
 * about 400, and one text of 2,000 that all rows share.
 */
final class CompressionTest {
  private static final StorageSizes SIZES =
      new StorageSizes(256 << 10, 4 << 20, 4 << 20, 1 << 20, 4 << 10, 16 << 10, 0, Long.MAX_VALUE);
  private static final byte[] STATE = {1};
  private static final int TABLE_ID = 20;
  private static final int ROW_COUNT = 4000;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final String sharedText = createDigits(2000);
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(
          Path.of("target", "native"),
          1 << 20,
          () ->
              new RocksDbSettings(
                  256 << 20,
                  SIZES,
                  _ ->
                      Map.of(
                          "write_buffer_size",
                          "67108864",
                          "level0_file_num_compaction_trigger",
                          "9")));
  private RocksDbEngine base;
  private ShardEngine engine;

  @BeforeEach
  void appendRows() {
    base = factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ true);
    engine = new NodeBuffers(64 << 20, () -> 1, Runnable::run, 1).createEngine(base);
    writeAndFlush(IntStream.range(0, ROW_COUNT));
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  /** Without the dictionary, each block of four rows would repeat the shared text. */
  @Test
  void appendedRowsGetZstdWithADictionary() throws RocksDBException {
    writeAndFlush(IntStream.range(ROW_COUNT, 2 * ROW_COUNT));
    long previousBytes = getWideBytes();
    writeAndFlush(IntStream.range(2 * ROW_COUNT, 3 * ROW_COUNT));
    assertThat((getWideBytes() - previousBytes) / ROW_COUNT).isBetween(200L, 300L);
  }

  @Test
  void scatteredRowsGetLz4UntilTheyReachTheLastLevel() throws RocksDBException {
    writeAndFlush(IntStream.of(0, ROW_COUNT - 1));
    long previousBytes = getWideBytes();
    writeAndFlush(IntStream.range(0, ROW_COUNT));
    assertThat((getWideBytes() - previousBytes) / ROW_COUNT).isGreaterThan(800);

    base.getDatabase().rocksDb().compactRange(base.getDatabase().getHandle(Family.WIDE));
    assertThat(getWideBytes() / ROW_COUNT).isBetween(200L, 300L);
  }

  private long getWideBytes() throws RocksDBException {
    return base.getDatabase().getLiveBytes(Family.WIDE);
  }

  private void writeAndFlush(IntStream indexes) {
    indexes.forEach(
        index -> {
          byte[] value = (sharedText + createDigits(400)).getBytes(StandardCharsets.US_ASCII);
          engine.write(
              List.of(new Mutation(Mutation.Kind.PUT, createKey(TABLE_ID, index), value)), STATE);
        });
    engine.flush();
    // Each call changes the options of one family.
    IntStream.range(0, Family.values().length).forEach(_ -> engine.runMaintenance());
  }

  private String createDigits(int count) {
    byte[] bytes = new byte[count / 2];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
