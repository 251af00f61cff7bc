package io.turnstile.sql.planner;

import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.SubqueryExpressions.Subplan;
import io.turnstile.sql.expression.Containers;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.SyntaxComparison;
import io.turnstile.sql.type.CancellationChecks;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** Decides whether two expressions of one statement compute the same value. Used by one thread. */
final class ExpressionEquivalence {
  private record SubquerySource(Statement.Query syntax, Scope scope) {}

  private final IdentityHashMap<ExpressionSyntax, Expression> resolvedColumns =
      new IdentityHashMap<>();

  private final IdentityHashMap<Expression, SubquerySource> subquerySources =
      new IdentityHashMap<>();

  private final LiteralBindings literals;

  ExpressionEquivalence(LiteralBindings literals) {
    this.literals = literals;
  }

  /** Returns whether two expressions compute the same value, and pins the literals compared. */
  boolean isEquivalent(Expression left, Expression right) {
    CancellationChecks.checkCancellation();
    if (left.type() != right.type()) {
      return false;
    } else if (left instanceof Leaves.Column first && right instanceof Leaves.Column second) {
      return first.slot() == second.slot();
    } else if (isConstant(left) && isConstant(right)) {
      return literals.getCanonicalText(left).equals(literals.getCanonicalText(right));
    } else if (left instanceof Subplan first
        && right instanceof Subplan second
        && isRepetition(first, second)) {
      return true;
    }
    List<Expression> leftOperands = listComparedOperands(left);
    List<Expression> rightOperands = listComparedOperands(right);
    return left.getClass() == right.getClass()
        && left.getLabel().equals(right.getLabel())
        && isEquivalent(leftOperands, rightOperands);
  }

  /** Omits an array element's cast that only removes a length, which the upgrade can have added. */
  private static List<Expression> listComparedOperands(Expression expression) {
    if (!(expression instanceof Containers.ListValue) || !expression.type().isArray()) {
      return expression.operands();
    }
    return expression.operands().stream()
        .map(
            element ->
                element instanceof Operations.Relabeling cast
                        && cast.type() == cast.operand().type()
                    ? cast.operand()
                    : element)
        .toList();
  }

  boolean isEquivalent(List<Expression> left, List<Expression> right) {
    return left.size() == right.size()
        && IntStream.range(0, left.size()).allMatch(i -> isEquivalent(left.get(i), right.get(i)));
  }

  boolean isSameOrder(List<Sort.Key> left, List<Sort.Key> right) {
    return left.size() == right.size()
        && IntStream.range(0, left.size())
            .allMatch(
                i ->
                    left.get(i).isDescending() == right.get(i).isDescending()
                        && left.get(i).isNullsFirst() == right.get(i).isNullsFirst()
                        && isEquivalent(left.get(i).expression(), right.get(i).expression()));
  }

  void putSubquerySource(Subplan subplan, Statement.Query syntax, Scope scope) {
    subquerySources.put(subplan, new SubquerySource(syntax, scope));
  }

  /** Returns whether two subqueries are written alike, in clauses that resolve names alike. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isRepetition(Subplan left, Subplan right) {
    SubquerySource first = subquerySources.get(left);
    SubquerySource second = subquerySources.get(right);
    // A volatile subquery that is not correlated is a constant, but each has another value.
    return first != null
        && second != null
        && first.scope == second.scope
        && left.kind() == right.kind()
        && left.query().isVolatile() == left.isVolatile()
        && SyntaxComparison.isEqual(
            first.syntax,
            second.syntax,
            literals::pinLiteral,
            (firstColumn, secondColumn) ->
                resolvedColumns.get(firstColumn) instanceof Leaves.Column firstField
                    && resolvedColumns.get(secondColumn) instanceof Leaves.Column secondField
                    && getRelativeSlot(left, firstField) == getRelativeSlot(right, secondField));
  }

  /**
   * Returns the slot of an outer column, or else its negative distance from the last slot of {@code
   * subplan}. Subqueries of one structure allocate their slots alike.
   */
  private static int getRelativeSlot(Subplan subplan, Leaves.Column column) {
    return subplan.query().outerSlots().get(column.slot())
        ? column.slot()
        : column.slot() - subplan.cache().slot();
  }

  void putResolvedColumn(ExpressionSyntax.ColumnReference reference, Expression field) {
    resolvedColumns.put(reference, field);
  }

  private static boolean isConstant(Expression expression) {
    return expression instanceof Leaves.Constant || expression instanceof Leaves.BoundLiteral;
  }

  boolean containsEquivalent(List<Expression> expressions, Expression expression) {
    return expressions.stream().anyMatch(other -> isEquivalent(other, expression));
  }
}
