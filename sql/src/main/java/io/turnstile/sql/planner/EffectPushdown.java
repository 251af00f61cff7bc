package io.turnstile.sql.planner;

import io.turnstile.sql.executor.CacheReset;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.Distinct;
import io.turnstile.sql.executor.FunctionScan;
import io.turnstile.sql.executor.LockRows;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.SetOperators.Append;
import io.turnstile.sql.executor.SetOperators.MultisetMatch;
import io.turnstile.sql.executor.SharedScan;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.StreamingOperators.FinalEvaluation;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.NestedLoop;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.PushedCondition;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.executor.SubqueryExpressions.Quantification;
import io.turnstile.sql.executor.SubqueryExpressions.Subplan;
import io.turnstile.sql.executor.WindowScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.planner.Relation.JoinTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Moves conditions below the row locks and volatile calls of a subquery. This decides which effects
 * a statement has, so it follows PostgreSQL's rules and not the cost.
 */
final class EffectPushdown {
  /** Each level of a {@code UNION} can wrap a condition once more, which uses stack. */
  private static final int MAX_PUSH_DEPTH = 64;

  private final PlanningState state;

  /** The slots of the whole {@code FROM} clause. Any other slot is constant while it runs. */
  private final BitSet fromSlots;

  private final ConditionDeriver deriver;

  EffectPushdown(PlanningState state, BitSet fromSlots) {
    this.state = state;
    this.fromSlots = fromSlots;
    deriver = new ConditionDeriver(state, fromSlots);
  }

  /**
   * Applies {@code conjuncts} inside a view or subquery, before its row locks and volatile calls,
   * so that an excluded row has no effect. The enclosing query still applies all of them.
   */
  Relation pushBelowEffects(Relation relation, List<Expression> conjuncts) {
    if (relation instanceof Relation.OuterJoined(JoinTree inner)) {
      return new Relation.OuterJoined(
          inner.filter(
              deriver.deriveEqualities(inner.filter(conjuncts).conjuncts(), inner.getSlots())));
    }
    if (!(relation instanceof Relation.Derived derived)
        || !(derived.node() instanceof Projection projection)) {
      return relation;
    }
    BitSet otherSlots = (BitSet) fromSlots.clone();
    otherSlots.andNot(derived.getSlots());
    BitSet requiredSlots = (BitSet) derived.requiredSlots().clone();
    boolean isPlainJoin = state.findJoinTree(projection.input()).isPresent();
    List<Expression> conditions = new ArrayList<>();
    for (Expression conjunct :
        Stream.concat(
                conjuncts.stream(),
                deriver.deriveEqualities(conjuncts, derived.getSlots()).stream())
            .toList()) {
      if (conjunct.isVolatile() || conjunct.getSlots().intersects(otherSlots)) {
        continue;
      }
      Optional<Expression> comparison = deriver.translateComparison(conjunct, projection);
      Expression condition = comparison.orElseGet(() -> PushedCondition.of(conjunct, projection));
      BitSet outerSlots = conjunct.getSlots();
      outerSlots.andNot(derived.getSlots());
      if (!condition.isVolatile()
          && canPassOperators(projection.input(), condition, !outerSlots.isEmpty())
          && (!containsRowSubquery(conjunct) || (isPlainJoin && comparison.isPresent()))) {
        conditions.add(condition);
        conjunct.collectSlots(requiredSlots);
      }
    }
    requiredSlots.andNot(derived.getSlots());
    return filterBelowEffects(projection.input(), conditions)
        .<Relation>map(
            input ->
                new Relation.Derived(
                    new Projection(input, projection.expressions(), projection.slots()),
                    derived.columns(),
                    requiredSlots,
                    derived.isVolatile()))
        .orElse(relation);
  }

  /** PostgreSQL runs such a subquery as a join or for each row, and does not push it down. */
  private boolean containsRowSubquery(Expression expression) {
    boolean isRowSubquery =
        switch (expression) {
          case Subplan subplan -> subplan.query().outerSlots().intersects(fromSlots);
          case Membership membership -> membership.right().source() instanceof RowSource.OfQuery;
          case Quantification quantification ->
              quantification.right().source() instanceof RowSource.OfQuery;
          default -> false;
        };
    return isRowSubquery || expression.operands().stream().anyMatch(this::containsRowSubquery);
  }

  /**
   * Returns whether {@code condition} can precede each {@code DISTINCT}, window and set-returning
   * function of {@code node}. One that {@code isCorrelated} does not, because it would invalidate
   * the cached rows of the subquery.
   */
  private boolean canPassOperators(PlanNode node, Expression condition, boolean isCorrelated) {
    if (node instanceof Append) {
      return !isCorrelated
          && node.getInputs().stream().allMatch(input -> canEnterUnionInput(input, condition));
    }
    if (node instanceof MultisetMatch match && match.isIntersection()) {
      PlanNode left = match.left() instanceof Distinct distinct ? distinct.input() : match.left();
      return !isCorrelated
          && !containsExcept(match)
          && canEnterUnionInput(left, condition)
          && canEnterUnionInput(match.right(), condition);
    }
    if (state.findFilterPlanner(node).isPresent()) {
      return true;
    }
    boolean canPass =
        switch (node) {
          case Distinct distinct ->
              !isCorrelated && readsOnlyKeys(state, condition, distinct.keys());
          case WindowScan window ->
              !isCorrelated
                  && readsOnlyKeys(
                      state,
                      condition,
                      window.keys().stream()
                          .limit(window.partitionKeyCount())
                          .map(Sort.Key::expression)
                          .toList());
          case NestedLoop loop ->
              !isCorrelated
                  && (loop.inner() instanceof FinalEvaluation last ? last.input() : loop.inner())
                      instanceof FunctionScan scan
                  && Arrays.stream(scan.slots()).noneMatch(condition.getSlots()::get);
          case Limit _ -> false;
          default -> node.getInputs().size() == 1;
        };
    return canPass && canPassOperators(node.getInputs().getFirst(), condition, isCorrelated);
  }

  /** Returns whether {@code condition} reads columns only through {@code keys}. */
  static boolean readsOnlyKeys(PlanningState state, Expression condition, List<Expression> keys) {
    if (JoinRewriter.areKeySlots(condition.getSlots(), keys.stream())) {
      return true;
    }
    if (!(condition instanceof PushedCondition pushed)
        || condition.isVolatile()
        || SelectPlanner.containsSubquery(condition)) {
      return false;
    }
    BitSet outerSlots = pushed.condition().getSlots();
    Arrays.stream(pushed.outputs().slots()).forEach(outerSlots::clear);
    return outerSlots.isEmpty()
        && !ConditionDeriver.canDistinguishEqualValues(pushed.condition())
        && pushed.outputs().expressions().stream()
            .allMatch(
                output ->
                    keys.stream()
                        .anyMatch(key -> state.getEquivalence().isEquivalent(key, output)));
  }

  /** Returns empty if {@code node} has a {@code LIMIT} or another operator that needs all rows. */
  private Optional<PlanNode> filterBelowEffects(PlanNode node, List<Expression> conditions) {
    if (conditions.isEmpty()) {
      return Optional.empty();
    }
    var planner = state.findFilterPlanner(node);
    if (planner.isPresent()) {
      return Optional.of(planner.get().apply(conditions));
    }
    return switch (node) {
      case LockRows locks ->
          filterBelowEffects(locks.input(), conditions).map(input -> replaceInput(locks, input));
      case Sort sort ->
          filterBelowEffects(sort.input(), conditions)
              .map(input -> new Sort(input, sort.keys(), sort.slots(), sort.rowBoundSlot()));
      case CacheReset reset ->
          filterBelowEffects(reset.input(), conditions)
              .map(input -> new CacheReset(input, reset.caches()));
      case Distinct distinct ->
          filterBelowEffects(distinct.input(), conditions).map(distinct::withInput);
      case WindowScan window ->
          filterBelowEffects(window.input(), conditions)
              .map(
                  input ->
                      new WindowScan(
                          input,
                          window.keys(),
                          window.partitionKeyCount(),
                          window.calls(),
                          window.slots()));
      case Append(Projection first, Projection second) ->
          Optional.of(
              new Append(
                  filterUnionInput(first, conditions), filterUnionInput(second, conditions)));
      case MultisetMatch match when match.isIntersection() ->
          Optional.of(
              new MultisetMatch(
                  true,
                  filterIntersectionInput(match.left(), conditions),
                  filterIntersectionInput(match.right(), conditions),
                  match.columns()));
      // The set-returning functions.
      case NestedLoop loop ->
          filterBelowEffects(loop.outer(), conditions)
              .map(input -> new NestedLoop(input, loop.inner()));
      // The volatile sort keys.
      case Projection keys ->
          filterBelowEffects(
                  keys.input(),
                  conditions.stream()
                      .filter(
                          condition ->
                              Arrays.stream(keys.slots()).noneMatch(condition.getSlots()::get))
                      .toList())
              .map(input -> new Projection(input, keys.expressions(), keys.slots()));
      default -> Optional.empty();
    };
  }

  /** As in PostgreSQL, a condition enters either all inputs of a {@code UNION} or none. */
  private boolean canEnterUnionInput(PlanNode node, Expression condition) {
    if (!(node instanceof Projection input) || getPushDepth(condition) >= MAX_PUSH_DEPTH) {
      return false;
    }
    PushedCondition pushed = PushedCondition.of(condition, input);
    return !pushed.isVolatile()
        && !SelectPlanner.containsSubquery(pushed)
        && !ConditionDeriver.canDistinguishEqualValues(condition)
        && pushed.outputs().expressions().stream()
            .allMatch(output -> output instanceof Leaves.Column || output.operands().isEmpty())
        && canPassOperators(input.input(), pushed, false);
  }

  private Projection filterUnionInput(Projection input, List<Expression> conditions) {
    List<Expression> pushedConditions =
        conditions.stream()
            .map(
                condition ->
                    deriver
                        .translateComparison(condition, input)
                        .orElseGet(() -> PushedCondition.of(condition, input)))
            .toList();
    return filterBelowEffects(input.input(), pushedConditions)
        .map(node -> new Projection(node, input.expressions(), input.slots()))
        .orElse(input);
  }

  /** PostgreSQL pushes no condition into a tree of set operations that has an {@code EXCEPT}. */
  private static boolean containsExcept(PlanNode node) {
    return (node instanceof MultisetMatch match && !match.isIntersection())
        || (!(node instanceof CommonTableScan)
            && node.getInputs().stream().anyMatch(EffectPushdown::containsExcept));
  }

  private PlanNode filterIntersectionInput(PlanNode input, List<Expression> conditions) {
    return switch (input) {
      case Distinct distinct ->
          distinct.withInput(filterIntersectionInput(distinct.input(), conditions));
      case Projection projection -> filterUnionInput(projection, conditions);
      default -> input;
    };
  }

  private static int getPushDepth(Expression condition) {
    return condition instanceof PushedCondition pushed ? 1 + getPushDepth(pushed.condition()) : 0;
  }

  private static LockRows replaceInput(LockRows locks, PlanNode input) {
    return locks.withInput(
        input,
        // A shared condition may read no columns but those of the scan.
        SharedScan.tryCreate(
            input,
            condition ->
                !(condition instanceof PushedCondition) && Immutability.isImmutable(condition)));
  }
}
