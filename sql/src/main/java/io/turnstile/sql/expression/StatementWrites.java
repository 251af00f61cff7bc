package io.turnstile.sql.expression;

import io.turnstile.log.KeyRange;
import io.turnstile.log.RowChanges;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.replication.RowChangeEncoder;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Passes a statement's writes to its transaction. Constraint checks read through this object, which
 * shows those writes, and queries through {@link Frame#getView}, which does not.
 */
public final class StatementWrites {

  /** Keeps a runaway query from filling every node's disk. */
  private static final long MAX_WRITTEN_BYTES = 8L << 30;

  private final Transaction transaction;
  private final ExecutionContext context;
  private long remainingBytes = MAX_WRITTEN_BYTES;
  private boolean shouldLogRowChanges = true;

  StatementWrites(Transaction transaction, ExecutionContext context) {
    this.transaction = transaction;
    this.context = context;
  }

  /** For {@code COPY} and schema changes, whose writes are bounded by their input. */
  public void removeSizeLimit() {
    remainingBytes = Long.MAX_VALUE;
  }

  /** For schema changes, which only copy the rows that they write. */
  public void omitRowChanges() {
    shouldLogRowChanges = false;
  }

  /** See {@link RowChangeEncoder#encodeRowChange}. */
  public void addRowChange(
      RowChangeEncoder encoder,
      @Nullable Object @Nullable [] oldRow,
      @Nullable Object @Nullable [] newRow) {
    RowChanges.Change change = shouldLogRowChanges ? encoder.encodeRowChange(oldRow, newRow) : null;
    if (change != null) {
      transaction.addRowChange(change);
      context.await(transaction.stageWritesIfNeeded());
    }
  }

  public byte @Nullable [] get(byte[] key) {
    return transaction.get(key);
  }

  /** See {@link Transaction#containsKey}. */
  public boolean containsKey(byte[] key) {
    return transaction.containsKey(key);
  }

  /**
   * Returns a key that begins with {@code prefix}, which few keys do, or null. The scan reaches the
   * end of its range, because a large statement must keep the read of any other scan in memory.
   */
  public byte @Nullable [] findKey(byte[] prefix) {
    byte[] key = null;
    try (KeyValueIterator iterator = transaction.scan(KeyRange.ofPrefix(prefix), false)) {
      while (iterator.advance()) {
        key = key == null ? iterator.getKey() : key;
      }
    }
    return key;
  }

  public void put(byte[] key, byte[] value) {
    remainingBytes -= key.length + value.length;
    if (remainingBytes < 0) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the statement's writes exceed maxBytes=" + MAX_WRITTEN_BYTES)
          .withHint("Split the statement, or use COPY.");
    }
    transaction.put(key, value);
    context.await(transaction.stageWritesIfNeeded());
  }

  public void delete(byte[] key) {
    transaction.delete(key);
    context.await(transaction.stageWritesIfNeeded());
  }
}
