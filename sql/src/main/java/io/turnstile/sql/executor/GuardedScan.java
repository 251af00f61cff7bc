package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.BitSet;
import java.util.List;

/**
 * Suppresses a data error of {@code input}, such as that of an index key, if {@code guards} exclude
 * all of its rows. It evaluates them only after an error, because a filter applies all {@code
 * conjuncts} anyway.
 */
public record GuardedScan(PlanNode input, List<Expression> conjuncts, Guards guards)
    implements PlanNode {
  /** Wraps {@code input}, which sets {@code scanSlots} and makes no volatile call for a row. */
  public static PlanNode of(PlanNode input, List<Expression> conjuncts, BitSet scanSlots) {
    Guards guards = Guards.of(conjuncts, scanSlots);
    return guards.conditions().isEmpty() ? input : new GuardedScan(input, conjuncts, guards);
  }

  @Override
  public RowCursor open(Frame frame) {
    RowCursor cursor;
    try {
      cursor = input.openCursor(frame);
    } catch (SqlException e) {
      rethrowUnlessGuarded(frame, e);
      return _ -> false;
    }
    return RowCursor.wrap(
        cursor,
        demand -> {
          try {
            return cursor.advance(demand);
          } catch (SqlException e) {
            rethrowUnlessGuarded(frame, e);
            return false;
          }
        });
  }

  private void rethrowUnlessGuarded(Frame frame, SqlException error) {
    if (!SubqueryExpressions.canSuppressError(frame, error, conjuncts)
        || !guards.excludesAllRows(frame)) {
      throw error;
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
