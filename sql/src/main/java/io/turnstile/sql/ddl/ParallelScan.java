package io.turnstile.sql.ddl;

import io.turnstile.log.KeyRange;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.storage.KeyValueIterator;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Divides a key range among threads without reading it first. After each batch, a thread that sees
 * an idle one gives it the upper half of its remaining key space, so skewed keys only cost further
 * splits. An instance runs once.
 */
final class ParallelScan {
  /** Processes the first rows of a range. Several threads call it, with disjoint ranges. */
  interface BatchProcessor {
    /** Returns the key at which to continue, or the end of {@code range}. */
    byte[] processBatch(KeyRange range);
  }

  private static final int MAX_THREAD_COUNT = 16;

  private final SchemaSteps steps;
  private final int threadCount;
  private final BatchProcessor processor;
  private final ExecutorService executor;

  /** The ranges that a thread is processing or will process; at most {@code threadCount}. */
  private final AtomicInteger rangeCount = new AtomicInteger(1);

  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  ParallelScan(SchemaSteps steps, int threadCount, BatchProcessor processor) {
    this.steps = steps;
    this.threadCount = threadCount;
    this.processor = processor;
    executor = createExecutor(threadCount);
  }

  static int getThreadCount() {
    return Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_THREAD_COUNT);
  }

  static int getBackgroundThreadCount() {
    return Math.ceilDiv(getThreadCount(), 4);
  }

  /** Virtual threads would occupy the carriers that sequences and advisory locks need. */
  static ExecutorService createExecutor(int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name("sql-backfill").daemon().factory());
  }

  /** Returns once every batch has ended, and throws the first failure. */
  void scanRange(KeyRange range) {
    try (executor) {
      executor.execute(() -> runTask(range));
      InternalTransactions.await(end);
    }
  }

  private void runTask(KeyRange range) {
    try {
      processRange(range);
    } catch (RuntimeException | Error e) {
      firstFailure.compareAndSet(null, e);
    } finally {
      if (rangeCount.decrementAndGet() == 0) {
        Throwable failure = firstFailure.get();
        var _ = failure == null ? end.complete(true) : end.completeExceptionally(failure);
      }
    }
  }

  private void processRange(KeyRange range) {
    KeyRange remaining = range;
    while (firstFailure.get() == null) {
      steps.checkInterruption();
      remaining = new KeyRange(processor.processBatch(remaining), remaining.end());
      if (Arrays.equals(remaining.start(), remaining.end())) {
        return;
      }
      if (rangeCount.get() < threadCount) {
        remaining = shareUpperHalf(remaining);
      }
    }
  }

  /** Returns the part of {@code range} that the calling thread keeps. */
  private KeyRange shareUpperHalf(KeyRange range) {
    byte[] middle =
        computeMidpoint(range.start(), steps.runStep(editor -> readLastKey(editor, range)));
    if (Arrays.compareUnsigned(middle, range.start()) <= 0
        || rangeCount.getAndUpdate(count -> Math.min(count + 1, threadCount)) == threadCount) {
      return range;
    }
    executor.execute(() -> runTask(new KeyRange(middle, range.end())));
    return new KeyRange(range.start(), middle);
  }

  private static byte[] readLastKey(SchemaEditor editor, KeyRange range) {
    try (KeyValueIterator keys = editor.getTransaction().scan(range, true)) {
      return keys.advance() ? keys.getKey() : range.start();
    }
  }

  /** Returns a key of at most {@code high}, about halfway from {@code low}. */
  static byte[] computeMidpoint(byte[] low, byte[] high) {
    int length = Math.max(low.length, high.length) + 1;
    byte[] digits =
        new BigInteger(1, Arrays.copyOf(low, length))
            .add(new BigInteger(1, Arrays.copyOf(high, length)))
            .shiftRight(1)
            .setBit(Byte.SIZE * length)
            .toByteArray();
    byte[] middle = Arrays.copyOfRange(digits, digits.length - length, digits.length);
    return Arrays.compareUnsigned(middle, high) < 0 ? middle : high;
  }
}
