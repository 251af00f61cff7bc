package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code WITH RECURSIVE}: the rows of {@code initial}, then those of {@code recursive} over the
 * rows of the previous iteration, until one yields none. Both inputs set the slots of {@code
 * columns}.
 *
 * @param workingTableSlot holds the rows of the previous iteration
 */
public record RecursiveUnion(
    PlanNode initial,
    PlanNode recursive,
    List<Expression> columns,
    boolean isAll,
    int workingTableSlot)
    implements PlanNode {
  /** Equal only to itself, so that each iteration invalidates the caches that depend on it. */
  private static final class Iteration {
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private final MemoryReservation memory;

    Iteration(Frame frame) {
      memory = new MemoryReservation(frame);
    }
  }

  /** Reads the previous iteration into {@code slots}. */
  public record WorkingTableScan(int workingTableSlot, int[] slots) implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      return RowCursor.ofRows(
          frame,
          slots,
          ((Iteration) Objects.requireNonNull(frame.getSlots()[workingTableSlot])).rows);
    }

    @Override
    public String describe() {
      return "WorkTable Scan";
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    return new RowCursor() {
      private final MemoryReservation keyMemory = new MemoryReservation(frame);
      private final Set<Object> seenKeys = new HashSet<>();
      private Iteration previous = new Iteration(frame);
      private Iteration current = new Iteration(frame);
      private RowCursor cursor = initial.openCursor(frame);

      @Override
      public boolean advance(long demand) {
        while (true) {
          if (cursor.advance(demand)) {
            if (addRow(frame.evaluateAll(columns))) {
              return true;
            }
          } else if (current.rows.isEmpty()) {
            return false;
          } else {
            startIteration();
          }
        }
      }

      private boolean addRow(@Nullable Object[] row) {
        if (!isAll) {
          if (!seenKeys.add(HashKeys.createKey(columns, row))) {
            return false;
          }
          keyMemory.add(row, MemoryReservation.HASH_ENTRY_BYTES);
        }
        current.memory.add(row, Integer.BYTES);
        return current.rows.add(row);
      }

      private void startIteration() {
        cursor.close();
        previous.memory.close();
        previous = current;
        current = new Iteration(frame);
        frame.getSlots()[workingTableSlot] = previous;
        cursor = recursive.openCursor(frame);
      }

      @Override
      public void close() {
        cursor.close();
        List.of(keyMemory, previous.memory, current.memory).forEach(MemoryReservation::close);
      }
    };
  }

  @Override
  public String describe() {
    return "Recursive Union";
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(initial, recursive);
  }
}
