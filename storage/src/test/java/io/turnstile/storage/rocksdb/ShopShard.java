package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Generates the writes and reads that the workload's mix {@code shop} causes in one shard. */
final class ShopShard {
  /** The size in table files of an order, with its index entries and its share of a customer. */
  static final int STORED_ORDER_BYTES = 391;

  /**
   * A row of these sizes takes the 332 bytes in a table file without a dictionary that a real order
   * takes with one. A dictionary would be up to an eighth of a scaled file.
   */
  private static final int ORDER_BYTES = 590;

  private static final int RANDOM_ORDER_BYTES = 307;

  private static final int SEATS = 100;
  private static final int HOLDS = 101;
  private static final int AUDIT = 102;
  private static final int CUSTOMERS = 103;
  private static final int ORDERS = 104;
  private static final int UNIQUE_INDEX = 105;
  private static final int CUSTOMER_INDEX = 106;
  private static final int WRITER_COUNT = 48;
  private static final double ORDERS_PER_CUSTOMER = 7.5;
  private static final byte[] EMPTY = {};

  private final SplittableRandom random = new SplittableRandom(1);
  private final SplittableRandom readRandom = new SplittableRandom(2);
  private final int[] auditCounts = new int[WRITER_COUNT];
  private final int[] holdCounts = new int[WRITER_COUNT];
  private final long loadedOrderCount;
  private final int seatCount;
  private long orderCount;

  ShopShard(long loadedOrderCount, int seatCount) {
    this.loadedOrderCount = loadedOrderCount;
    this.seatCount = seatCount;
  }

  boolean isLoaded() {
    return orderCount >= loadedOrderCount;
  }

  /** Returns the next rows of the load. */
  List<Mutation> createLoadedRows() {
    List<Mutation> mutations = new ArrayList<>();
    if (orderCount < seatCount) {
      mutations.add(createPut(createKey(SEATS, 1, orderCount), 24, 3));
    }
    addOrder(mutations);
    return mutations;
  }

  List<Mutation> createTransaction() {
    List<Mutation> mutations = new ArrayList<>();
    int writer = random.nextInt(WRITER_COUNT);
    int percentile = random.nextInt(100);
    mutations.add(createPut(createKey(AUDIT, writer, auditCounts[writer]++), 44, 24));
    if (percentile < 65) {
      int seat = random.nextInt(seatCount - 1);
      mutations.add(createPut(createKey(SEATS, 1, seat), 24, 5));
      mutations.add(createPut(createKey(SEATS, 1, seat + 1), 24, 5));
    }
    if (percentile < 35) {
      int number = holdCounts[writer]++;
      mutations.add(createPut(createKey(HOLDS, writer, number + 1 + seatCount / 300), 75, 36));
      mutations.add(new Mutation(Mutation.Kind.DELETE, createKey(HOLDS, writer, number), EMPTY));
    } else if (percentile < 63) {
      mutations.add(createOrderRow(random.nextLong(loadedOrderCount)));
    } else if (percentile < 91) {
      addOrder(mutations);
    }
    return mutations;
  }

  /** Reads a seat. A transaction does so 1.5 times. */
  void readSeat(ShardEngine.Snapshot snapshot) {
    check(snapshot.get(createKey(SEATS, 1, readRandom.nextInt(seatCount))) != null, "a seat");
  }

  /** Reads an order. A transaction does so 3.1 times. */
  void readOrder(ShardEngine.Snapshot snapshot) {
    long number = readRandom.nextLong(orderCount);
    byte[] row = snapshot.get(appendOrderId(KeyLayout.startKey(ORDERS), number));
    check(row != null && ByteBuffer.wrap(row).getInt() == (int) number, "an order");
  }

  /** Looks up a customer and two unused keys, as 28% of the transactions do. */
  void checkKeys(ShardEngine.Snapshot snapshot) {
    check(snapshot.get(createKey(CUSTOMERS, chooseCustomer(readRandom))) != null, "a customer");
    long number = orderCount + readRandom.nextInt(1000);
    check(snapshot.get(appendOrderId(KeyLayout.startKey(ORDERS), number)) == null, "a new order");
    check(snapshot.get(createUniqueKey(readRandom)) == null, "a new unique key");
  }

  /** Scans the index entries of a customer, as 28% of the transactions do. */
  void scanCustomer(ShardEngine.Snapshot snapshot) {
    KeyRange range = KeyRange.ofPrefix(createKey(CUSTOMER_INDEX, chooseCustomer(readRandom)));
    try (KeyValueIterator entries = snapshot.scan(range, false)) {
      while (entries.advance()) {
        check(range.contains(entries.getKey()), "an index entry");
      }
    }
  }

  private void addOrder(List<Mutation> mutations) {
    long number = orderCount++;
    long customerId = (long) (number / ORDERS_PER_CUSTOMER);
    if (number == 0 || customerId > (long) ((number - 1) / ORDERS_PER_CUSTOMER)) {
      mutations.add(createPut(createKey(CUSTOMERS, customerId), 90, 40));
    }
    mutations.add(createOrderRow(number));
    mutations.add(
        new Mutation(
            Mutation.Kind.PUT,
            createUniqueKey(random),
            appendOrderId(new BinaryWriter(17), number)));
    BinaryWriter indexKey = KeyLayout.startKey(CUSTOMER_INDEX);
    KeyLayout.writeInteger(indexKey, chooseCustomer(random));
    mutations.add(new Mutation(Mutation.Kind.PUT, appendOrderId(indexKey, number), EMPTY));
  }

  private long chooseCustomer(SplittableRandom generator) {
    return generator.nextLong(
        (long) (Math.max(orderCount, loadedOrderCount) / ORDERS_PER_CUSTOMER));
  }

  private Mutation createOrderRow(long number) {
    byte[] key = appendOrderId(KeyLayout.startKey(ORDERS), number);
    Mutation row = createPut(key, ORDER_BYTES, RANDOM_ORDER_BYTES);
    ByteBuffer.wrap(row.value()).putInt((int) number);
    return row;
  }

  private Mutation createPut(byte[] key, int sizeBytes, int randomByteCount) {
    return new Mutation(
        Mutation.Kind.PUT, key, Arrays.copyOf(createRandomBytes(randomByteCount), sizeBytes));
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Appends a UUID of version 7, which grows with {@code number}. */
  private static byte[] appendOrderId(BinaryWriter key, long number) {
    var bits = new SplittableRandom(number);
    long epochMillis = 1_800_000_000_000L + number;
    KeyLayout.writeUuid(
        key, new UUID(epochMillis << 16 | 0x7000 | bits.nextInt(0x1000), bits.nextLong()));
    return key.toByteArray();
  }

  private static byte[] createUniqueKey(SplittableRandom generator) {
    BinaryWriter key = KeyLayout.startKey(UNIQUE_INDEX);
    KeyLayout.writeUuid(key, new UUID(generator.nextLong(), generator.nextLong()));
    return key.toByteArray();
  }

  private static byte[] createKey(int relationId, long... components) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    for (long component : components) {
      KeyLayout.writeInteger(key, component);
    }
    return key.toByteArray();
  }

  private static void check(boolean isCorrect, String subject) {
    if (!isCorrect) {
      throw new IllegalStateException("the read of " + subject + " gave a wrong result");
    }
  }
}
