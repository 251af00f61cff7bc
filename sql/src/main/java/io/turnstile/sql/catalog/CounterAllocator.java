package io.turnstile.sql.catalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.function.FunctionContext;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionManager;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Hands out numbers that are unique in the cluster, for sequences, row IDs and relation IDs. A node
 * reserves a block in a transaction of its own, so a caller's transaction never conflicts on a
 * counter. Blocks grow with demand, and the next one is reserved before the current one ends.
 * Thread-safe.
 *
 * <p>A counter is never deleted: a transaction with an older snapshot can still use a dropped
 * sequence, and must not see its values repeat. One that another replaces is retired instead.
 */
public final class CounterAllocator {
  static final long RELATION_ID = 2;
  private static final long OBJECT_ID_COUNTER = 0;
  private static final long ROW_ID_COUNTER = 1;
  static final long FIRST_OBJECT_ID = 16;
  private static final long INITIAL_BLOCK_SIZE = 32;
  private static final long MAX_BLOCK_SIZE = 1 << 20;
  private static final int MAX_CACHED_COUNTER_COUNT = 10_000;

  /** The last component of the key that marks a counter as retired. */
  private static final long RETIREMENT_COMPONENT = 0;

  /** Precedes a count, in the key that asks the reservation which passes it to write its marker. */
  private static final long WATCH_COMPONENT = 1;

  /** Precedes a watched count, in the key of its marker. */
  private static final long MARKER_COMPONENT = 2;

  /** Unused blocks are lost, so one takes at most this fraction of the remaining numbers. */
  private static final long REMAINDER_DIVISOR = 256;

  /** A block that is used up faster than this is followed by a larger one. */
  private static final long GROWTH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Block(long start, long end) {}

  /** The fields are guarded by {@code lock}, which is never held while waiting. */
  private static final class Counter {
    private final ReentrantLock lock = new ReentrantLock();
    private final long sessionTerm;
    private long next;
    private long end;
    private long blockSize;
    private long lastRequestNanos;
    private long allocationCount;

    /** No number below this is handed out; see {@link SequenceFence}. */
    private long revokedCount;

    private @Nullable CompletableFuture<Block> nextBlock;

    /** How many retries of a sequence change wait for {@code nextBlock}. */
    private final AtomicInteger waitingRetryCount = new AtomicInteger();

    /** The numbers that {@link #releaseBlocks} last gave up. */
    private Block releasedBlock = new Block(0, 0);

    Counter(long sessionTerm) {
      this.sessionTerm = sessionTerm;
    }
  }

  private final TransactionManager transactionManager;
  private final Map<Long, Counter> counters = new ConcurrentHashMap<>();

  public CounterAllocator(TransactionManager transactionManager) {
    this.transactionManager = transactionManager;
  }

  /** Returns an ID for a table, index or counter. IDs are never reused. */
  public long allocateObjectId(FunctionContext context) {
    return FIRST_OBJECT_ID + allocate(OBJECT_ID_COUNTER, 0, Long.MAX_VALUE, context);
  }

  public long allocateRowId(FunctionContext context) {
    return allocate(ROW_ID_COUNTER, 0, Long.MAX_VALUE, context);
  }

  /**
   * Returns an unused number of the counter, counted from 0.
   *
   * @param cacheSize the least block size; 0 for the default, and 1 for cluster-wide order
   * @param usableCount how many numbers the caller can use; it must refuse later ones itself
   */
  public long allocate(long counterId, long cacheSize, long usableCount, FunctionContext context) {
    return allocate(counterId, cacheSize, usableCount, false, context);
  }

  /**
   * Like {@link #allocate(long, long, long, FunctionContext)}.
   *
   * @param isProtector whether the caller's transaction may have protected its read of the counter.
   *     The reservation for which it waits then ignores locks
   */
  public long allocate(
      long counterId,
      long cacheSize,
      long usableCount,
      boolean isProtector,
      FunctionContext context) {
    if (cacheSize == 1) {
      return context.await(reserveBlock(counterId, false, _ -> 1, () -> isProtector)).start();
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
            counter.blockSize = counter.end - counter.next;
          }
        }
        if (counter.next < counter.revokedCount) {
          counter.next = counter.end;
        }
        if (counter.nextBlock == null && counter.end - counter.next <= counter.blockSize / 2) {
          long size = chooseBlockSize(counter, cacheSize);
          long minSize = Math.clamp(cacheSize, 1, size);
          counter.nextBlock =
              reserveBlock(
                  counterId,
                  counterId >= FIRST_OBJECT_ID,
                  start -> Math.clamp((usableCount - start) / REMAINDER_DIVISOR, minSize, size),
                  () -> counter.waitingRetryCount.get() > 0);
        }
        if (counter.next < counter.end) {
          counter.allocationCount++;
          return counter.next++;
        }
        awaitedBlock = Objects.requireNonNull(counter.nextBlock);
      } finally {
        counter.lock.unlock();
      }
      // The copy keeps one session's cancellation from reaching the others.
      awaitBlock(counter, awaitedBlock.copy(), isProtector, context);
    }
  }

  private static void awaitBlock(
      Counter counter, CompletableFuture<?> block, boolean isProtector, FunctionContext context) {
    int retryCount = isProtector ? 1 : 0;
    counter.waitingRetryCount.addAndGet(retryCount);
    try {
      context.await(block);
    } finally {
      counter.waitingRetryCount.addAndGet(-retryCount);
    }
  }

  /**
   * Returns how many numbers of the counter any node can have used, and gives up this node's later
   * ones. Any further reservation makes the commit of {@code transaction} conflict, unless it rolls
   * back to an earlier savepoint.
   */
  public long countUsedNumbers(long counterId, Transaction transaction, FunctionContext context) {
    // The snapshot must include the reservations for this transaction's own calls.
    awaitReservation(counterId, transaction.isRetry(), context);
    if (!transaction.isSnapshotStrict()
        || readReservedCount(counterId, transaction::getUntracked)
            != fetchReservedCount(counterId, context)) {
      // A move would change what the system catalogs show. Only a retry needs one, so that
      // the next retry locks a read of the counter itself.
      if (transaction.isSnapshotStrict() && !transaction.isRetry()) {
        long reservedCount =
            context.await(runAsync(internal -> watchCounter(counterId, 0, internal)));
        if (!readMarker(counterId, reservedCount, transaction)) {
          return releaseBlocks(counterId, reservedCount);
        }
      }
      // Replaces a read index from before the statement's own reservation.
      transaction.prefetchReadIndex();
      context.await(transaction.moveToCurrentSnapshot().thenApply(_ -> true));
    }
    return releaseBlocks(counterId, readReservedCount(counterId, transaction::getRevocably));
  }

  /** Returns how many numbers this node has handed out from blocks since it cached the counter. */
  public long getAllocationCount(long counterId) {
    Counter counter = getCounter(counterId);
    counter.lock.lock();
    try {
      return counter.allocationCount;
    } finally {
      counter.lock.unlock();
    }
  }

  /**
   * Returns the present count of reserved numbers, or {@code minCount} if that is higher, and makes
   * the reservation that exceeds it write its marker. Any older snapshot lacks the marker, so its
   * read conflicts with that reservation.
   */
  static long watchCounter(long counterId, long minCount, Transaction transaction) {
    transaction.ignoreReadProtections();
    long count = Math.max(minCount, readReservedCount(counterId, transaction::get));
    transaction.put(encodeKey(counterId, WATCH_COMPONENT, count), new byte[0]);
    return count;
  }

  /** Returns whether a reservation has exceeded the {@code count} of {@link #watchCounter}. */
  static boolean readMarker(long counterId, long count, Transaction transaction) {
    return transaction.getRevocably(encodeKey(counterId, MARKER_COMPONENT, count)) != null;
  }

  /** Makes this node skip its numbers below {@code count}, which is the end of a block or 0. */
  public void revokeNumbers(long counterId, long count) {
    Counter counter = getCounter(counterId);
    counter.lock.lock();
    try {
      counter.revokedCount = Math.max(counter.revokedCount, count);
    } finally {
      counter.lock.unlock();
    }
  }

  /** Waits until this node's pending reservation for the counter, if any, has ended. */
  void awaitReservation(long counterId, boolean isProtector, FunctionContext context) {
    Counter counter = getCounter(counterId);
    CompletableFuture<Block> nextBlock;
    counter.lock.lock();
    try {
      nextBlock = counter.nextBlock;
    } finally {
      counter.lock.unlock();
    }
    if (nextBlock != null) {
      awaitBlock(counter, nextBlock.handle((_, _) -> true), isProtector, context);
    }
  }

  /** Makes this node's next number follow every number that another node has reserved so far. */
  public void discardOvertakenBlocks(long counterId, boolean isProtector, FunctionContext context) {
    awaitReservation(counterId, isProtector, context);
    long ownStart = fetchReservedCount(counterId, context);
    Counter counter = getCounter(counterId);
    counter.lock.lock();
    try {
      CompletableFuture<Block> nextBlock = counter.nextBlock;
      if (nextBlock != null
          && nextBlock.state() == Future.State.SUCCESS
          && nextBlock.resultNow().end() >= ownStart) {
        ownStart = nextBlock.resultNow().start();
      } else {
        counter.nextBlock = null;
      }
      if (counter.end < ownStart) {
        counter.next = counter.end;
      }
    } finally {
      counter.lock.unlock();
    }
  }

  /**
   * Returns the present count of reserved numbers. Reservations are transactions of their own, so
   * the caller's snapshot can lack even those of its own calls.
   */
  public long fetchReservedCount(long counterId, FunctionContext context) {
    return context.await(runAsync(transaction -> readReservedCount(counterId, transaction::get)));
  }

  /**
   * Makes reservations fail once {@code transaction}, which replaces the counter, has committed. An
   * older snapshot would otherwise continue it, and repeat the values of its successor.
   */
  public static void retireCounter(long counterId, Transaction transaction) {
    transaction.put(encodeRetirementKey(counterId), new byte[0]);
  }

  /** Follows {@link #retireCounter} if {@code successorId} continues after the counter's values. */
  public static void recordSuccessor(long counterId, long successorId, Transaction transaction) {
    transaction.put(
        encodeRetirementKey(counterId),
        ByteBuffer.allocate(Long.BYTES).putLong(successorId).array());
  }

  /** Returns the ID that {@link #recordSuccessor} has stored for {@code counterId}, or null. */
  public static @Nullable Long findSuccessorId(long counterId, Transaction transaction) {
    byte[] value = transaction.get(encodeRetirementKey(counterId));
    return value == null || value.length == 0 ? null : ByteBuffer.wrap(value).getLong();
  }

  /**
   * Gives up this node's unused numbers at the end of the {@code reservedCount} that all nodes have
   * reserved, and returns the count without them.
   */
  private long releaseBlocks(long counterId, long reservedCount) {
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

  /**
   * No block is used across a change of the sequencer. A forced recovery can have discarded its
   * reservation, and a new sequencer cannot know whether a process with the same memory has used
   * it.
   */
  private Counter getCounter(long counterId) {
    long sessionTerm = transactionManager.getSessionTerm();
    Counter counter = counters.get(counterId);
    if (counter != null && counter.sessionTerm >= sessionTerm) {
      return counter;
    }
    if (counters.size() >= MAX_CACHED_COUNTER_COUNT) {
      counters.clear();
    }
    return counters.merge(
        counterId,
        new Counter(sessionTerm),
        (cached, created) -> cached.sessionTerm >= sessionTerm ? cached : created);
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

  /** {@code sizeByStart} returns the size of the block, given its first number. */
  private CompletableFuture<Block> reserveBlock(
      long counterId,
      boolean isRevocable,
      LongUnaryOperator sizeByStart,
      BooleanSupplier isAwaitedByProtector) {
    Function<Transaction, Optional<Block>> reservation =
        transaction -> {
          if (transaction.get(encodeRetirementKey(counterId)) != null) {
            return Optional.empty();
          }
          long start = readReservedCount(counterId, transaction::get);
          long end = start + sizeByStart.applyAsLong(start);
          markPassedWatches(counterId, start, end, transaction);
          if (isRevocable) {
            SequenceFence.recordBlockEnd(counterId, end, transaction);
          }
          transaction.put(
              encodeKey(counterId), ByteBuffer.allocate(Long.BYTES).putLong(end).array());
          return Optional.of(new Block(start, end));
        };
    return CompletableFuture.supplyAsync(
        () ->
            commitReservation(reservation, isAwaitedByProtector)
                .orElseThrow(RetiredCounterException::new),
        Thread::startVirtualThread);
  }

  private static void markPassedWatches(
      long counterId, long start, long end, Transaction transaction) {
    var range =
        new KeyRange(
            encodeKey(counterId, WATCH_COMPONENT, start),
            encodeKey(counterId, WATCH_COMPONENT, end));
    try (KeyValueIterator watches = transaction.scan(range, false)) {
      while (watches.advance()) {
        long count =
            KeyLayout.readInteger(watches.getKey(), encodeKey(counterId, WATCH_COMPONENT).length);
        transaction.delete(watches.getKey());
        transaction.put(encodeKey(counterId, MARKER_COMPONENT, count), new byte[0]);
      }
    }
  }

  /** Only reservations lock the counter's key. */
  private Optional<Block> commitReservation(
      Function<Transaction, Optional<Block>> reservation, BooleanSupplier isAwaitedByProtector) {
    if (!isAwaitedByProtector.getAsBoolean()) {
      try {
        return InternalTransactions.runWithProtectionTimeout(
            transactionManager,
            () ->
                isAwaitedByProtector.getAsBoolean()
                    ? new SqlException(
                        SqlState.QUERY_CANCELED, "a protector awaits the reservation")
                    : null,
            reservation);
      } catch (SqlException e) {
        if (e.getState() != SqlState.QUERY_CANCELED) {
          throw e;
        }
      }
    }
    return InternalTransactions.run(
        transactionManager,
        transaction -> {
          // A reservation that waits for the protection can hold the counter's lock.
          transaction.ignoreAllLocks();
          return reservation.apply(transaction);
        });
  }

  <T> CompletableFuture<T> runAsync(Function<Transaction, T> body) {
    return CompletableFuture.supplyAsync(
        () -> InternalTransactions.run(transactionManager, body), Thread::startVirtualThread);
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

  private static byte[] encodeKey(long counterId, long... components) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, counterId);
    for (long component : components) {
      KeyLayout.writeInteger(key, component);
    }
    return key.toByteArray();
  }

  private static byte[] encodeRetirementKey(long counterId) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, counterId);
    KeyLayout.writeInteger(key, RETIREMENT_COMPONENT);
    return key.toByteArray();
  }
}
