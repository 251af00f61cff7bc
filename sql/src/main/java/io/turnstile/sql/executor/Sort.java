package io.turnstile.sql.executor;

import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.RowList;
import io.turnstile.sql.sort.SortKeys;
import io.turnstile.sql.type.SqlType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input. Under a {@code LIMIT} it keeps only the first rows. If {@link LockRows} skips so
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

  /** Appends bytes that have the order of {@link #createComparator}. */
  static void writeKey(BinaryWriter output, List<Key> keys, @Nullable Object[] row, int offset) {
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      SortKeys.writeValue(
          output, key.expression.type(), row[offset + i], key.isDescending, key.isNullsFirst);
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    return MemoryReservation.openOperator(frame, SortCursor::new);
  }

  private final class SortCursor implements RowCursor {
    private final Frame frame;
    private MemoryReservation memory;
    private Iterator<@Nullable Object[]> rows;

    /** The rows that have been returned, if the input has more rows than {@link #rows}. */
    private @Nullable RowList returnedRows;

    SortCursor(Frame frame, MemoryReservation memory) {
      this.frame = frame;
      this.memory = memory;
      rows = sortRows(StreamingOperators.Limit.getRowBound(frame, rowBoundSlot));
    }

    @Override
    public boolean advance(long demand) {
      if (returnedRows != null && !rows.hasNext()) {
        extendPrefix(returnedRows);
      }
      if (!rows.hasNext()) {
        return false;
      }
      frame.countRow();
      frame.restoreSlots(slots, readRow());
      return true;
    }

    private @Nullable Object[] readRow() {
      @Nullable Object[] row = rows.next();
      if (returnedRows != null) {
        returnedRows.add(row);
      }
      return row;
    }

    private void extendPrefix(RowList prefix) {
      try (var _ = memory) {
        memory = new MemoryReservation(frame);
        rows = sortRows((long) PREFIX_GROWTH_FACTOR * prefix.size());
        for (@Nullable Object[] row : prefix) {
          if (!rows.hasNext() || !Arrays.deepEquals(row, readRow())) {
            throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "a setting or a volatile call changed the first rowCount="
                    + prefix.size()
                    + " sorted rows of a locking query");
          }
        }
      }
    }

    /** Returns the first rows in sort order: all, or at least {@code rowBound}. */
    private Iterator<@Nullable Object[]> sortRows(long rowBound) {
      int rowLength = slots.length + keys.size();
      // extendPrefix compares the keys too.
      var buffer =
          new SortBuffer(
              frame,
              memory,
              keys,
              slots.length,
              rowBound == Long.MAX_VALUE ? slots.length : rowLength);
      @Nullable Object[] lastKeptRow = null;
      try (RowCursor cursor = input.openCursor(frame)) {
        while (cursor.advance(RowCursor.ALL_ROWS)) {
          @Nullable Object[] row = new Object[rowLength];
          for (int i = 0; i < rowLength; i++) {
            row[i] =
                i < slots.length
                    ? frame.getSlots()[slots[i]]
                    : frame.evaluate(keys.get(i - slots.length).expression);
          }
          if (lastKeptRow != null && buffer.getComparator().compare(row, lastKeptRow) >= 0) {
            continue;
          }
          buffer.addRow(row);
          int rowCount = buffer.getObjectRowCount();
          if (rowCount / 2 >= rowBound
              && (rowCount >= MIN_TRIM_ROW_COUNT
                  || memory.getLimits().exceedsObjectLimit(memory.getSizeBytes()))) {
            lastKeptRow = buffer.retainFirstRows((int) rowBound);
          }
        }
      }
      returnedRows = lastKeptRow == null ? null : new RowList(memory);
      return buffer.sortRows();
    }

    @Override
    public void close() {
      memory.close();
    }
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
