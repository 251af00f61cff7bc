package io.turnstile.storage.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Inserts orders with a unique random key and an indexed customer into one shard, with the reads of
 * a node that executes a twelfth of them. See docs/storage.md for the command.
 */
public final class IndexedOrdersBenchmark {
  private static final long LOADED_ORDER_COUNT = Long.getLong("orderCount", 3_200_000);
  private static final long INTERVAL_ORDER_COUNT = Long.getLong("intervalOrderCount", 600_000);
  private static final int INTERVAL_COUNT = Integer.getInteger("intervalCount", 2);
  private static final long ORDERS_PER_SECOND = Long.getLong("ordersPerSecond", 50_000);
  private static final long MEMORY_BYTES = Long.getLong("memoryMiB", 1638) << 20;
  private static final long CUSTOMER_COUNT = LOADED_ORDER_COUNT / 10;
  private static final int ORDERS_PER_WRITE = 120;
  private static final int NODE_COUNT = 12;
  private static final int TABLE_ID = 100;
  private static final int UNIQUE_INDEX_ID = 101;
  private static final int CUSTOMER_INDEX_ID = 102;

  private record Order(UUID id, UUID idempotencyKey, long customerId, String token) {
    static Order create(long number) {
      SplittableRandom random = new SplittableRandom(number).split();
      byte[] token = new byte[32];
      random.nextBytes(token);
      return new Order(
          new UUID(random.nextLong(), random.nextLong()),
          new UUID(random.nextLong(), random.nextLong()),
          (1 << 20) + 16 * random.nextLong(CUSTOMER_COUNT),
          HexFormat.of().formatHex(token));
    }

    BinaryWriter startUniqueKey() {
      BinaryWriter key = KeyLayout.startKey(UNIQUE_INDEX_ID);
      KeyLayout.writeUuid(key, idempotencyKey);
      return key;
    }

    BinaryWriter startCustomerKey() {
      BinaryWriter key = KeyLayout.startKey(CUSTOMER_INDEX_ID);
      KeyLayout.writeInteger(key, customerId);
      return key;
    }

    List<Mutation> createMutations() {
      var value = new BinaryWriter(96);
      KeyLayout.writeUuid(value, idempotencyKey);
      KeyLayout.writeInteger(value, customerId);
      KeyLayout.writeBytes(value, token.getBytes(US_ASCII));
      return List.of(
          new Mutation(Mutation.Kind.PUT, createRowKey(id), value.toByteArray()),
          new Mutation(Mutation.Kind.PUT, appendId(startUniqueKey(), id), new byte[0]),
          new Mutation(Mutation.Kind.PUT, appendId(startCustomerKey(), id), new byte[0]));
    }
  }

  private final Latencies latencies = new Latencies();
  private final ThreadUsage usage = new ThreadUsage();
  private final ShardEngine engine;
  private final Path shardDirectory;
  private final ExecutorService reader;
  private long orderCount;

  private IndexedOrdersBenchmark(ShardEngine engine, Path shardDirectory, ExecutorService reader) {
    this.engine = engine;
    this.shardDirectory = shardDirectory;
    this.reader = reader;
    orderCount = ByteBuffer.wrap(engine.getDurableState()).getLong();
  }

  /** The argument is a directory. A later run continues with the orders in it. */
  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    Path shardDirectory = directory.resolve("shard");
    var disk = new SystemDisk();
    disk.createDirectories(directory);
    try (var engines =
            new RocksDbEngineFactory(directory.resolve("native"), MEMORY_BYTES, 256L << 20);
        ExecutorService reader =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().name("reader").factory())) {
      if (!disk.exists(shardDirectory)) {
        engines.createEngine(shardDirectory, new byte[Long.BYTES]);
      }
      ShardEngine engine = engines.openEngine(shardDirectory);
      engine.setServing(true);
      new IndexedOrdersBenchmark(engine, shardDirectory, reader).runIntervals();
      engine.flush();
    }
  }

  private void runIntervals() {
    insertOrders(LOADED_ORDER_COUNT - orderCount, /* shouldRead= */ false);
    Set<String> loadedFiles = Set.copyOf(engine.listTableFiles());
    for (int i = 0; i < INTERVAL_COUNT; i++) {
      insertOrders(INTERVAL_ORDER_COUNT, /* shouldRead= */ true);
      long unchangedBytes =
          loadedFiles.stream()
              .mapToLong(name -> shardDirectory.resolve(name).toFile().length())
              .sum();
      System.out.printf(
          "  reusablePercent=%d %s%n",
          100 * unchangedBytes / engine.getDiskBytes(), latencies.drainSummary());
    }
  }

  private void insertOrders(long addedCount, boolean shouldRead) {
    usage.startInterval();
    long startNanos = System.nanoTime();
    long maintenanceNanos = startNanos;
    for (long i = 0; i < addedCount; i += ORDERS_PER_WRITE) {
      LockSupport.parkNanos(startNanos + i * 1_000_000_000 / ORDERS_PER_SECOND - System.nanoTime());
      if (shouldRead) {
        try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
          CompletableFuture.runAsync(() -> readForNextWrite(snapshot), reader).join();
        }
      }
      List<Mutation> mutations = new ArrayList<>();
      for (int j = 0; j < ORDERS_PER_WRITE; j++) {
        mutations.addAll(Order.create(orderCount++).createMutations());
      }
      engine.write(mutations, ByteBuffer.allocate(Long.BYTES).putLong(orderCount).array());
      if (System.nanoTime() >= maintenanceNanos) {
        engine.runMaintenance();
        maintenanceNanos += 1_000_000_000;
      }
    }
    System.out.printf(
        "orderCount=%d diskMB=%d seconds=%.1f %s%n",
        orderCount,
        engine.getDiskBytes() / 1_000_000,
        (System.nanoTime() - startNanos) / 1e9,
        usage.summarizeInterval(Math.max(1, addedCount)));
  }

  private void readForNextWrite(ShardEngine.Snapshot snapshot) {
    for (int i = 0; i < ORDERS_PER_WRITE; i += NODE_COUNT) {
      Order order = Order.create(orderCount + i);
      List<UUID> ids = new ArrayList<>();
      latencies.measureAction(
          "scan", () -> ids.addAll(scanIds(snapshot, order.startCustomerKey())));
      for (UUID id : ids) {
        latencies.measureAction("row", () -> checkResult(snapshot.get(createRowKey(id)) != null));
      }
      latencies.measureAction(
          "absentRow", () -> checkResult(snapshot.get(createRowKey(order.id())) == null));
      latencies.measureAction(
          "absentUnique", () -> checkResult(scanIds(snapshot, order.startUniqueKey()).isEmpty()));
    }
  }

  private void checkResult(boolean isExpected) {
    if (!isExpected) {
      throw new IllegalStateException("a read had a wrong result at orderCount=" + orderCount);
    }
  }

  private static List<UUID> scanIds(ShardEngine.Snapshot snapshot, BinaryWriter prefix) {
    List<UUID> ids = new ArrayList<>();
    try (KeyValueIterator entries = snapshot.scan(KeyRange.ofPrefix(prefix.toByteArray()), false)) {
      while (entries.advance()) {
        ByteBuffer id = ByteBuffer.wrap(entries.getKey(), entries.getKey().length - 16, 16);
        ids.add(new UUID(id.getLong(), id.getLong()));
      }
    }
    return ids;
  }

  private static byte[] createRowKey(UUID id) {
    return appendId(KeyLayout.startKey(TABLE_ID), id);
  }

  private static byte[] appendId(BinaryWriter key, UUID id) {
    KeyLayout.writeUuid(key, id);
    return key.toByteArray();
  }
}
