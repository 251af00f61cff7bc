package io.turnstile.sql.executor;

import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tells a {@link LockRows} in a subquery or {@code WITH} query that at most {@code bound} rows of
 * {@code input} are read, so that it locks no others.
 *
 * @param conditions all must hold, which is known when planning ends
 */
public record LockBound(
    PlanNode input, Expression bound, int outerBoundSlot, List<BooleanSupplier> conditions)
    implements PlanNode {
  /**
   * Returns {@code input} itself unless its rows are exactly the first ones of a {@link LockRows}.
   *
   * @param isConstant whether {@code bound} has one value in the whole statement
   */
  public static PlanNode of(PlanNode input, Expression bound, boolean isConstant) {
    List<BooleanSupplier> conditions = new ArrayList<>();
    for (PlanNode node = input; ; node = node.getInputs().getFirst()) {
      switch (node) {
        case LockRows locks -> {
          return new LockBound(input, bound, locks.outerBoundSlot(), List.copyOf(conditions));
        }
        case Projection _, CacheReset _ -> {}
        case Limit limit
            when limit.offset() instanceof Leaves.Constant offset && offset.value() == null -> {}
        // The rows of a WITH query are kept for its other scans, and for later executions of this
        // one.
        case CommonTableScan scan when isConstant -> conditions.add(scan.isOnlyScan());
        default -> {
          return input;
        }
      }
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    if (conditions.stream().allMatch(BooleanSupplier::getAsBoolean)) {
      frame.getSlots()[outerBoundSlot] = bound.evaluate(frame);
    }
    return input.open(frame);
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
