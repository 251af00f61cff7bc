package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.sort.Workspace;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The workspace of one operator of a statement. */
final class MemoryReservation extends Workspace {
  /** The size of an entry of a hash table, without key and value. */
  static final int HASH_ENTRY_BYTES = 64;

  MemoryReservation(Frame frame) {
    super(frame);
  }

  /** Releases the memory if {@code opener} fails, because the statement can defer that error. */
  static RowCursor openOperator(
      Frame frame, BiFunction<Frame, MemoryReservation, RowCursor> opener) {
    var memory = new MemoryReservation(frame);
    try {
      return opener.apply(frame, memory);
    } catch (RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  /** Returns whether a hash table that cannot spill by itself must get no further keys. */
  boolean isFull() {
    return getLimits().exceedsOperatorLimit(getSizeBytes());
  }

  void add(@Nullable Object value, long overheadBytes) {
    reserveBytes(MemoryPool.estimateSizeBytes(value) + overheadBytes);
  }

  /** Releases a {@code value} that was added with {@code overheadBytes}. */
  void remove(@Nullable Object value, long overheadBytes) {
    releaseBytes(MemoryPool.estimateSizeBytes(value) + overheadBytes);
  }

  /** Like {@link RowCursor#wrap}, and also releases this memory when the cursor is closed. */
  RowCursor wrapCursor(RowCursor input, LongPredicate step) {
    return RowCursor.create(
        step,
        () -> {
          close();
          input.close();
        });
  }
}
