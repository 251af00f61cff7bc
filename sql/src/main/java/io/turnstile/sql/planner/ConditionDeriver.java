package io.turnstile.sql.planner;

import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Derives conditions on the columns of one relation from those of a whole {@code FROM} clause. */
final class ConditionDeriver {
  private final PlanningState state;

  /** The slots of the whole {@code FROM} clause. Any other slot is constant while it runs. */
  private final BitSet fromSlots;

  ConditionDeriver(PlanningState state, BitSet fromSlots) {
    this.state = state;
    this.fromSlots = fromSlots;
  }

  /** Translates a comparison of a column with constants or an outer column, in either order. */
  Optional<Expression> translateComparison(Expression conjunct, Projection projection) {
    return translateCondition(conjunct, projection)
        .or(
            () ->
                conjunct instanceof Comparison comparison
                    ? translateCondition(comparison.commute(), projection)
                    : Optional.empty())
        .map(this::passDeferredErrors);
  }

  /**
   * Returns {@code b = constant} for each column {@code b} among {@code slots} that {@code
   * conjuncts} equate with a column {@code a} for which they imply {@code a = constant}.
   */
  List<Expression> deriveEqualities(List<Expression> conjuncts, BitSet slots) {
    Map<Integer, List<Comparison>> columnEqualities = new HashMap<>();
    List<Comparison> constantEqualities = new ArrayList<>();
    var fixedSlots = new BitSet();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison written
          && written.operator() == Predicates.ComparisonOperator.EQUAL
          && written.left().size() == 1
          && !written.isVolatile()) {
        for (Comparison equality : List.of(written, written.commute())) {
          int slot = findColumnSlot(equality.left());
          if (slot >= 0 && !equality.right().getFirst().getSlots().intersects(fromSlots)) {
            constantEqualities.add(equality);
            fixedSlots.set(slot);
          } else if (slot >= 0 && findColumnSlot(equality.right()) >= 0) {
            columnEqualities.computeIfAbsent(slot, _ -> new ArrayList<>()).add(equality);
          }
        }
      }
    }
    List<Expression> derivedEqualities = new ArrayList<>();
    for (int i = 0; i < constantEqualities.size(); i++) {
      Comparison known = constantEqualities.get(i);
      SqlType type = known.left().getFirst().type();
      for (Comparison link :
          columnEqualities.getOrDefault(findColumnSlot(known.left()), List.of())) {
        int slot = findColumnSlot(link.right());
        if (!fixedSlots.get(slot)
            && link.operands().stream()
                .map(Expression::type)
                .allMatch(other -> other == type || (other.isInteger() && type.isInteger()))) {
          fixedSlots.set(slot);
          constantEqualities.add(new Comparison(known.operator(), link.right(), known.right()));
          if (slots.get(slot)) {
            derivedEqualities.add(constantEqualities.getLast());
          }
        }
      }
    }
    return derivedEqualities;
  }

  /** Returns whether {@code expression} reads a column with equal values such as 1.0 and 1.00. */
  static boolean canDistinguishEqualValues(Expression expression) {
    if (!(expression instanceof Leaves.Column)) {
      return expression.operands().stream().anyMatch(ConditionDeriver::canDistinguishEqualValues);
    }
    return switch (expression.type().getKind()) {
      case BOOL, INT2, INT4, INT8, TEXT, VARCHAR, UUID, ENUM, DATE, TIMESTAMP, TIMESTAMPTZ -> false;
      default -> true;
    };
  }

  /** Returns -1 unless the first of {@code operands} is a column of the {@code FROM} clause. */
  private int findColumnSlot(List<Expression> operands) {
    return operands.getFirst().stripRelabeling() instanceof Leaves.Column column
            && fromSlots.get(column.slot())
        ? column.slot()
        : -1;
  }

  /** Leaves a row with a deferred error to the enclosing query, which may yet exclude it. */
  private Expression passDeferredErrors(Expression condition) {
    return condition.operands().getFirst().stripRelabeling() instanceof Leaves.Column column
            && state.isComputed(column)
        ? new Predicates.Junction(
            false, List.of(new Predicates.DeferredErrorTest(column), condition))
        : condition;
  }

  private Optional<Expression> translateCondition(Expression condition, Projection projection) {
    return switch (condition) {
      case Comparison comparison
          when isConstant(comparison.right()) || isOuterColumn(comparison.right()) ->
          findInput(comparison.left(), projection)
              .map(left -> new Comparison(comparison.operator(), left, comparison.right()));
      case Membership membership when isConstant(membership.right().source().getOperands()) ->
          findInput(membership.left(), projection)
              .map(left -> new Membership(left, membership.right()));
      // The result of passDeferredErrors, which the caller applies again.
      case Predicates.Junction(boolean isAnd, List<Expression> operands)
          when !isAnd && operands.getFirst() instanceof Predicates.DeferredErrorTest ->
          translateCondition(operands.getLast(), projection);
      default -> Optional.empty();
    };
  }

  /** Excludes a computed value, which could fail in an index probe before its guard applies. */
  private boolean isOuterColumn(List<Expression> operands) {
    return operands.size() == 1
        && operands.getFirst().stripRelabeling() instanceof Leaves.Column column
        && !fromSlots.get(column.slot())
        && !state.isComputed(column);
  }

  private static boolean isConstant(List<Expression> expressions) {
    return expressions.stream().allMatch(expression -> expression.getSlots().isEmpty());
  }

  /**
   * Finds the column that {@code projection} copies to the only element of {@code operands}. A
   * computed one could fail on rows that the subquery discards.
   */
  private static Optional<List<Expression>> findInput(
      List<Expression> operands, Projection projection) {
    return IntStream.range(0, projection.slots().length)
        .filter(
            i ->
                operands.size() == 1
                    && operands.getFirst().stripRelabeling() instanceof Leaves.Column column
                    && column.slot() == projection.slots()[i])
        .mapToObj(projection.expressions()::get)
        .filter(input -> input.stripRelabeling() instanceof Leaves.Column)
        .findAny()
        .map(List::of);
  }
}
