package io.turnstile.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import io.turnstile.testing.HeapSize;
import io.turnstile.testing.KnownIssue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No budget counts what an open snapshot retains, so that must be small. */
final class OpenSnapshotMemoryTest {
  private static final byte[] STATE = {1};
  private static final int TABLE_ID = 20;
  private static final int SNAPSHOT_COUNT = 40;
  private static final int CUSTOMER_COUNT = 500;

  /** A transaction has a snapshot in each of 16 shards, and an allowance of about 64 KiB. */
  private static final long MAX_SNAPSHOT_BYTES = 4 << 10;

  @TempDir Path directory;
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(Path.of("target", "native"), 64 << 20, 64 << 20);
  private final List<ShardEngine.Snapshot> snapshots = new ArrayList<>();
  private ShardEngine engine;

  @BeforeEach
  void openEngine() {
    factory.createEngine(directory.resolve("shard"), STATE);
    engine = factory.openEngine(directory.resolve("shard"));
  }

  @AfterEach
  void closeEngine() {
    snapshots.forEach(ShardEngine.Snapshot::close);
    factory.close();
  }

  @Test
  void snapshotsRetainNoRowsThatTheyHaveRead() {
    for (int customerId = 0; customerId < CUSTOMER_COUNT; customerId++) {
      insertRow(customerId, 0, 3500);
    }
    openSnapshotsAndFlush();
    assertThat(measureBytesPerSnapshot()).isLessThan(MAX_SNAPSHOT_BYTES);

    for (ShardEngine.Snapshot snapshot : snapshots) {
      for (int customerId = 0; customerId < CUSTOMER_COUNT; customerId++) {
        assertThat(snapshot.get(createKey(customerId, 0))).hasSize(3500);
      }
    }
    long sizeBytes = measureBytesPerSnapshot();
    KnownIssue.expectFailure(() -> assertThat(sizeBytes).isLessThan(MAX_SNAPSHOT_BYTES));
  }

  /** The uniqueness checks of inserts with ascending keys give each customer a key gap. */
  @Test
  void flushCopiesNoKeyGapsForIdleSnapshots() {
    try (ShardEngine.Snapshot writer = engine.createSnapshot()) {
      for (int customerId = 0; customerId < CUSTOMER_COUNT; customerId++) {
        for (int orderId = 0; orderId < 3; orderId++) {
          assertThat(writer.get(createKey(customerId, orderId))).isNull();
        }
      }
    }
    openSnapshotsAndFlush();
    long sizeBytes = measureBytesPerSnapshot();
    KnownIssue.expectFailure(() -> assertThat(sizeBytes).isLessThan(MAX_SNAPSHOT_BYTES));
  }

  private void openSnapshotsAndFlush() {
    for (int index = 0; index < SNAPSHOT_COUNT; index++) {
      insertRow(index, 1, 10);
      snapshots.add(engine.createSnapshot());
    }
    // The current contents, which may have caches, are then newer than every snapshot.
    insertRow(0, 2, 10);
    engine.flush();
  }

  /** Omits the engine, its buffers and its page cache, which have budgets. */
  private long measureBytesPerSnapshot() {
    return HeapSize.measureReachableBytes(
            snapshots, ShardEngine.class, CachedSnapshot.class, ArrayPool.class, RecordBuffer.class)
        / SNAPSHOT_COUNT;
  }

  private void insertRow(int customerId, int orderId, int sizeBytes) {
    byte[] key = createKey(customerId, orderId);
    engine.write(List.of(new Mutation(Mutation.Kind.PUT, key, new byte[sizeBytes])), STATE);
  }

  private static byte[] createKey(int customerId, int orderId) {
    BinaryWriter key = KeyLayout.startKey(TABLE_ID);
    KeyLayout.writeInteger(key, customerId);
    KeyLayout.writeInteger(key, orderId);
    return key.toByteArray();
  }
}
