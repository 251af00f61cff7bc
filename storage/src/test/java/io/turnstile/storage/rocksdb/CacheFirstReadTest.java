package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BlockingHook;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A shared thread reads no block from a file before its handoff, and gets the same results. */
final class CacheFirstReadTest {
  private static final int KEY_COUNT = 20_000;
  private static final byte[] EMPTY = {};

  private final class TestThread extends Thread implements BlockingHook.SharedThread {
    private boolean isShared = true;

    TestThread(Runnable task) {
      super(task);
    }

    @Override
    public boolean isShared() {
      return isShared;
    }

    @Override
    public boolean handOff() {
      if (isShared) {
        isShared = false;
        handoffCount++;
        countSharedBlockReads();
      }
      return true;
    }
  }

  @AutoClose
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(Path.of("target", "native"), 48 << 20, 1 << 20);

  private final NavigableMap<Integer, ByteBuffer> rows = new TreeMap<>();
  private final Random random = new Random(1);
  private final Path directory;

  /** Any database gives access to the counters of the calling thread. */
  @AutoClose private final RocksDB counters;

  private int handoffCount;
  private long sharedBlockReadCount;

  CacheFirstReadTest(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory.resolve("shard");
    factory.createEngine(directory, EMPTY);
    counters = RocksDB.open(temporaryDirectory.resolve("other").toString());
    try (ShardEngine engine = factory.openEngine(directory)) {
      for (int round = 0; round < 6; round++) {
        engine.write(createMutations(), EMPTY);
        engine.flush();
      }
    }
  }

  @Test
  void lookupsHandOffOnlyForUncachedBlocks() throws Exception {
    checkReads(
        snapshot -> {
          int id = random.nextInt(KEY_COUNT);
          byte[] value = runOnSharedThread(() -> snapshot.get(encodeKey(id)));
          assertThat(value == null ? null : ByteBuffer.wrap(value)).isEqualTo(rows.get(id));
        });
  }

  @Test
  void scansContinueAfterAMiss() throws Exception {
    checkReads(
        snapshot -> {
          int startId = random.nextInt(KEY_COUNT);
          int endId = startId + 1 + random.nextInt(random.nextInt(10) == 0 ? 2000 : 100);
          boolean isReverse = random.nextBoolean();
          var range = new KeyRange(encodeKey(startId), encodeKey(endId));
          NavigableMap<Integer, ByteBuffer> expected = rows.subMap(startId, true, endId, false);
          assertThat(runOnSharedThread(() -> readEntries(snapshot.scan(range, isReverse))))
              .isEqualTo(List.copyOf((isReverse ? expected.descendingMap() : expected).entrySet()));
        });
  }

  /** Some releases of RocksDB returned an empty value instead. */
  @Test
  void lookupInATableFileThatIsNotOpenIsAMiss() throws Exception {
    int fileCount = 60;
    try (Options options =
            new Options()
                .setCreateIfMissing(true)
                .setDisableAutoCompactions(true)
                .setTableCacheNumshardbits(1)
                .setMaxOpenFiles(20);
        RocksDB database = RocksDB.open(options, directory.resolveSibling("files").toString());
        FlushOptions flush = new FlushOptions();
        ReadOptions cacheOnly = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER)) {
      for (int id = 0; id < fileCount; id++) {
        database.put(encodeKey(id), encodeKey(id));
        database.flush(flush);
      }
      for (int id = 0; id < fileCount; id++) {
        byte[] key = encodeKey(id);
        assertThatExceptionOfType(RocksDBException.class)
            .isThrownBy(() -> database.get(cacheOnly, key, new byte[100]))
            .matches(RocksDbFailures::isCacheMiss);
      }
    }
  }

  private interface ReadCheck {
    void checkRead(ShardEngine.Snapshot snapshot) throws Exception;
  }

  private void checkReads(ReadCheck check) throws Exception {
    int readCount = 1000;
    try (ShardEngine engine = factory.openEngine(directory);
        ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      for (int index = 0; index < readCount; index++) {
        check.checkRead(snapshot);
      }
    }
    assertThat(handoffCount).isBetween(20, readCount * 3 / 4);
    assertThat(sharedBlockReadCount).isZero();
  }

  private <T> T runOnSharedThread(Callable<T> read) throws Exception {
    var task =
        new FutureTask<>(
            () -> {
              T result = read.call();
              if (BlockingHook.isThreadShared()) {
                countSharedBlockReads();
              }
              return result;
            });
    new TestThread(task).start();
    return task.get();
  }

  private void countSharedBlockReads() {
    sharedBlockReadCount += counters.getPerfContext().getBlockReadCount();
  }

  private static List<Map.Entry<Integer, ByteBuffer>> readEntries(KeyValueIterator iterator) {
    List<Map.Entry<Integer, ByteBuffer>> entries = new ArrayList<>();
    try (iterator) {
      while (iterator.advance()) {
        entries.add(
            Map.entry(
                ByteBuffer.wrap(iterator.getKey()).getInt(2),
                ByteBuffer.wrap(iterator.getValue())));
      }
    }
    return entries;
  }

  private List<Mutation> createMutations() {
    List<Mutation> mutations = new ArrayList<>();
    for (int id = 0; id < KEY_COUNT; id += 1 + random.nextInt(6)) {
      if (random.nextInt(4) == 0) {
        rows.remove(id);
        mutations.add(new Mutation(Mutation.Kind.DELETE, encodeKey(id), EMPTY));
      } else {
        byte[] value = new byte[random.nextInt(100)];
        random.nextBytes(value);
        rows.put(id, ByteBuffer.wrap(value));
        mutations.add(new Mutation(Mutation.Kind.PUT, encodeKey(id), value));
      }
    }
    return mutations;
  }

  private static byte[] encodeKey(int id) {
    return ByteBuffer.allocate(6).put((byte) 1).put((byte) 7).putInt(id).array();
  }
}
