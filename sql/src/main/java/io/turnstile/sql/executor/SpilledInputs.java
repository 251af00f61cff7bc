package io.turnstile.sql.executor;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.executor.Aggregation.Aggregate;
import io.turnstile.sql.executor.Aggregation.Group;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.RowSorter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of an {@link Aggregation} that its hash table has no room for, sorted by group.
 * Sorting needs no recursion, however uneven the groups are.
 *
 * <p>A key begins with the number of a group in the hash table, or with {@code NEW_GROUP_TAG} and
 * the values of the group's keys. A section number follows:
 *
 * <ul>
 *   <li>0, only in a new group: for each input row, the carried values and the arguments of each
 *       aggregate with a bounded state.
 *   <li>1 + the index of a growing aggregate: its arguments, under its sort keys and, for {@code
 *       DISTINCT}, under the arguments.
 * </ul>
 */
final class SpilledInputs {
  private static final int NEW_GROUP_TAG = 0xFF;

  private final Aggregation aggregation;
  private final List<Aggregate> aggregates;
  private final boolean[] areGrowing;
  private final Frame frame;
  private final RowSorter sorter;

  /** Holds what the accumulators of the last completed group have got from the sort. */
  private final MemoryReservation groupMemory;

  private RowSorter.@Nullable SortedRows sortedRows;

  SpilledInputs(Aggregation aggregation, Frame frame, MemoryReservation memory) {
    this.aggregation = aggregation;
    this.frame = frame;
    aggregates = aggregation.aggregates();
    areGrowing = new boolean[aggregates.size()];
    for (int i = 0; i < areGrowing.length; i++) {
      areGrowing[i] = aggregates.get(i).isGrowing();
    }
    sorter = new RowSorter(memory);
    groupMemory = new MemoryReservation(frame);
  }

  void takeBufferedRows(Group group) {
    for (int i = 0; i < aggregates.size(); i++) {
      int aggregateIndex = i;
      group.states()[i].drainBufferedRows(
          row -> addSectionRow(startKey(group), aggregateIndex, row));
    }
  }

  /** Adds an input of a growing aggregate of a {@code group} in the hash table. */
  void addInput(Group group, int aggregateIndex, @Nullable Object[] arguments) {
    @Nullable Object[] row = aggregates.get(aggregateIndex).appendSortKeys(frame, arguments);
    addSectionRow(startKey(group), aggregateIndex, row);
  }

  /** Adds the current row, whose {@code keyValues} are not in the hash table. */
  void addRowOfNewGroup(@Nullable Object[] keyValues) {
    int carriedCount = aggregation.carriedSlots().length;
    @Nullable Object[] row =
        Arrays.copyOf(
            frame.saveSlots(aggregation.carriedSlots()), carriedCount + aggregates.size());
    for (int i = 0; i < aggregates.size(); i++) {
      @Nullable Object[] arguments = aggregates.get(i).evaluateArguments(frame);
      if (!areGrowing[i]) {
        row[carriedCount + i] = arguments;
      } else if (arguments != null) {
        @Nullable Object[] sectionRow = aggregates.get(i).appendSortKeys(frame, arguments);
        addSectionRow(startKey(keyValues), i, sectionRow);
      }
    }
    KeyLayout.writeInteger(startKey(keyValues), 0);
    sorter.addRow(row);
  }

  private BinaryWriter startKey(Group group) {
    BinaryWriter key = sorter.startKey();
    KeyLayout.writeInteger(key, group.number());
    return key;
  }

  private BinaryWriter startKey(@Nullable Object[] keyValues) {
    BinaryWriter key = sorter.startKey();
    key.writeByte(NEW_GROUP_TAG);
    HashKeys.writeKey(key, aggregation.keys(), keyValues);
    return key;
  }

  private void addSectionRow(BinaryWriter key, int aggregateIndex, @Nullable Object[] row) {
    Aggregate aggregate = aggregates.get(aggregateIndex);
    int argumentCount = aggregate.arguments().size();
    KeyLayout.writeInteger(key, 1L + aggregateIndex);
    Sort.writeKey(key, aggregate.orderBy(), row, argumentCount);
    if (aggregate.isDistinct()) {
      HashKeys.writeKey(
          key,
          aggregate.arguments(),
          row.length == argumentCount ? row : Arrays.copyOf(row, argumentCount));
    }
    sorter.addRow(row, argumentCount);
  }

  /**
   * Returns {@code nextGroup} with all of its inputs, or after the last group of the hash table,
   * when that is null, the next new group. Returns null at the end.
   */
  @Nullable Group completeNextGroup(@Nullable Group nextGroup) {
    releaseGroup();
    if (sortedRows == null) {
      sortedRows = sorter.sortRows();
    }
    byte[] prefix;
    if (nextGroup != null) {
      prefix = startKey(nextGroup).toByteArray();
    } else if (sortedRows.hasNext()) {
      // The number of section 0 takes one byte.
      prefix = Arrays.copyOf(sortedRows.peekKey(), sortedRows.peekKey().length - 1);
    } else {
      return null;
    }
    Group group = nextGroup;
    while (sortedRows.hasNextWithPrefix(prefix)) {
      int aggregateIndex = (int) KeyLayout.readInteger(sortedRows.peekKey(), prefix.length) - 1;
      if (aggregateIndex < 0) {
        group = accumulateRow(group, sortedRows.next());
      } else {
        Objects.requireNonNull(group)
            .states()[aggregateIndex]
            .accumulate(
                groupMemory,
                aggregates.get(aggregateIndex).isDistinct()
                    ? sortedRows.nextDistinct()
                    : sortedRows.next());
      }
    }
    return group;
  }

  /** Adds a row of section 0 to {@code group}, which the first row creates. */
  private Group accumulateRow(@Nullable Group group, @Nullable Object[] row) {
    Group result = group != null ? group : aggregation.createGroup(frame, -1, row);
    for (int i = 0; i < aggregates.size(); i++) {
      if (row[aggregation.carriedSlots().length + i] instanceof Object[] arguments) {
        result.states()[i].accumulate(groupMemory, arguments);
      }
    }
    return result;
  }

  void releaseGroup() {
    groupMemory.close();
  }
}
