package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code UNION}, {@code INTERSECT} and {@code EXCEPT}. Both inputs set the same slots. */
public final class SetOperators {
  private SetOperators() {}

  /** The rows of {@code first}, then those of {@code second}. */
  public record Append(PlanNode first, PlanNode second) implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      return new RowCursor() {
        private RowCursor cursor = first.open(frame);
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
          cursor = second.open(frame);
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
      try (RowCursor cursor = right.open(frame)) {
        while (cursor.advance(RowCursor.ALL_ROWS)) {
          @Nullable Object[] row = frame.evaluateAll(columns);
          long[] count =
              remainingCounts.computeIfAbsent(HashKeys.createKey(columns, row), _ -> new long[1]);
          if (count[0]++ == 0) {
            memory.add(row, MemoryReservation.HASH_ENTRY_BYTES);
          }
        }
      }
      RowCursor cursor = left.open(frame);
      return memory.wrapCursor(
          cursor,
          demand -> {
            while (cursor.advance(demand)) {
              long[] count =
                  remainingCounts.get(HashKeys.createKey(columns, frame.evaluateAll(columns)));
              if ((count != null && count[0]-- > 0) == isIntersection) {
                return true;
              }
            }
            return false;
          });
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
