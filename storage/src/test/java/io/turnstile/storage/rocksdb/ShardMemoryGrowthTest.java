package io.turnstile.storage.rocksdb;

import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createKey;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createPut;
import static io.turnstile.storage.rocksdb.ColumnFamilyTest.createRangeDeletion;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.buffer.NodeBuffers;
import io.turnstile.testing.KnownIssue;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/** The memory that one write or many open scans take, beside the budget of the engines. */
final class ShardMemoryGrowthTest {
  private static final byte[] STATE = {1};
  private static final int TABLE_ID = 20;
  private static final long MEMORY_BYTES = 16 << 20;

  @TempDir Path directory;
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(Path.of("target", "native"), MEMORY_BYTES, 1 << 20);

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  /** {@code VACUUM FULL} writes one request for each table and index, in one record. */
  @Test
  void costOfCompactionRequestsIsLinearInTheirCount() {
    // The first write loads classes.
    var _ = measureAllocatedBytes(10);
    long smallBytes = measureAllocatedBytes(100);
    long largeBytes = measureAllocatedBytes(800);
    KnownIssue.expectFailure(() -> assertThat(largeBytes).isLessThan(2 * 8 * smallBytes));
  }

  /** A cursor is charged for its current row, which is short here. The next has 1 MiB. */
  @Test
  void idleScansPinNoMoreBlocksThanTheCacheHolds() throws RocksDBException {
    int scanCount = 48;
    RocksDbEngine base = factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ true);
    var random = new Random(1);
    List<Mutation> rows =
        IntStream.range(0, 2 * scanCount)
            .mapToObj(index -> createPut(TABLE_ID, index, index % 2 == 0 ? 10 : 1 << 20, random))
            .toList();
    base.write(rows, STATE);
    base.flush();
    ShardEngine engine = new NodeBuffers(1 << 20, () -> 1, Runnable::run, 1).createEngine(base);
    List<KeyValueIterator> scans = new ArrayList<>();
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      for (int index = 0; index < scanCount; index++) {
        var range = new KeyRange(createKey(TABLE_ID, 2 * index), createKey(TABLE_ID + 1, 0));
        scans.add(snapshot.scan(range, false));
        assertThat(scans.getLast().advance()).isTrue();
        assertThat(scans.getLast().getValue()).hasSize(10);
      }
      long pinnedBytes =
          base.getDatabase().getLongProperty(Family.DEFAULT, "rocksdb.block-cache-pinned-usage");
      scans.forEach(KeyValueIterator::close);
      KnownIssue.expectFailure(() -> assertThat(pinnedBytes).isLessThan(MEMORY_BYTES));
    }
  }

  private long measureAllocatedBytes(int requestCount) {
    List<Mutation> requests =
        IntStream.range(TABLE_ID, TABLE_ID + requestCount)
            .mapToObj(id -> createRangeDeletion(KeyLayout.createCompactionRequest(id)))
            .toList();
    Path shardDirectory = directory.resolve("shard-" + requestCount);
    try (RocksDbEngine engine = factory.openDatabase(shardDirectory, /* shouldCreate= */ true)) {
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      engine.write(requests, STATE);
      return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
  }
}
