package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.List;
import java.util.SequencedMap;

/**
 * Evaluates {@code constants} into {@code slots} before {@code input} starts, so that an invalid
 * one fails the statement before it has advanced a sequence.
 */
public record ConstantEvaluation(PlanNode input, List<Expression> constants, int[] slots)
    implements PlanNode {
  public static ConstantEvaluation of(
      PlanNode input, SequencedMap<Integer, Expression> constantsBySlot) {
    return new ConstantEvaluation(
        input,
        List.copyOf(constantsBySlot.values()),
        constantsBySlot.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  @Override
  public RowCursor open(Frame frame) {
    evaluateConstants(frame);
    return input.openCursor(frame);
  }

  void evaluateConstants(Frame frame) {
    for (int i = 0; i < slots.length; i++) {
      frame.countRow();
      frame.getSlots()[slots[i]] = constants.get(i).evaluate(frame);
    }
  }

  @Override
  public String describe() {
    return "";
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
