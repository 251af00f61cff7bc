package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.RowSorter;
import io.turnstile.sql.sort.SortKeys;
import io.turnstile.sql.type.SqlType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes the first row for each value of {@code keys}, in the order of the input. It streams until
 * its hash table is full, and then sorts the rows with other keys.
 *
 * @param slots the slots that later operators read
 */
public record Distinct(PlanNode input, List<Expression> keys, int[] slots) implements PlanNode {
  public Distinct withInput(PlanNode newInput) {
    return new Distinct(newInput, keys, slots);
  }

  @Override
  public RowCursor open(Frame frame) {
    return new DistinctCursor(frame, input.openCursor(frame));
  }

  private final class DistinctCursor implements RowCursor {
    private final Frame frame;
    private final RowCursor cursor;
    private final MemoryReservation memory;
    private final Set<Object> seenKeys = new HashSet<>();
    private @Nullable RowCursor remainingRows;

    DistinctCursor(Frame frame, RowCursor cursor) {
      this.frame = frame;
      this.cursor = cursor;
      memory = new MemoryReservation(frame);
    }

    @Override
    public boolean advance(long demand) {
      if (remainingRows == null && memory.isFull()) {
        remainingRows = sortRemainingRows();
      }
      if (remainingRows != null) {
        return remainingRows.advance(demand);
      }
      while (cursor.advance(demand)) {
        @Nullable Object[] values = frame.evaluateAll(keys);
        if (seenKeys.add(HashKeys.createKey(keys, values))) {
          memory.add(values, MemoryReservation.HASH_ENTRY_BYTES);
          return true;
        }
      }
      return false;
    }

    /** Sorts by key to remove the duplicates, and then by row number to restore the order. */
    private RowCursor sortRemainingRows() {
      try (var keyMemory = new MemoryReservation(frame)) {
        var byKey = new RowSorter(keyMemory);
        for (long rowNumber = 0; cursor.advance(ALL_ROWS); rowNumber++) {
          @Nullable Object[] values = frame.evaluateAll(keys);
          if (!seenKeys.contains(HashKeys.createKey(keys, values))) {
            @Nullable Object[] row = Arrays.copyOf(frame.saveSlots(slots), slots.length + 1);
            row[slots.length] = rowNumber;
            HashKeys.writeKey(byKey.startKey(), keys, values);
            byKey.addRow(row);
          }
        }
        seenKeys.clear();
        memory.close();
        var byNumber = new RowSorter(memory);
        for (RowSorter.SortedRows rows = byKey.sortRows(); rows.hasNext(); ) {
          @Nullable Object[] row = rows.nextDistinct();
          SortKeys.writeValue(byNumber.startKey(), SqlType.INT8, row[slots.length]);
          byNumber.addRow(row, slots.length);
        }
        return RowCursor.ofRows(frame, slots, byNumber.sortRows());
      }
    }

    @Override
    public void close() {
      memory.close();
      cursor.close();
    }
  }

  @Override
  public String describe() {
    return "Distinct: " + Expression.formatAll(keys);
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
