package io.turnstile.sql.expression;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The memory that all statements of a node share for sorts, hash tables and buffered rows. */
public final class MemoryPool {
  private final MemoryBudget budget;
  private final String errorMessage;
  private final String errorHint;
  private final MemoryPool cursorShare;

  public MemoryPool(MemoryBudget budget) {
    this.budget = budget;
    errorMessage =
        "statements, sorts, hash tables and buffered rows exceed the node's query memory";
    errorHint = "Add an index or a LIMIT, process fewer rows at once, or raise --memory.";
    cursorShare = new MemoryPool(this);
  }

  /** Creates the cursors' share of {@code parent}. */
  private MemoryPool(MemoryPool parent) {
    budget = parent.budget.createShare(parent.budget.getLimitBytes() / 4 * 3);
    errorMessage = "cursors and suspended portals exceed their share of the node's query memory";
    errorHint = "Close the cursors that are no longer needed, or raise --memory.";
    cursorShare = this;
  }

  /** Returns the share for results that wait for their clients, so that they cannot fill this. */
  public MemoryPool getCursorShare() {
    return cursorShare;
  }

  /** Runs {@code task}, and releases what it has reserved through its argument. */
  public <T> T runWithReservation(Function<LongConsumer, T> task) {
    long[] sizeBytes = {0};
    try {
      return task.apply(
          byteCount -> {
            reserve(byteCount);
            sizeBytes[0] += byteCount;
          });
    } finally {
      if (sizeBytes[0] > 0) {
        release(sizeBytes[0]);
      }
    }
  }

  public void reserve(long byteCount) {
    if (!budget.tryReserve(byteCount)) {
      throw new SqlException(SqlState.OUT_OF_MEMORY, errorMessage + ": " + budget)
          .withHint(errorHint);
    }
  }

  public void release(long byteCount) {
    budget.release(byteCount);
  }

  public MemoryBudget getBudget() {
    return budget;
  }

  /** Estimates the heap size of a parsed value if it can far exceed its text; otherwise 0. */
  public static long estimateExpansionBytes(@Nullable Object value) {
    return value instanceof BigDecimal || value instanceof List ? estimateSizeBytes(value) : 0;
  }

  /** Estimates the heap size of a value, a row or a list. */
  public static long estimateSizeBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Long _ -> 24;
      case String text -> 48 + text.length() * 3L / 2;
      case byte[] bytes -> 16 + bytes.length;
      case Object[] row -> {
        long sizeBytes = 24 + 4L * row.length;
        for (Object element : row) {
          sizeBytes += estimateSizeBytes(element);
        }
        yield sizeBytes;
      }
      case List<?> list -> estimateSizeBytes(list.toArray());
      case BigDecimal number -> 96 + number.precision() / 2;
      // With its stack trace.
      case Leaves.DeferredError(SqlException error) -> 4096 + estimateSizeBytes(error.getMessage());
      default -> 32;
    };
  }
}
