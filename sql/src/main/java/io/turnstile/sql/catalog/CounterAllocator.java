package io.turnstile.sql.catalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.function.FunctionContext;
import io.turnstile.transaction.TransactionManager;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hands out numbers that are unique in the cluster, for sequences, row IDs and relation IDs. A node
 * reserves a block in a transaction of its own, so a caller's transaction never conflicts on a
 * counter. Blocks grow with demand, and the next one is reserved before the current one ends.
 * Thread-safe.
 *
 * <p>A counter is never deleted: a transaction with an older snapshot can still use a dropped or
 * restarted sequence, and must not see its values repeat.
 */
public final class CounterAllocator {
  static final long RELATION_ID = 2;
  private static final long OBJECT_ID_COUNTER = 0;
  private static final long ROW_ID_COUNTER = 1;
  static final long FIRST_OBJECT_ID = 16;
  private static final long INITIAL_BLOCK_SIZE = 32;
  private static final long MAX_BLOCK_SIZE = 1 << 20;
  private static final int MAX_CACHED_COUNTER_COUNT = 10_000;

  /** A block that is used up faster than this is followed by a larger one. */
  private static final long GROWTH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Block(long start, long end) {}

  /** The fields are guarded by {@code lock}, which is never held while waiting. */
  private static final class Counter {
    private final ReentrantLock lock = new ReentrantLock();
    private final long recoveryCount;
    private long next;
    private long end;
    private long blockSize;
    private long lastRequestNanos;
    private @Nullable CompletableFuture<Block> nextBlock;

    /** The numbers that {@link #releaseBlocks} last gave up. */
    private Block releasedBlock = new Block(0, 0);

    Counter(long recoveryCount) {
      this.recoveryCount = recoveryCount;
    }
  }

  private final TransactionManager transactionManager;
  private final Map<Long, Counter> counters = new ConcurrentHashMap<>();

  public CounterAllocator(TransactionManager transactionManager) {
    this.transactionManager = transactionManager;
  }

  /** Returns an ID for a table, index or counter. IDs are never reused. */
  public long allocateObjectId(FunctionContext context) {
    return FIRST_OBJECT_ID + allocate(OBJECT_ID_COUNTER, 0, context);
  }

  public long allocateRowId(FunctionContext context) {
    return allocate(ROW_ID_COUNTER, 0, context);
  }

  /**
   * Returns an unused number of the counter, counted from 0.
   *
   * @param cacheSize the least block size; 0 for the default, and 1 for cluster-wide order
   */
  public long allocate(long counterId, long cacheSize, FunctionContext context) {
    if (cacheSize == 1) {
      return context.await(reserveBlock(counterId, 1)).start();
    }
    Counter counter = getCounter(counterId);
    while (true) {
      CompletableFuture<Block> awaitedBlock;
      counter.lock.lock();
      try {
        CompletableFuture<Block> nextBlock = counter.nextBlock;
        if (counter.next == counter.end && nextBlock != null && nextBlock.isDone()) {
          counter.nextBlock = null;
          if (!nextBlock.isCompletedExceptionally()) {
            counter.next = nextBlock.resultNow().start();
            counter.end = nextBlock.resultNow().end();
          }
        }
        if (counter.nextBlock == null && counter.end - counter.next <= counter.blockSize / 2) {
          counter.nextBlock = reserveBlock(counterId, chooseBlockSize(counter, cacheSize));
        }
        if (counter.next < counter.end) {
          return counter.next++;
        }
        awaitedBlock = Objects.requireNonNull(counter.nextBlock);
      } finally {
        counter.lock.unlock();
      }
      // The copy keeps one session's cancellation from reaching the others.
      context.await(awaitedBlock.copy());
    }
  }

  /**
   * Gives up this node's unused numbers at the end of the {@code reservedCount} that all nodes have
   * reserved, and returns the count without them.
   */
  public long releaseBlocks(long counterId, long reservedCount) {
    Counter counter = getCounter(counterId);
    counter.lock.lock();
    try {
      long usedCount =
          counter.releasedBlock.end() == reservedCount
              ? counter.releasedBlock.start()
              : reservedCount;
      CompletableFuture<Block> nextBlock = counter.nextBlock;
      if (nextBlock != null
          && nextBlock.state() == Future.State.SUCCESS
          && nextBlock.resultNow().end() == usedCount) {
        usedCount = nextBlock.resultNow().start();
        counter.nextBlock = null;
      }
      if (counter.end == usedCount) {
        usedCount = counter.next;
        counter.end = counter.next;
      }
      counter.releasedBlock = new Block(usedCount, reservedCount);
      return usedCount;
    } finally {
      counter.lock.unlock();
    }
  }

  /** A forced recovery can discard a reservation, so no block is used across one. */
  private Counter getCounter(long counterId) {
    long recoveryCount = transactionManager.getRecoveryCount();
    Counter counter = counters.get(counterId);
    if (counter != null && counter.recoveryCount >= recoveryCount) {
      return counter;
    }
    if (counters.size() >= MAX_CACHED_COUNTER_COUNT) {
      counters.clear();
    }
    return counters.merge(
        counterId,
        new Counter(recoveryCount),
        (cached, created) -> cached.recoveryCount >= recoveryCount ? cached : created);
  }

  private static long chooseBlockSize(Counter counter, long cacheSize) {
    long nowNanos = System.nanoTime();
    boolean isBusy = nowNanos - counter.lastRequestNanos < GROWTH_INTERVAL_NANOS;
    long minSize = Math.min(MAX_BLOCK_SIZE, cacheSize == 0 ? INITIAL_BLOCK_SIZE : cacheSize);
    counter.blockSize =
        Math.clamp(isBusy ? counter.blockSize * 4 : counter.blockSize / 2, minSize, MAX_BLOCK_SIZE);
    counter.lastRequestNanos = nowNanos;
    return counter.blockSize;
  }

  private CompletableFuture<Block> reserveBlock(long counterId, long size) {
    byte[] key = encodeKey(counterId);
    return CompletableFuture.supplyAsync(
        () ->
            InternalTransactions.run(
                transactionManager,
                transaction -> {
                  long start = readReservedCount(counterId, transaction::get);
                  transaction.put(
                      key, ByteBuffer.allocate(Long.BYTES).putLong(start + size).array());
                  return new Block(start, start + size);
                }),
        Thread::startVirtualThread);
  }

  /**
   * Returns how many numbers of the counter all nodes have reserved.
   *
   * @param reader reads a key in a transaction
   */
  public static long readReservedCount(long counterId, Function<byte[], byte @Nullable []> reader) {
    byte[] value = reader.apply(encodeKey(counterId));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  private static byte[] encodeKey(long counterId) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, counterId);
    return key.toByteArray();
  }
}
