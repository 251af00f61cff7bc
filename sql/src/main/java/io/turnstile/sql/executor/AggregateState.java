package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.function.Accumulator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate in one group. */
final class AggregateState {
  static final long ACCUMULATOR_BYTES = 64;

  private final Aggregation.Aggregate aggregate;
  private final Accumulator accumulator;
  private final boolean isCounting;
  private final boolean isGrowing;
  private final @Nullable Set<Object> seenKeys;

  /** The arguments and sort keys of each input, which a spill can still move to its sort. */
  private final @Nullable List<@Nullable Object[]> bufferedRows;

  /** The size charged for the one input that an accumulator such as {@code max} retains. */
  private long largestInputBytes = ACCUMULATOR_BYTES;

  AggregateState(Aggregation.Aggregate aggregate, Frame frame) {
    this.aggregate = aggregate;
    accumulator = aggregate.function().factory().apply(frame.getContext());
    isCounting = aggregate.function().name().equals("count");
    isGrowing = aggregate.isGrowing();
    seenKeys = aggregate.isDistinct() ? new HashSet<>() : null;
    bufferedRows = aggregate.needsSort() ? new ArrayList<>() : null;
  }

  boolean isGrowing() {
    return isGrowing;
  }

  void addInput(Frame frame, MemoryReservation memory, @Nullable Object[] arguments) {
    if (seenKeys != null && !seenKeys.add(HashKeys.createKey(aggregate.arguments(), arguments))) {
      return;
    }
    if (bufferedRows != null) {
      bufferedRows.add(aggregate.appendSortKeys(frame, arguments));
      memory.add(bufferedRows.getLast(), MemoryReservation.HASH_ENTRY_BYTES);

    } else {
      accumulate(memory, arguments);
    }
  }

  /** Adds an input that is distinct and in order, as far as the aggregate requires. */
  void accumulate(MemoryReservation memory, @Nullable Object[] arguments) {
    if (isGrowing && aggregate.isCollecting()) {
      memory.add(arguments, 0);
    } else if (!isCounting) {
      long growthBytes = MemoryPool.estimateSizeBytes(arguments[0]) - largestInputBytes;
      if (growthBytes > 0) {
        largestInputBytes += growthBytes;
        memory.reserveBytes(growthBytes);
      }
    }
    accumulator.add(arguments);
  }

  /** Moves the inputs that await their sort to {@code output}. */
  void drainBufferedRows(Consumer<@Nullable Object[]> output) {
    if (bufferedRows != null) {
      bufferedRows.forEach(output);
      bufferedRows.clear();
    }
    if (seenKeys != null) {
      seenKeys.clear();
    }
  }

  @Nullable Object finish(Frame frame) {
    if (bufferedRows != null) {
      int argumentCount = aggregate.arguments().size();
      if (!aggregate.orderBy().isEmpty()) {
        bufferedRows.sort(Sort.createComparator(frame, aggregate.orderBy(), argumentCount));
      }
      drainBufferedRows(row -> accumulator.add(Arrays.copyOf(row, argumentCount)));
    }
    return accumulator.getResult();
  }
}
