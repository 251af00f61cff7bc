package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An operator. Immutable; the state of an execution is in its cursor and in the frame. */
public interface PlanNode {
  /** Implements {@link #openCursor}. */
  RowCursor open(Frame frame);

  /** Starts an execution, which can read the slots of enclosing and preceding operators. */
  default RowCursor openCursor(Frame frame) {
    return frame.getProfile() instanceof PlanProfile profile
        ? profile.openCursor(this, frame)
        : open(frame);
  }

  /** Returns the operator's line in {@code EXPLAIN}. */
  String describe();

  default List<PlanNode> getInputs() {
    return List.of();
  }

  /** Returns the inputs that {@code EXPLAIN ANALYZE} lists, given those that have run. */
  default List<PlanNode> listExecutedInputs(Predicate<PlanNode> hasRun) {
    return getInputs();
  }

  /** Returns the expressions whose subqueries {@code EXPLAIN} lists under the operator. */
  default List<Expression> getExpressions() {
    return List.of();
  }

  /** Returns this node, or one that omits outputs which nothing reads and which have no effect. */
  default PlanNode pruneOutputs(IntPredicate isSlotUsed) {
    return this;
  }

  /**
   * Returns a node for the rows that satisfy {@code conditions}, which computes no other output for
   * the rest; null if this node has no such output.
   */
  default @Nullable PlanNode tryFilterEarly(List<Expression> conditions) {
    return null;
  }
}
