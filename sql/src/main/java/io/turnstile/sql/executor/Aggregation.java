package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.function.AggregateFunction;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows in a hash table. Without keys there is exactly one group. Once the table is full, the
 * inputs that would enlarge it go to {@link SpilledInputs}.
 *
 * @param carriedSlots slots that are restored from each group's first row; the planner has checked
 *     that later expressions use them only in ways that are constant within a group
 */
public record Aggregation(
    PlanNode input, List<Expression> keys, int[] carriedSlots, List<Aggregate> aggregates)
    implements PlanNode {

  /** An aggregate call, whose result goes to {@code slot}. */
  public record Aggregate(
      AggregateFunction function,
      List<Expression> arguments,
      boolean isDistinct,
      List<Sort.Key> orderBy,
      Expression filter,
      int slot) {
    /** Returns whether the result contains every input, as that of {@code string_agg} does. */
    boolean isCollecting() {
      return function.name().endsWith("_agg");
    }

    /** Returns whether a group's state grows with its inputs. */
    boolean isGrowing() {
      return needsSort() || isCollecting();
    }

    boolean needsSort() {
      return isDistinct || !orderBy.isEmpty();
    }

    /** Returns null if {@code FILTER} rejects the current row. */
    @Nullable Object @Nullable [] evaluateArguments(Frame frame) {
      return filter.isTrue(frame) ? frame.evaluateAll(arguments) : null;
    }

    @Nullable Object[] appendSortKeys(Frame frame, @Nullable Object[] values) {
      if (orderBy.isEmpty()) {
        return values;
      }
      @Nullable Object[] row = Arrays.copyOf(values, values.length + orderBy.size());
      for (int i = 0; i < orderBy.size(); i++) {
        row[values.length + i] = orderBy.get(i).expression().evaluate(frame);
      }
      return row;
    }
  }

  /** {@code number} counts the groups of the hash table in the order of their creation. */
  record Group(int number, @Nullable Object[] carriedValues, AggregateState[] states) {}

  @Override
  public RowCursor open(Frame frame) {
    return MemoryReservation.openOperator(frame, GroupCursor::new);
  }

  Group createGroup(Frame frame, int number, @Nullable Object[] carriedValues) {
    var states = new AggregateState[aggregates.size()];
    for (int i = 0; i < states.length; i++) {
      states[i] = new AggregateState(aggregates.get(i), frame);
    }
    return new Group(number, carriedValues, states);
  }

  private final class GroupCursor implements RowCursor {
    private static final int GROUP_BYTES = 2 * MemoryReservation.HASH_ENTRY_BYTES;

    private final Frame frame;
    private final MemoryReservation memory;
    private final Map<Object, Group> groupsByKey = new LinkedHashMap<>();
    private final @Nullable Group onlyGroup;
    private final Iterator<Group> groups;
    private @Nullable SpilledInputs spilledInputs;

    GroupCursor(Frame frame, MemoryReservation memory) {
      this.frame = frame;
      this.memory = memory;
      onlyGroup = keys.isEmpty() ? createGroup(frame, 0, frame.saveSlots(carriedSlots)) : null;
      try (RowCursor cursor = input.openCursor(frame)) {
        while (cursor.advance(ALL_ROWS)) {
          addRow();
        }
      }
      groups = listGroups().iterator();
    }

    private Collection<Group> listGroups() {
      return onlyGroup != null ? List.of(onlyGroup) : groupsByKey.values();
    }

    private void addRow() {
      if (spilledInputs == null && memory.isFull()) {
        spilledInputs = new SpilledInputs(Aggregation.this, frame, memory);
        listGroups().forEach(spilledInputs::takeBufferedRows);
      }
      Group group = onlyGroup;
      if (group == null) {
        @Nullable Object[] values = frame.evaluateAll(keys);
        Object key = HashKeys.createKey(keys, values);
        group = groupsByKey.get(key);
        if (group == null && spilledInputs != null) {
          spilledInputs.addRowOfNewGroup(values);
          return;
        } else if (group == null) {
          group = createGroup(frame, groupsByKey.size(), frame.saveSlots(carriedSlots));
          groupsByKey.put(key, group);
          memory.add(values, GROUP_BYTES);
          memory.add(group.carriedValues, AggregateState.ACCUMULATOR_BYTES * aggregates.size());
        }
      }
      for (int i = 0; i < group.states.length; i++) {
        @Nullable Object[] arguments = aggregates.get(i).evaluateArguments(frame);
        if (arguments == null) {
          continue;
        }
        // The only group's collected inputs have to fit in memory anyway.
        if (spilledInputs == null
            || !group.states[i].isGrowing()
            || (onlyGroup != null && !aggregates.get(i).needsSort())) {
          group.states[i].addInput(frame, memory, arguments);
        } else {
          spilledInputs.addInput(group, i, arguments);
        }
      }
    }

    @Override
    public boolean advance(long demand) {
      Group group = groups.hasNext() ? groups.next() : null;
      if (spilledInputs != null) {
        if (group != null && onlyGroup == null) {
          // Its accumulators grow from here on, and are charged only until the next group.
          groups.remove();
        }
        group = spilledInputs.completeNextGroup(group);
      }
      if (group == null) {
        return false;
      }
      frame.countRow();
      frame.restoreSlots(carriedSlots, group.carriedValues);
      for (int i = 0; i < group.states.length; i++) {
        frame.getSlots()[aggregates.get(i).slot] = group.states[i].finish(frame);
      }
      return true;
    }

    @Override
    public void close() {
      if (spilledInputs != null) {
        spilledInputs.releaseGroup();
      }
      memory.close();
    }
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
