package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.planner.Immutability;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The items of a select list that may read a setting, and their inputs for each buffered row, so
 * that a fetch can evaluate them again.
 */
public final class SessionDependentOutputs {
  /** Few cursors see a change of settings, so the inputs must not exhaust the query memory. */
  private static final long MAX_INPUT_BYTES = 4 << 20;

  private static final @Nullable Object[] NO_INPUTS = {};

  private final Frame firstFrame;
  private final List<Expression> outputs;
  private final int[] outputIndexes;
  private final int[] inputSlots;
  private final MemoryReservation memory;
  private final Queue<@Nullable Object[]> inputRows = new ArrayDeque<>(0);
  private boolean hasOverflowed;

  public SessionDependentOutputs(Frame firstFrame, List<Expression> outputs) {
    this.firstFrame = firstFrame;
    this.outputs = outputs;
    outputIndexes =
        IntStream.range(0, outputs.size())
            .filter(index -> Immutability.isSessionDependent(outputs.get(index)))
            .toArray();
    inputSlots =
        Arrays.stream(outputIndexes)
            .flatMap(index -> outputs.get(index).getSlots().stream())
            .distinct()
            .toArray();
    memory = new MemoryReservation(firstFrame);
  }

  int[] getInputSlots() {
    return inputSlots;
  }

  /** Returns the inputs in the first run's frame, or null if there is no memory for them. */
  public @Nullable Object @Nullable [] trySaveInputs() {
    if (inputSlots.length == 0) {
      return NO_INPUTS;
    }
    @Nullable Object[] inputs = firstFrame.saveSlots(inputSlots);
    hasOverflowed =
        hasOverflowed
            || memory.getSizeBytes() + MemoryPool.estimateSizeBytes(inputs) > MAX_INPUT_BYTES
            || firstFrame.isMemoryUnderPressure();
    if (hasOverflowed) {
      return null;
    }
    memory.add(inputs, Integer.BYTES);
    return inputs;
  }

  /** Puts a result of {@link #trySaveInputs} into the first run's frame; false if it is null. */
  public boolean tryRestoreInputs(@Nullable Object @Nullable [] inputs) {
    if (inputs != null) {
      firstFrame.restoreSlots(inputSlots, inputs);
    }
    return inputs != null || inputSlots.length == 0;
  }

  /** Queues the inputs for {@link #tryRestoreNextInputs}. */
  void recordInputs() {
    @Nullable Object[] inputs = trySaveInputs();
    if (inputs != null && inputs.length > 0) {
      inputRows.add(inputs);
    }
  }

  public boolean tryRestoreNextInputs() {
    return tryRestoreInputs(inputRows.poll());
  }

  /** Returns a copy of {@code row} in which these items are evaluated in {@code frame}. */
  public @Nullable Object[] recomputeRow(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] newRow = row.clone();
    for (int index : outputIndexes) {
      discardCachedLists(frame, outputs.get(index));
      newRow[index] = frame.evaluate(outputs.get(index));
      discardCachedLists(frame, outputs.get(index));
    }
    return newRow;
  }

  /** The list of {@code IN} or {@code ANY} is valid only for the settings that computed it. */
  private static void discardCachedLists(Frame frame, Expression expression) {
    ResultCache cache =
        switch (expression) {
          case SubqueryExpressions.Membership membership -> membership.right().cache();
          case SubqueryExpressions.Quantification quantification -> quantification.right().cache();
          default -> null;
        };
    if (cache != null) {
      cache.discardResult(frame);
    }
    expression.operands().forEach(operand -> discardCachedLists(frame, operand));
  }
}
