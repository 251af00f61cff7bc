package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.function.WindowFunction;
import io.turnstile.sql.parser.Statement.FrameBound;
import io.turnstile.sql.sort.RowList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input, and computes window functions over one partition at a time.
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
    var buffer =
        new SortBuffer(
            frame, memory, keys, slots.length, slots.length + keys.size() + calls.size());
    try (RowCursor cursor = input.openCursor(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        buffer.addRow(readRow(frame, areVolatile));
      }
    }
    return new WindowCursor(frame, memory, areVolatile, buffer.sortRows());
  }

  private final class WindowCursor implements RowCursor {
    private final Frame frame;
    private final MemoryReservation sortMemory;
    private final MemoryReservation partitionMemory;
    private final List<Boolean> areVolatile;
    private final Iterator<@Nullable Object[]> sortedRows;
    private final Comparator<@Nullable Object[]> partitionOrder;
    private final Comparator<@Nullable Object[]> peerOrder;
    private final @Nullable Object[] results = new Object[calls.size()];

    /** The first row of the next partition, or null. */
    private @Nullable Object @Nullable [] nextRow;

    private List<@Nullable Object[]> rows = List.of();
    private List<IntFunction<@Nullable Object>> evaluators = List.of();
    private int rowIndex = -1;

    WindowCursor(
        Frame frame,
        MemoryReservation sortMemory,
        List<Boolean> areVolatile,
        Iterator<@Nullable Object[]> sortedRows) {
      this.frame = frame;
      this.sortMemory = sortMemory;
      this.areVolatile = areVolatile;
      this.sortedRows = sortedRows;
      partitionMemory = new MemoryReservation(frame);
      partitionOrder =
          Sort.createComparator(frame, keys.subList(0, partitionKeyCount), slots.length);
      peerOrder =
          Sort.createComparator(
              frame,
              keys.subList(partitionKeyCount, keys.size()),
              slots.length + partitionKeyCount);
      nextRow = sortedRows.hasNext() ? sortedRows.next() : null;
    }

    @Override
    public boolean advance(long demand) {
      if (++rowIndex == rows.size()) {
        if (nextRow == null) {
          return false;
        }
        loadPartition(nextRow);
      }
      frame.countRow();
      // A volatile call sets the slots to those of other rows.
      for (int i = 0; i < results.length; i++) {
        if (areVolatile.get(i) && evaluators.get(i) instanceof WindowFunction.Aggregator) {
          readFramesAlternately(frame, evaluators, i, rowIndex);
        }
        results[i] = evaluators.get(i).apply(rowIndex);
      }
      frame.restoreSlots(slots, rows.get(rowIndex));
      for (int i = 0; i < results.length; i++) {
        frame.getSlots()[calls.get(i).slot] = results[i];
      }
      return true;
    }

    private void loadPartition(@Nullable Object[] firstRow) {
      partitionMemory.close();
      rows = new RowList(partitionMemory);
      rowIndex = 0;
      var peerStarts = new BitSet();
      peerStarts.set(0);
      @Nullable Object[] row = firstRow;
      while (true) {
        rows.add(row);
        nextRow = sortedRows.hasNext() ? sortedRows.next() : null;
        if (nextRow == null || partitionOrder.compare(row, nextRow) != 0) {
          break;
        }
        if (peerOrder.compare(row, nextRow) != 0) {
          peerStarts.set(rows.size());
        }
        row = nextRow;
      }
      peerStarts.set(rows.size());
      partitionMemory.reserveBytes(peerStarts.size() / Byte.SIZE);
      evaluators = startCalls(frame, areVolatile, rows, new PeerGroups(peerStarts));
    }

    @Override
    public void close() {
      partitionMemory.close();
      sortMemory.close();
    }
  }

  /** The ranges of a partition's rows with equal keys. It remembers the last range. */
  private static final class PeerGroups {
    /** Has the first index of each range, and the row count. */
    private final BitSet starts;

    private int start;
    private int end;

    PeerGroups(BitSet starts) {
      this.starts = starts;
    }

    int getStart(int rowIndex) {
      findGroup(rowIndex);
      return start;
    }

    int getEnd(int rowIndex) {
      findGroup(rowIndex);
      return end;
    }

    private void findGroup(int rowIndex) {
      if (rowIndex < start || rowIndex >= end) {
        start = starts.previousSetBit(rowIndex);
        end = starts.nextSetBit(rowIndex + 1);
      }
    }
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

  private List<IntFunction<@Nullable Object>> startCalls(
      Frame frame, List<Boolean> areVolatile, List<@Nullable Object[]> rows, PeerGroups peers) {
    List<IntFunction<@Nullable Object>> evaluators = new ArrayList<>();
    for (Call call : calls) {
      var partition =
          new Partition(
              frame,
              slots,
              call,
              areVolatile.get(evaluators.size()),
              rows,
              slots.length + keys.size() + evaluators.size(),
              peers,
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
      PeerGroups peers,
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
      return peers.getStart(rowIndex);
    }

    @Override
    public int getPeerEnd(int rowIndex) {
      return peers.getEnd(rowIndex);
    }

    @Override
    public int getFrameStart(int rowIndex) {
      return Math.clamp(
          (isRange ? peers.getStart(rowIndex) : rowIndex) + startDistance, 0, rows.size());
    }

    @Override
    public int getFrameEnd(int rowIndex) {
      return Math.clamp(
          (isRange ? peers.getEnd(rowIndex) : rowIndex + 1) + endDistance, 0, rows.size());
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
