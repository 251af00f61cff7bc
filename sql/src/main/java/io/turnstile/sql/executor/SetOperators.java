package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.sort.RowSorter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code UNION}, {@code INTERSECT} and {@code EXCEPT}. Both inputs set the same slots. */
public final class SetOperators {
  private SetOperators() {}

  /** Returns the slot of each of the {@code columns} of a set operation. */
  public static int[] getSlots(List<Expression> columns) {
    return columns.stream().mapToInt(column -> ((Leaves.Column) column).slot()).toArray();
  }

  /** The rows of {@code first}, then those of {@code second}. */
  public record Append(PlanNode first, PlanNode second) implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      return new RowCursor() {
        private RowCursor cursor = first.openCursor(frame);
        private boolean isInFirst = true;

        @Override
        public boolean advance(long demand) {
          if (cursor.advance(demand)) {
            return true;
          } else if (!isInFirst) {
            return false;
          }
          cursor.close();
          isInFirst = false;
          cursor = second.openCursor(frame);
          return cursor.advance(demand);
        }

        @Override
        public void close() {
          cursor.close();
        }
      };
    }

    @Override
    public String describe() {
      return "Append";
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(first, second);
    }
  }

  /** {@code INTERSECT ALL} or {@code EXCEPT ALL}: each right row cancels one equal left row. */
  public record MultisetMatch(
      boolean isIntersection, PlanNode left, PlanNode right, List<Expression> columns)
      implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      return MemoryReservation.openOperator(frame, this::open);
    }

    private RowCursor open(Frame frame, MemoryReservation memory) {
      Map<Object, long[]> remainingCounts = new HashMap<>();
      // Holds the rows of both inputs whose keys the hash table has no room for.
      RowSorter sorter = null;
      try (RowCursor cursor = right.openCursor(frame)) {
        while (cursor.advance(RowCursor.ALL_ROWS)) {
          @Nullable Object[] row = frame.evaluateAll(columns);
          Object key = HashKeys.createKey(columns, row);
          long[] count = remainingCounts.get(key);
          if (count != null) {
            count[0]++;
          } else if (sorter == null && !memory.isFull()) {
            remainingCounts.put(key, new long[] {1});
            memory.add(row, MemoryReservation.HASH_ENTRY_BYTES);
          } else {
            sorter = sorter == null ? new RowSorter(memory) : sorter;
            HashKeys.writeKey(sorter.startKey(), columns, row);
            sorter.addRow(new Object[] {true});
          }
        }
      }
      RowCursor cursor = left.openCursor(frame);
      return memory.wrapCursor(
          cursor, new Matcher(frame, cursor, remainingCounts, sorter)::advance);
    }

    private final class Matcher {
      private final Frame frame;
      private final RowCursor leftRows;
      private final Map<Object, long[]> remainingCounts;

      /** A right row is {@code [true]} here, and a left row {@code [row]}. */
      private final @Nullable RowSorter sorter;

      private RowSorter.@Nullable SortedRows sortedRows;
      private byte[] sortedKey = {};
      private long sortedCount;

      Matcher(
          Frame frame,
          RowCursor leftRows,
          Map<Object, long[]> remainingCounts,
          @Nullable RowSorter sorter) {
        this.frame = frame;
        this.leftRows = leftRows;
        this.remainingCounts = remainingCounts;
        this.sorter = sorter;
      }

      boolean advance(long demand) {
        if (sortedRows == null) {
          while (leftRows.advance(demand)) {
            @Nullable Object[] row = frame.evaluateAll(columns);
            long[] count = remainingCounts.get(HashKeys.createKey(columns, row));
            if (count == null && sorter != null) {
              HashKeys.writeKey(sorter.startKey(), columns, row);
              sorter.addRow(new Object[] {row});
            } else if ((count != null && count[0]-- > 0) == isIntersection) {
              return true;
            }
          }
          if (sorter == null) {
            return false;
          }
          sortedRows = sorter.sortRows();
        }
        return advanceSorted(sortedRows);
      }

      /** The sort is stable, so the right rows of a key precede its left rows. */
      private boolean advanceSorted(RowSorter.SortedRows rows) {
        while (rows.hasNext()) {
          if (!Arrays.equals(rows.peekKey(), sortedKey)) {
            sortedKey = rows.peekKey();
            sortedCount = 0;
          }
          if (!(rows.next()[0] instanceof Object[] row)) {
            sortedCount++;
          } else if ((sortedCount-- > 0) == isIntersection) {
            frame.restoreSlots(getSlots(columns), row);
            return true;
          }
        }
        return false;
      }
    }

    @Override
    public String describe() {
      return isIntersection ? "Intersect" : "Except";
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(left, right);
    }
  }
}
