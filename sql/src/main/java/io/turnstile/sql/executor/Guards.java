package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves.DeferredError;
import java.util.BitSet;
import java.util.List;

/**
 * The conjuncts of a scan that read none of its columns, such as {@code g <> 0} on an outer row or
 * a parameter. Evaluating them again repeats no side effect.
 */
public record Guards(List<Expression> conditions) {
  /** Selects from the non-volatile {@code conjuncts} of a scan that sets {@code scanSlots}. */
  public static Guards of(List<Expression> conjuncts, BitSet scanSlots) {
    return new Guards(
        conjuncts.stream()
            .filter(conjunct -> !conjunct.getSlots().intersects(scanSlots))
            .filter(conjunct -> !Projection.containsVolatileSubquery(conjunct))
            .toList());
  }

  /** Returns whether any of {@code conditions} is false or null. */
  boolean excludesAllRows(Frame frame) {
    for (Expression condition : conditions) {
      try {
        if (!condition.isTrue(frame)) {
          return true;
        }
      } catch (SqlException e) {
        if (!DeferredError.isDeferrable(e)) {
          throw e;
        }
      }
    }
    return false;
  }
}
