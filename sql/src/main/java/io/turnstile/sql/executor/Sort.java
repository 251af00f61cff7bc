package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sorts in memory. Under a {@code LIMIT} it keeps only the rows that can still be in the result.
 *
 * @param slots the slots that later operators read
 * @param rowBoundSlot see {@link StreamingOperators.Limit}
 */
public record Sort(PlanNode input, List<Key> keys, int[] slots, int rowBoundSlot)
    implements PlanNode {
  private static final int MIN_TRIM_ROW_COUNT = 1024;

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
    return sortRows(frame, () -> input.open(frame));
  }

  /** Like {@link #open}, for a {@code source} that has some of the rows of {@code input}. */
  RowCursor sortRows(Frame frame, Supplier<RowCursor> source) {
    return MemoryReservation.openOperator(frame, (_, memory) -> sortRows(frame, source, memory));
  }

  private RowCursor sortRows(Frame frame, Supplier<RowCursor> source, MemoryReservation memory) {
    long rowBound = StreamingOperators.Limit.getRowBound(frame, rowBoundSlot);
    Comparator<@Nullable Object[]> comparator = createComparator(frame, keys, slots.length);
    List<@Nullable Object[]> rows = new ArrayList<>();
    @Nullable Object[] lastKeptRow = null;
    try (RowCursor cursor = source.get()) {
      while (cursor.advance()) {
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
    return memory.openCursor(slots, rows);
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
