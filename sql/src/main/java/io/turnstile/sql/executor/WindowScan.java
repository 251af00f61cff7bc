package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.function.WindowFunction;
import io.turnstile.sql.parser.Statement.FrameBound;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input in memory, and computes window functions over it.
 *
 * @param keys those of {@code PARTITION BY}, then those of {@code ORDER BY}
 * @param slots the slots that later operators read
 */
public record WindowScan(
    PlanNode input, List<Sort.Key> keys, int partitionKeyCount, List<Call> calls, int[] slots)
    implements PlanNode {
  /**
   * A call, whose result goes to {@code slot}; {@code isRange} extends the current row to its
   * peers.
   */
  public record Call(
      WindowFunction function,
      List<Expression> arguments,
      Expression filter,
      boolean isRange,
      Bound start,
      Bound end,
      int slot) {
    /** As in PostgreSQL, such a call evaluates an input each time that its function reads it. */
    boolean isVolatile() {
      return filter.isVolatile() || arguments.stream().anyMatch(Expression::isVolatile);
    }

    boolean hasSameFrame(Frame frame, Call other) {
      return isRange == other.isRange
          && start.evaluateDistance(frame) == other.start.evaluateDistance(frame)
          && end.evaluateDistance(frame) == other.end.evaluateDistance(frame);
    }

    @Nullable Object @Nullable [] evaluateArguments(Frame frame) {
      return filter.isTrue(frame) ? frame.evaluateAll(arguments) : null;
    }
  }

  /** An end of a frame. */
  public record Bound(FrameBound.Kind kind, Expression offset) {
    /** Returns the signed distance from the current row, limited so that no sum overflows. */
    long evaluateDistance(Frame frame) {
      if (!(offset.evaluate(frame) instanceof Long count)) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
      }
      if (count < 0) {
        throw new SqlException(
            SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
      }
      return switch (kind) {
        case UNBOUNDED_PRECEDING -> Integer.MIN_VALUE;
        case PRECEDING -> -Math.min(count, Integer.MAX_VALUE);
        case CURRENT_ROW, FOLLOWING -> Math.min(count, Integer.MAX_VALUE);
        case UNBOUNDED_FOLLOWING -> Integer.MAX_VALUE;
      };
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    return MemoryReservation.openOperator(frame, this::open);
  }

  private RowCursor open(Frame frame, MemoryReservation memory) {
    List<Boolean> areVolatile = calls.stream().map(Call::isVolatile).toList();
    List<@Nullable Object[]> rows = new ArrayList<>();
    try (RowCursor cursor = input.open(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        rows.add(readRow(frame, areVolatile));
        memory.add(rows.getLast(), 3 * Integer.BYTES);
      }
    }
    Comparator<@Nullable Object[]> order = Sort.createComparator(frame, keys, slots.length);
    Comparator<@Nullable Object[]> partitionOrder =
        Sort.createComparator(frame, keys.subList(0, partitionKeyCount), slots.length);
    rows.sort(order);
    List<IntFunction<@Nullable Object>> evaluators = new ArrayList<>();
    return new RowCursor() {
      private final @Nullable Object[] results = new Object[calls.size()];
      private int rowIndex = -1;
      private int partitionStart;
      private int partitionEnd;

      @Override
      public boolean advance(long demand) {
        if (++rowIndex == rows.size()) {
          return false;
        }
        if (rowIndex == partitionEnd) {
          partitionStart = rowIndex;
          partitionEnd = findGroupEnd(rows, rowIndex, partitionOrder);
          evaluators.clear();
          evaluators.addAll(startCalls(frame, rows.subList(partitionStart, partitionEnd), order));
        }
        frame.countRow();
        // A volatile call sets the slots to those of other rows.
        for (int i = 0; i < results.length; i++) {
          if (areVolatile.get(i) && evaluators.get(i) instanceof WindowFunction.Aggregator) {
            readFramesAlternately(frame, evaluators, i, rowIndex - partitionStart);
          }
          results[i] = evaluators.get(i).apply(rowIndex - partitionStart);
        }
        frame.restoreSlots(slots, rows.get(rowIndex));
        for (int i = 0; i < results.length; i++) {
          frame.getSlots()[calls.get(i).slot] = results[i];
        }
        return true;
      }

      @Override
      public void close() {
        memory.close();
      }
    };
  }

  /**
   * As in PostgreSQL, all aggregates with the frame of {@code callIndex} read a row before any
   * reads the next.
   */
  private void readFramesAlternately(
      Frame frame, List<IntFunction<@Nullable Object>> evaluators, int callIndex, int rowIndex) {
    boolean hasReadRow = true;
    while (hasReadRow) {
      hasReadRow = false;
      for (int i = callIndex; i < calls.size(); i++) {
        if (evaluators.get(i) instanceof WindowFunction.Aggregator aggregator
            && calls.get(i).hasSameFrame(frame, calls.get(callIndex))) {
          hasReadRow |= aggregator.readNextRow(rowIndex);
        }
      }
    }
  }

  /** Returns the values of the slots, then those of the keys, then the arguments of each call. */
  private @Nullable Object[] readRow(Frame frame, List<Boolean> areVolatile) {
    @Nullable Object[] row =
        Arrays.copyOf(frame.saveSlots(slots), slots.length + keys.size() + calls.size());
    int index = slots.length;
    for (Sort.Key key : keys) {
      row[index++] = key.expression().evaluate(frame);
    }
    for (int i = 0; i < calls.size(); i++) {
      row[index++] = areVolatile.get(i) ? null : calls.get(i).evaluateArguments(frame);
    }
    return row;
  }

  private static int findGroupEnd(
      List<@Nullable Object[]> rows, int start, Comparator<@Nullable Object[]> order) {
    int end = start + 1;
    while (end < rows.size() && order.compare(rows.get(start), rows.get(end)) == 0) {
      end++;
    }
    return end;
  }

  private List<IntFunction<@Nullable Object>> startCalls(
      Frame frame, List<@Nullable Object[]> rows, Comparator<@Nullable Object[]> order) {
    int[] peerStarts = new int[rows.size()];
    int[] peerEnds = new int[rows.size()];
    for (int start = 0; start < rows.size(); start = peerEnds[start]) {
      int end = findGroupEnd(rows, start, order);
      Arrays.fill(peerStarts, start, end, start);
      Arrays.fill(peerEnds, start, end, end);
    }
    List<IntFunction<@Nullable Object>> evaluators = new ArrayList<>();
    for (Call call : calls) {
      var partition =
          new Partition(
              frame,
              slots,
              call,
              call.isVolatile(),
              rows,
              slots.length + keys.size() + evaluators.size(),
              peerStarts,
              peerEnds,
              call.isRange,
              call.start.evaluateDistance(frame),
              call.end.evaluateDistance(frame));
      evaluators.add(call.function.body().start(frame.getContext(), partition));
    }
    return evaluators;
  }

  private record Partition(
      Frame frame,
      int[] slots,
      Call call,
      boolean isVolatile,
      List<@Nullable Object[]> rows,
      int argumentsIndex,
      int[] peerStarts,
      int[] peerEnds,
      boolean isRange,
      long startDistance,
      long endDistance)
      implements WindowFunction.Partition {
    @Override
    public int getRowCount() {
      return rows.size();
    }

    @Override
    public @Nullable Object @Nullable [] findArguments(int rowIndex) {
      if (!isVolatile) {
        return (Object[]) rows.get(rowIndex)[argumentsIndex];
      }
      frame.restoreSlots(slots, rows.get(rowIndex));
      return call.evaluateArguments(frame);
    }

    @Override
    public int getArgumentCount() {
      return call.arguments.size();
    }

    @Override
    public @Nullable Object getArgument(int rowIndex, int argumentIndex) {
      if (!isVolatile) {
        return Objects.requireNonNull(findArguments(rowIndex))[argumentIndex];
      }
      frame.restoreSlots(slots, rows.get(rowIndex));
      return frame.evaluate(call.arguments.get(argumentIndex));
    }

    @Override
    public int getPeerStart(int rowIndex) {
      return peerStarts[rowIndex];
    }

    @Override
    public int getPeerEnd(int rowIndex) {
      return peerEnds[rowIndex];
    }

    @Override
    public int getFrameStart(int rowIndex) {
      return Math.clamp(
          (isRange ? peerStarts[rowIndex] : rowIndex) + startDistance, 0, rows.size());
    }

    @Override
    public int getFrameEnd(int rowIndex) {
      return Math.clamp(
          (isRange ? peerEnds[rowIndex] : rowIndex + 1) + endDistance, 0, rows.size());
    }
  }

  @Override
  public String describe() {
    return "Window: " + Expression.formatAll(keys.stream().map(Sort.Key::expression).toList());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
