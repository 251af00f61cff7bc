package io.turnstile.sql.expression;

import io.turnstile.log.KeyRange;
import io.turnstile.log.RowChanges;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.replication.RowChangeEncoder;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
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

  /** Returns a key that begins with {@code prefix}, which few keys do, or null. */
  public byte @Nullable [] findKey(byte[] prefix) {
    List<byte[]> keys = listKeys(prefix);
    return keys.isEmpty() ? null : keys.getFirst();
  }

  /** Returns a key that begins with {@code prefix} and passes {@code filter}, or null. */
  public byte @Nullable [] findKey(byte[] prefix, Predicate<byte[]> filter) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    try (KeyValueIterator iterator = transaction.scan(range, false)) {
      while (iterator.advance()) {
        if (filter.test(iterator.getKey())) {
          return iterator.getKey();
        }
      }
    }
    return null;
  }

  /**
   * Returns the keys that begin with {@code prefix}. The scan reaches the end of its range, because
   * a large statement must keep the read of any other scan in memory.
   */
  public List<byte[]> listKeys(byte[] prefix) {
    List<byte[]> keys = new ArrayList<>();
    visitEntries(prefix, (key, _) -> keys.add(key));
    return keys;
  }

  /** Returns whether a key begins with {@code prefix}; see {@link Transaction#probeRange}. */
  public boolean probePrefix(byte[] prefix) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    try (KeyValueIterator iterator = transaction.probeRange(range, context::checkCancellation)) {
      return iterator.advance();
    }
  }

  /** Passes each key that begins with {@code prefix}, and its value, to {@code visitor}. */
  public void visitEntries(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    try (KeyValueIterator iterator = transaction.scan(range, false)) {
      while (iterator.advance()) {
        visitor.accept(iterator.getKey(), iterator.getValue());
      }
    }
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
