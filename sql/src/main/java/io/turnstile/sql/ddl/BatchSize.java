package io.turnstile.sql.ddl;

import java.util.concurrent.atomic.AtomicInteger;

/** The size of a backfill's transactions, which shrinks with each conflict. Thread-safe. */
final class BatchSize {
  /** The body of one transaction, which processes at most {@code maxCount} rows or entries. */
  interface Batch<T> {
    T run(SchemaEditor editor, int maxCount, boolean isRetry);
  }

  private final int maxCount;

  /** The size of the next first attempt: twice that of the last batch that has committed. */
  private volatile int nextCount;

  BatchSize(int maxCount) {
    this.maxCount = maxCount;
    nextCount = maxCount;
  }

  <T> T runBatch(SchemaSteps steps, Batch<T> batch) {
    var count = new AtomicInteger(nextCount);
    var attemptCount = new AtomicInteger();
    T result =
        steps.runStep(
            editor -> {
              int retryCount = attemptCount.getAndIncrement();
              // The first retry has fewer reads to validate, and therefore keeps its size.
              if (retryCount > 1) {
                count.set(Math.max(1, count.get() / 4));
              }
              return batch.run(editor, count.get(), retryCount > 0);
            });
    nextCount = Math.min(maxCount, 2 * count.get());
    return result;
  }
}
