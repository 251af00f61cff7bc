package io.turnstile.sql;

import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes of a transaction that follow the start of one of its locking cursors. */
final class LaterWrites implements AutoCloseable {
  private static final int MAX_WATCHED_KEY_COUNT = 250_000;
  private static final long BYTES_PER_WATCHED_KEY = 64;

  private final Transaction transaction;
  private @Nullable WriteBoundary boundary;
  private Transaction.@Nullable WriteWatch watch;
  private boolean hasStarted;
  private boolean hasTooManyKeys;

  LaterWrites(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Returns false if the transaction has not written since the cursor started. */
  boolean hasStarted() {
    return hasStarted;
  }

  void startAtNextWrite() {
    hasStarted = true;
    boundary = new WriteBoundary(transaction, transaction.createSavepoint());
  }

  void startAtBoundary(WriteBoundary earlierBoundary) {
    hasStarted = true;
    earlierBoundary.retain();
    boundary = earlierBoundary;
  }

  boolean containsKey(byte[] key) {
    return boundary != null
        ? boundary.runWithin(() -> transaction.hasHiddenChange(key))
        : watch != null && watch.hasLaterWrite(key);
  }

  /** Calls {@code reader}, with these writes hidden unless the savepoint was released. */
  <T> T runHidden(Supplier<T> reader) {
    return boundary == null ? reader.get() : boundary.runWithin(reader);
  }

  /** See {@link Transaction#shouldReleaseSavepoint}. */
  boolean shouldReleaseSavepoint() {
    return boundary != null
        && !hasTooManyKeys
        && transaction.shouldReleaseSavepoint(boundary.getSavepoint());
  }

  /**
   * Releases the savepoint, after which {@link #containsKey} accepts only {@code remainingKeys}.
   * Returns false if too many of those have an earlier write.
   */
  boolean tryReleaseSavepoint(Supplier<Stream<byte[]>> remainingKeys, LongConsumer reserveMemory) {
    WriteBoundary current = boundary;
    if (current == null || hasTooManyKeys) {
      return false;
    }
    List<byte[]> writtenKeys =
        current.runWithin(
            () ->
                remainingKeys
                    .get()
                    .filter(transaction::hasWritten)
                    .limit(MAX_WATCHED_KEY_COUNT + 1)
                    .toList());
    hasTooManyKeys =
        writtenKeys.size() > MAX_WATCHED_KEY_COUNT
            || !tryReserveMemory(reserveMemory, BYTES_PER_WATCHED_KEY * writtenKeys.size());
    if (hasTooManyKeys) {
      return false;
    }
    watch = transaction.watchWrites(current.getSavepoint(), writtenKeys);
    current.release();
    boundary = null;
    return true;
  }

  private static boolean tryReserveMemory(LongConsumer reserveMemory, long sizeBytes) {
    try {
      reserveMemory.accept(sizeBytes);
      return true;
    } catch (SqlException _) {
      // 53200 would fail a write or ROLLBACK TO, which can succeed beside the savepoint.
      return false;
    }
  }

  @Override
  public void close() {
    hasStarted = true;
    if (boundary != null) {
      boundary.release();
      boundary = null;
    }
    if (watch != null) {
      watch.close();
      watch = null;
    }
  }
}
