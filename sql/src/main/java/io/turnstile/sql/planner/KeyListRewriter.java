package io.turnstile.sql.planner;

import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.SubqueryExpressions.CachedRows;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.expression.Predicates.ComparisonOperator;
import io.turnstile.sql.expression.Predicates.Junction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Turns {@code (a = 1 AND b = 2) OR (a = 3 AND b = 4) OR ...} into {@code (a, b) IN (...)}, which
 * tests a row with one hash lookup instead of every operand.
 */
final class KeyListRewriter {
  /** A shorter {@code OR} is as fast, and can match the predicate of a partial index as written. */
  private static final int MIN_OPERAND_COUNT = 32;

  private KeyListRewriter() {}

  /** Returns {@code condition} itself unless it is such a list of keys. */
  static Expression rewriteCondition(PlanningState state, Expression condition) {
    if (!(condition instanceof Junction(boolean isAnd, List<Expression> operands))
        || isAnd
        || operands.size() < MIN_OPERAND_COUNT) {
      return condition;
    }
    List<Expression> keyColumns = List.of();
    List<List<Expression>> rows = new ArrayList<>();
    for (Expression operand : operands) {
      List<Expression> columns = new ArrayList<>();
      List<Expression> values = new ArrayList<>();
      for (Expression conjunct : Junction.splitConjuncts(operand)) {
        if (!(conjunct instanceof Comparison comparison)
            || comparison.operator() != ComparisonOperator.EQUAL
            || comparison.left().size() != 1
            || !(comparison.left().getFirst().stripRelabeling() instanceof Leaves.Column column)
            || state.isComputed(column)
            || !isValue(comparison.right().getFirst().stripRelabeling())) {
          return condition;
        }
        columns.add(comparison.left().getFirst());
        values.add(comparison.right().getFirst());
      }
      if (!rows.isEmpty() && !columns.equals(keyColumns)) {
        return condition;
      }
      keyColumns = columns;
      rows.add(values);
    }
    return new Membership(
        keyColumns, new CachedRows(new RowSource.OfList(rows), state.allocateCache(new BitSet())));
  }

  private static boolean isValue(Expression expression) {
    return expression instanceof Leaves.Constant
        || expression instanceof Leaves.BoundLiteral
        || expression instanceof Leaves.Parameter;
  }
}
