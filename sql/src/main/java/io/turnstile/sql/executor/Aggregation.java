package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.function.Accumulator;
import io.turnstile.sql.function.AggregateFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows in a hash table. Without keys there is exactly one group.
 *
 * @param carriedSlots slots that are restored from each group's first row; the planner has checked
 *     that later expressions use them only in ways that are constant within a group
 */
public record Aggregation(
    PlanNode input, List<Expression> keys, int[] carriedSlots, List<Aggregate> aggregates)
    implements PlanNode {
  private static final long ACCUMULATOR_BYTES = 64;

  /** An aggregate call, whose result goes to {@code slot}. */
  public record Aggregate(
      AggregateFunction function,
      List<Expression> arguments,
      boolean isDistinct,
      List<Sort.Key> orderBy,
      Expression filter,
      int slot) {}

  private record Group(@Nullable Object[] carriedValues, AggregateState[] states) {}

  /** The state of one aggregate in one group. */
  private static final class AggregateState {
    private final Aggregate aggregate;
    private final Accumulator accumulator;
    private final boolean isFiltered;
    private final boolean isCounting;

    /** Whether the result contains every input, as that of {@code string_agg} does. */
    private final boolean isCollecting;

    private final @Nullable Set<Object> seenKeys;

    /** The arguments and sort keys of each input, if their order matters. */
    private final @Nullable List<@Nullable Object[]> bufferedRows;

    /** The size charged for the one input that an accumulator such as {@code max} retains. */
    private long largestInputBytes = ACCUMULATOR_BYTES;

    AggregateState(Aggregate aggregate, Frame frame) {
      this.aggregate = aggregate;
      accumulator = aggregate.function.factory().apply(frame.getContext());
      isCollecting = aggregate.function.name().endsWith("_agg");
      isCounting = aggregate.function.name().equals("count");
      isFiltered = !Leaves.Constant.TRUE.equals(aggregate.filter);
      seenKeys = aggregate.isDistinct ? new HashSet<>() : null;
      bufferedRows = aggregate.orderBy.isEmpty() ? null : new ArrayList<>();
    }

    void addRow(Frame frame, MemoryReservation memory) {
      if (isFiltered && !aggregate.filter.isTrue(frame)) {
        return;
      }
      @Nullable Object[] arguments = frame.evaluateAll(aggregate.arguments);
      if (seenKeys != null && !seenKeys.add(HashKeys.createKey(aggregate.arguments, arguments))) {
        return;
      }
      if (isCollecting || seenKeys != null || bufferedRows != null) {
        memory.add(arguments, MemoryReservation.HASH_ENTRY_BYTES);
      } else if (!isCounting) {
        long growthBytes = MemoryPool.estimateSizeBytes(arguments[0]) - largestInputBytes;
        if (growthBytes > 0) {
          largestInputBytes += growthBytes;
          memory.add(null, growthBytes);
        }
      }
      if (bufferedRows == null) {
        accumulator.add(arguments);
        return;
      }
      @Nullable Object[] row =
          Arrays.copyOf(arguments, arguments.length + aggregate.orderBy.size());
      for (int i = arguments.length; i < row.length; i++) {
        row[i] = aggregate.orderBy.get(i - arguments.length).expression().evaluate(frame);
        memory.add(row[i], 0);
      }
      bufferedRows.add(row);
    }

    @Nullable Object finish(Frame frame) {
      if (bufferedRows != null) {
        int argumentCount = aggregate.arguments.size();
        bufferedRows.sort(Sort.createComparator(frame, aggregate.orderBy, argumentCount));
        bufferedRows.forEach(row -> accumulator.add(Arrays.copyOf(row, argumentCount)));
      }
      return accumulator.getResult();
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    return MemoryReservation.openOperator(frame, this::open);
  }

  private RowCursor open(Frame frame, MemoryReservation memory) {
    Group onlyGroup = keys.isEmpty() ? createGroup(frame) : null;
    Map<Object, Group> groups = new LinkedHashMap<>();
    try (RowCursor cursor = input.open(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        for (AggregateState state :
            (onlyGroup != null ? onlyGroup : getGroup(frame, groups, memory)).states) {
          state.addRow(frame, memory);
        }
      }
    }
    Iterator<Group> iterator =
        (onlyGroup != null ? List.of(onlyGroup) : groups.values()).iterator();
    return new RowCursor() {
      @Override
      public boolean advance(long demand) {
        if (!iterator.hasNext()) {
          return false;
        }
        frame.countRow();
        Group group = iterator.next();
        frame.restoreSlots(carriedSlots, group.carriedValues);
        for (AggregateState state : group.states) {
          frame.getSlots()[state.aggregate.slot] = state.finish(frame);
        }
        return true;
      }

      @Override
      public void close() {
        memory.close();
      }
    };
  }

  private Group getGroup(Frame frame, Map<Object, Group> groups, MemoryReservation memory) {
    @Nullable Object[] values = frame.evaluateAll(keys);
    Object key = HashKeys.createKey(keys, values);
    Group group = groups.get(key);
    if (group == null) {
      group = createGroup(frame);
      groups.put(key, group);
      memory.add(values, MemoryReservation.HASH_ENTRY_BYTES);
      memory.add(group.carriedValues, ACCUMULATOR_BYTES * aggregates.size());
    }
    return group;
  }

  private Group createGroup(Frame frame) {
    var states = new AggregateState[aggregates.size()];
    Arrays.setAll(states, i -> new AggregateState(aggregates.get(i), frame));
    return new Group(frame.saveSlots(carriedSlots), states);
  }

  @Override
  public String describe() {
    return keys.isEmpty() ? "Aggregate" : "Hash Aggregate: " + Expression.formatAll(keys);
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public List<Expression> getExpressions() {
    return aggregates.stream().flatMap(aggregate -> aggregate.arguments.stream()).toList();
  }
}
