package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The memory of one operator, which is released together. */
final class MemoryReservation implements AutoCloseable {
  /** The size of an entry of a hash table, without key and value. */
  static final int HASH_ENTRY_BYTES = 64;

  private final Frame frame;
  private long sizeBytes;

  MemoryReservation(Frame frame) {
    this.frame = frame;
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

  long getSizeBytes() {
    return sizeBytes;
  }

  void add(@Nullable Object value, long overheadBytes) {
    long byteCount = MemoryPool.estimateSizeBytes(value) + overheadBytes;
    sizeBytes += byteCount;
    frame.reserveMemory(byteCount);
  }

  /** Releases an added {@code value}, but not its overhead. */
  void replaceWithNull(@Nullable Object value) {
    long byteCount = MemoryPool.estimateSizeBytes(value) - MemoryPool.estimateSizeBytes(null);
    sizeBytes -= byteCount;
    frame.releaseMemory(byteCount);
  }

  /** Returns a cursor over {@code rows} that releases this memory when it is closed. */
  RowCursor openCursor(int[] slots, Iterable<@Nullable Object[]> rows) {
    RowCursor cursor = RowCursor.ofRows(frame, slots, rows);
    return wrapCursor(cursor, cursor::advance);
  }

  /** Releases a {@code value} that was added with {@code overheadBytes}. */
  void remove(@Nullable Object value, long overheadBytes) {
    long byteCount = MemoryPool.estimateSizeBytes(value) + overheadBytes;
    sizeBytes -= byteCount;
    frame.releaseMemory(byteCount);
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

  @Override
  public void close() {
    frame.releaseMemory(sizeBytes);
    sizeBytes = 0;
  }
}
