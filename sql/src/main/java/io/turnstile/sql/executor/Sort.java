package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sorts in memory. Under a {@code LIMIT} it keeps only the first rows. If {@link LockRows} skips so
 * many of them that it requests more, the input is sorted again.
 *
 * @param slots the slots that later operators read
 * @param rowBoundSlot see {@link StreamingOperators.Limit}
 */
public record Sort(PlanNode input, List<Key> keys, int[] slots, int rowBoundSlot)
    implements PlanNode {
  private static final int MIN_TRIM_ROW_COUNT = 1024;
  private static final int PREFIX_GROWTH_FACTOR = 4;

  /** A sort key. */
  public record Key(Expression expression, boolean isDescending, boolean isNullsFirst) {}

  /** Returns the order of rows that hold the values of {@code keys} from {@code offset} on. */
  static Comparator<@Nullable Object[]> createComparator(Frame frame, List<Key> keys, int offset) {
    Key[] keyArray = keys.toArray(Key[]::new);
    SqlType[] types = keys.stream().map(key -> key.expression.type()).toArray(SqlType[]::new);
    return (left, right) -> {
      frame.countRow();
      for (int i = 0; i < keyArray.length; i++) {
        Object leftValue = left[offset + i];
        Object rightValue = right[offset + i];
        int order;
        if (leftValue == null || rightValue == null) {
          order =
              keyArray[i].isNullsFirst
                  ? Boolean.compare(leftValue != null, rightValue != null)
                  : Boolean.compare(leftValue == null, rightValue == null);
        } else {
          order =
              keyArray[i].isDescending
                  ? types[i].compare(rightValue, leftValue)
                  : types[i].compare(leftValue, rightValue);
        }
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  @Override
  public RowCursor open(Frame frame) {
    return MemoryReservation.openOperator(frame, SortCursor::new);
  }

  /** The first rows in sort order; {@code isComplete} if the input has no others. */
  private record Prefix(List<@Nullable Object[]> rows, boolean isComplete) {}

  private final class SortCursor implements RowCursor {
    private final Frame frame;
    private final MemoryReservation memory;
    private Prefix prefix;
    private int rowIndex;

    SortCursor(Frame frame, MemoryReservation memory) {
      this.frame = frame;
      this.memory = memory;
      prefix = sortRows(frame, StreamingOperators.Limit.getRowBound(frame, rowBoundSlot), memory);
    }

    @Override
    public boolean advance(long demand) {
      if (rowIndex == prefix.rows.size() && !prefix.isComplete) {
        extendPrefix();
      }
      if (rowIndex == prefix.rows.size()) {
        return false;
      }
      frame.countRow();
      frame.restoreSlots(slots, prefix.rows.get(rowIndex++));
      return true;
    }

    private void extendPrefix() {
      Object[] returnedRows = prefix.rows.toArray();
      memory.close();
      prefix = sortRows(frame, (long) PREFIX_GROWTH_FACTOR * rowIndex, memory);
      if (!Arrays.deepEquals(returnedRows, prefix.rows.stream().limit(rowIndex).toArray())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "a setting or a volatile call changed the first rowCount="
                + rowIndex
                + " sorted rows of a locking query");
      }
    }

    @Override
    public void close() {
      memory.close();
    }
  }

  private Prefix sortRows(Frame frame, long rowBound, MemoryReservation memory) {
    Comparator<@Nullable Object[]> comparator = createComparator(frame, keys, slots.length);
    List<@Nullable Object[]> rows = new ArrayList<>();
    @Nullable Object[] lastKeptRow = null;
    try (RowCursor cursor = input.open(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        @Nullable Object[] row = new Object[slots.length + keys.size()];
        for (int i = 0; i < row.length; i++) {
          row[i] =
              i < slots.length
                  ? frame.getSlots()[slots[i]]
                  : keys.get(i - slots.length).expression.evaluate(frame);
        }
        if (lastKeptRow != null && comparator.compare(row, lastKeptRow) >= 0) {
          continue;
        }
        memory.add(row, Integer.BYTES);
        rows.add(row);
        if (rows.size() >= MIN_TRIM_ROW_COUNT && rows.size() / 2 >= rowBound) {
          rows.sort(comparator);
          rows.subList((int) rowBound, rows.size()).clear();
          lastKeptRow = rows.getLast();
          memory.close();
          memory.add(rows, 0);
        }
      }
    }
    rows.sort(comparator);
    return new Prefix(rows, lastKeptRow == null);
  }

  @Override
  public String describe() {
    return keys.stream()
        .map(key -> key.expression.format() + (key.isDescending ? " DESC" : ""))
        .collect(Collectors.joining(", ", "Sort: ", ""));
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
