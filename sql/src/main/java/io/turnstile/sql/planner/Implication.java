package io.turnstile.sql.planner;

import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.expression.Predicates.ComparisonOperator;
import io.turnstile.sql.expression.Predicates.Junction;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Proves that one condition implies another, so that a partial index holds every row needed. */
final class Implication {
  private final PlanningState state;
  private final IndexExpressionMatcher matcher;

  /**
   * Whether to try the proofs that pin further literals. The literals of a conflict target rarely
   * vary, but a query would be planned again for each value.
   */
  private final boolean isConflictTarget;

  private Implication(PlanningState state, boolean isConflictTarget) {
    this.state = state;
    this.matcher = new IndexExpressionMatcher(state, isConflictTarget);
    this.isConflictTarget = isConflictTarget;
  }

  static Implication createForScan(PlanningState state) {
    return new Implication(state, false);
  }

  static Implication createForConflictTarget(PlanningState state) {
    return new Implication(state, true);
  }

  /** Returns true only if {@code index} has every row that satisfies {@code conjuncts}. */
  boolean isPredicateImplied(
      TableSource source, IndexDefinition index, List<Expression> conjuncts) {
    if (index.predicate().isEmpty()) {
      return true;
    }
    Expression predicate = source.bindStoredCondition(index.predicate().get(), "index predicates");
    return isConflictTarget
        ? isImpliedByCases(
            matcher.normalizeRoot(predicate), matcher.normalizeRoot(Junction.of(true, conjuncts)))
        : Junction.splitConjuncts(predicate).stream()
            .allMatch(required -> conjuncts.stream().anyMatch(given -> isImplied(required, given)));
  }

  /** Like {@link #isImplied}, and splits the junctions of both conditions, which are normalized. */
  private boolean isImpliedByCases(Expression required, Expression given) {
    if (isImplied(required, given)) {
      return true;
    } else if (required instanceof Junction junction && junction.isAnd()) {
      return junction.operands().stream().allMatch(operand -> isImpliedByCases(operand, given));
    } else if (given instanceof Junction junction && !junction.isAnd()) {
      return junction.operands().stream().allMatch(operand -> isImpliedByCases(required, operand));
    }
    return (given instanceof Junction
            && given.operands().stream().anyMatch(operand -> isImpliedByCases(required, operand)))
        || (required instanceof Junction
            && required.operands().stream().anyMatch(operand -> isImpliedByCases(operand, given)));
  }

  /** Returns true only if {@code required} is true whenever {@code given} is. */
  private boolean isImplied(Expression required, Expression given) {
    if (matcher.isEquivalent(required, given)) {
      return true;
    }
    if (!(given instanceof Comparison comparison) || comparison.left().size() > 1) {
      return false;
    }
    return isImpliedInEitherOrder(required, comparison)
        || (isConflictTarget
            && required instanceof Comparison other
            && isImpliedInEitherOrder(other.commute(), comparison));
  }

  private boolean isImpliedInEitherOrder(Expression required, Comparison given) {
    return isImpliedByComparison(required, given)
        || isImpliedByComparison(required, given.commute());
  }

  private @Nullable Object findLimit(Comparison comparison) {
    Expression limit = comparison.right().getFirst().stripRelabeling();
    return isConflictTarget
        ? matcher.findConstantValue(limit)
        : state.getLiterals().findConstantValue(limit);
  }

  private boolean isImpliedByComparison(Expression required, Comparison given) {
    Expression subject = given.left().getFirst().stripRelabeling();
    if (required instanceof Predicates.Negation(Predicates.ValueTest test)
        && test.expected() == null) {
      return matcher.hasSameValue(test.operand(), subject);
    }
    if (!(required instanceof Comparison comparison)
        || comparison.left().size() > 1
        || !matcher.hasSameValue(comparison.left().getFirst(), subject)) {
      return false;
    }
    if (isConflictTarget
        && matcher.hasSameValue(comparison.right().getFirst(), given.right().getFirst())) {
      return isRangeContained(given.operator(), 0, comparison.operator());
    }
    Object requiredLimit = findLimit(comparison);
    Object givenLimit = requiredLimit == null ? null : findLimit(given);
    return requiredLimit != null
        && givenLimit != null
        && isRangeContained(
            given.operator(),
            Integer.signum(subject.type().compare(givenLimit, requiredLimit)),
            comparison.operator());
  }

  /**
   * Places the required limit at 0 and the given one at twice {@code order}, and tests all cases.
   */
  private static boolean isRangeContained(
      ComparisonOperator given, int order, ComparisonOperator required) {
    return IntStream.rangeClosed(-3, 3)
        .allMatch(value -> !given.accepts(value - 2 * order) || required.accepts(value));
  }
}
