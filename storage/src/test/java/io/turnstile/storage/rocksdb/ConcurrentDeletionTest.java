package io.turnstile.storage.rocksdb;

import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createPut;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createRangeDeletion;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardException;
import io.turnstile.storage.buffer.BaseEngine;
import io.turnstile.storage.buffer.NodeBuffers;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers, the page loader, the writer and the drain race for range deletions as writes fail. */
final class ConcurrentDeletionTest {
  private static final int TABLE_ID = 20;
  private static final int KEY_COUNT = 300;
  private static final int WRITE_COUNT = Integer.getInteger("writeCount", 5000);
  private static final int READER_COUNT = 3;
  private static final String FAILURE_MESSAGE = "injected write failure";

  private record Version(ShardEngine.Snapshot snapshot, NavigableMap<byte[], byte[]> rows) {}

  @TempDir Path directory;
  private final BlockingQueue<Version> versions = new ArrayBlockingQueue<>(8);
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicInteger checkCount = new AtomicInteger();
  private volatile boolean isWriterDone;

  @Test
  void snapshotsKeepTheirRowsWhileDrainsFail() throws Exception {
    try (var factory = new RocksDbEngineFactory(Path.of("target", "native"), 64 << 20, 1 << 20);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      BaseEngine base = factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ true);
      ShardEngine engine =
          new NodeBuffers(128 << 10, () -> 1, executor, 1).createEngine(injectFailures(base));
      List<Future<?>> readers = new ArrayList<>();
      for (int index = 0; index < READER_COUNT; index++) {
        var random = new Random(index);
        readers.add(executor.submit(() -> checkVersions(random)));
      }
      readers.add(
          executor.submit(
              () -> {
                while (!isWriterDone) {
                  engine.warmCache(/* shouldLoadRows= */ true);
                }
              }));
      NavigableMap<byte[], byte[]> rows;
      try {
        rows = writeRows(engine);
      } finally {
        isWriterDone = true;
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
      runUntilSuccess(engine::flush);

      assertThat(ByteBuffer.wrap(engine.getDurableState()).getInt()).isEqualTo(WRITE_COUNT);
      try (ShardEngine.Snapshot stored = base.createSnapshot()) {
        checkRange(new Version(stored, rows), ColumnFamilyTest.getKeys(TABLE_ID), false);
      }
      assertThat(failureCount).hasPositiveValue();
      assertThat(checkCount).hasPositiveValue();
    }
  }

  private NavigableMap<byte[], byte[]> writeRows(ShardEngine engine) {
    var random = new Random(READER_COUNT);
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (int writeNumber = 1; writeNumber <= WRITE_COUNT; writeNumber++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int count = random.nextInt(6); count > 0; count--) {
        Mutation mutation = chooseMutation(random);
        mutations.add(mutation);
        switch (mutation.kind()) {
          case PUT -> rows.put(mutation.key(), mutation.value());
          case DELETE -> rows.remove(mutation.key());
          case DELETE_RANGE -> rows.subMap(mutation.key(), mutation.value()).clear();
        }
      }
      byte[] state = ByteBuffer.allocate(Integer.BYTES).putInt(writeNumber).array();
      runUntilSuccess(() -> engine.write(mutations, state));
      // This is the only producer, so the capacity cannot shrink.
      if (versions.remainingCapacity() > 0) {
        versions.add(new Version(engine.createSnapshot(), new TreeMap<>(rows)));
      }
    }
    return rows;
  }

  private int checkVersions(Random random) throws InterruptedException {
    while (!isWriterDone || !versions.isEmpty()) {
      Version version = versions.poll(10, TimeUnit.MILLISECONDS);
      if (version == null) {
        continue;
      }
      try (ShardEngine.Snapshot snapshot = version.snapshot) {
        for (int count = random.nextInt(10); count >= 0; count--) {
          byte[] key = createKey(random.nextInt(KEY_COUNT));
          runUntilSuccess(() -> assertThat(snapshot.get(key)).isEqualTo(version.rows.get(key)));
          runUntilSuccess(() -> checkRange(version, chooseRange(random), random.nextBoolean()));
        }
      }
      checkCount.incrementAndGet();
    }
    return checkCount.get();
  }

  /** Fails every seventh write to {@code base}, before it has any effect. */
  private BaseEngine injectFailures(BaseEngine base) {
    var writeCount = new AtomicInteger();
    return (BaseEngine)
        Proxy.newProxyInstance(
            BaseEngine.class.getClassLoader(),
            new Class<?>[] {BaseEngine.class},
            (_, method, arguments) -> {
              if (method.getName().startsWith("write") && writeCount.incrementAndGet() % 7 == 0) {
                failureCount.incrementAndGet();
                throw new ShardException(ShardException.Kind.TRANSIENT, FAILURE_MESSAGE);
              }
              try {
                return method.invoke(base, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
  }

  private static void runUntilSuccess(Runnable action) {
    while (true) {
      try {
        action.run();
        return;
      } catch (ShardException e) {
        assertThat(e).hasMessage(FAILURE_MESSAGE);
      }
    }
  }

  private static Mutation chooseMutation(Random random) {
    int percentile = random.nextInt(100);
    int keyIndex = random.nextInt(KEY_COUNT);
    if (percentile < 2) {
      return createRangeDeletion(chooseRange(random));
    }
    return percentile < 30
        ? new Mutation(Mutation.Kind.DELETE, createKey(keyIndex), new byte[0])
        : new Mutation(
            Mutation.Kind.PUT,
            createKey(keyIndex),
            createPut(TABLE_ID, keyIndex, random.nextInt(400), random).value());
  }

  /** All keys share a partition, because the page loader skips one with a single row. */
  private static byte[] createKey(int index) {
    BinaryWriter key = KeyLayout.startKey(TABLE_ID);
    KeyLayout.writeInteger(key, 1);
    KeyLayout.writeInteger(key, index);
    return key.toByteArray();
  }

  private static KeyRange chooseRange(Random random) {
    int start = random.nextInt(KEY_COUNT);
    return new KeyRange(createKey(start), createKey(start + random.nextInt(60)));
  }

  private static void checkRange(Version version, KeyRange range, boolean isReverse) {
    NavigableMap<byte[], byte[]> rows =
        version.rows.subMap(range.start(), true, range.end(), false);
    try (KeyValueIterator entries = version.snapshot.scan(range, isReverse)) {
      (isReverse ? rows.descendingMap() : rows)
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
