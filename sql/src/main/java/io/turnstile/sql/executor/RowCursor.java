package io.turnstile.sql.executor;

import io.turnstile.sql.StatementResult;
import io.turnstile.sql.expression.Frame;
import java.util.Iterator;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One execution of a {@link PlanNode}. */
public interface RowCursor extends AutoCloseable {
  /** The demand of a consumer that reads every row. */
  long ALL_ROWS = StatementResult.ALL_ROWS;

  /**
   * Sets the operator's slots to the next row; after it returns false it is not called again.
   *
   * @param demand how many rows, including this one, the caller will certainly request unless they
   *     end first. {@link LockRows} locks that many in one round trip.
   */
  boolean advance(long demand);

  /** Returns the demand that remains of {@code demand} after {@code rowCount} rows. */
  static long reduceDemand(long demand, long rowCount) {
    return demand == ALL_ROWS ? ALL_ROWS : demand - rowCount;
  }

  @Override
  default void close() {}

  /** Returns a cursor that advances by {@code step} and closes {@code input}. */
  static RowCursor wrap(RowCursor input, LongPredicate step) {
    return create(step, input::close);
  }

  static RowCursor create(LongPredicate step, Runnable onClose) {
    return new RowCursor() {
      @Override
      public boolean advance(long demand) {
        return step.test(demand);
      }

      @Override
      public void close() {
        onClose.run();
      }
    };
  }

  /** Returns a cursor that copies each of {@code rows} to {@code slots}. */
  static RowCursor ofRows(Frame frame, int[] slots, Iterable<@Nullable Object[]> rows) {
    return ofRows(frame, slots, rows.iterator());
  }

  static RowCursor ofRows(Frame frame, int[] slots, Iterator<@Nullable Object[]> iterator) {
    return _ -> {
      boolean hasRow = iterator.hasNext();
      if (hasRow) {
        frame.countRow();
        frame.restoreSlots(slots, iterator.next());
      }
      return hasRow;
    };
  }
}
