package io.turnstile.sql.planner;

import io.turnstile.sql.executor.Aggregation;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.Distinct;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.PushedCondition;
import io.turnstile.sql.executor.SubqueryExpressions.CachedRows;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.executor.SubqueryExpressions.Subplan;
import io.turnstile.sql.executor.SubqueryExpressions.SubplanKind;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.planner.Relation.JoinTree;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Rewrites a join tree so that a condition on one relation can narrow the scans of the others. */
final class JoinRewriter {

  private final PlanningState state;

  /** The slots of the whole {@code FROM} clause. Any other slot is constant while it runs. */
  private final BitSet fromSlots;

  private final ConditionDeriver deriver;
  private final EffectPushdown effectPushdown;

  JoinRewriter(PlanningState state, BitSet fromSlots) {
    this.state = state;
    this.fromSlots = fromSlots;
    deriver = new ConditionDeriver(state, fromSlots);
    effectPushdown = new EffectPushdown(state, fromSlots);
  }

  JoinTree rewriteTree(JoinTree writtenTree) {
    JoinTree tree = reduceOuterJoins(writtenTree);
    return new JoinTree(
        tree.relations().stream()
            .map(
                relation ->
                    containsVolatileQuery(relation)
                        ? effectPushdown.pushBelowEffects(relation, tree.conjuncts())
                        : pushConditions(relation, tree.conjuncts()))
            .toList(),
        tree.conjuncts().stream().map(this::decorrelateExists).toList());
  }

  /** An outer join is an inner join if a condition discards its null-extended rows. */
  private static JoinTree reduceOuterJoins(JoinTree tree) {
    for (int i = 0; i < tree.relations().size(); i++) {
      if (tree.relations().get(i) instanceof Relation.OuterJoined(JoinTree inner)
          && tree.conjuncts().stream()
              .anyMatch(conjunct -> rejectsNulls(conjunct, inner.getSlots()))) {
        List<Relation> relations = new ArrayList<>(tree.relations());
        relations.remove(i);
        return reduceOuterJoins(new JoinTree(relations, tree.conjuncts()).join(inner));
      }
    }
    return tree;
  }

  /** Returns true only if {@code condition} is not true when all of {@code slots} are null. */
  private static boolean rejectsNulls(Expression condition, BitSet slots) {
    return switch (condition) {
      case Predicates.Junction(boolean isAnd, List<Expression> operands) ->
          isAnd
              ? operands.stream().anyMatch(operand -> rejectsNulls(operand, slots))
              : operands.stream().allMatch(operand -> rejectsNulls(operand, slots));
      case Predicates.Negation(Predicates.ValueTest test) ->
          test.expected() == null && propagatesNulls(test.operand(), slots);
      case Membership membership -> propagatesNulls(membership.left().getFirst(), slots);
      case Predicates.DeferredErrorTest test -> slots.get(test.column().slot());
      default -> propagatesNulls(condition, slots);
    };
  }

  /** Returns true only if {@code expression} is null when all of {@code slots} are. */
  private static boolean propagatesNulls(Expression expression, BitSet slots) {
    boolean isStrict =
        switch (expression) {
          case Comparison comparison -> comparison.left().size() == 1;
          case Operations.Call call -> call.function().isStrict();
          case Operations.Conversion _, Operations.Relabeling _, Predicates.Negation _ -> true;
          default -> false;
        };
    return expression instanceof Leaves.Column column
        ? slots.get(column.slot())
        : isStrict
            && expression.operands().stream().anyMatch(operand -> propagatesNulls(operand, slots));
  }

  /**
   * Plans a view or subquery again with the {@code conjuncts} that compare its columns with
   * constants.
   */
  private Relation pushConditions(Relation relation, List<Expression> conjuncts) {
    if (relation instanceof Relation.Derived table
        && table.node() instanceof CommonTableScan scan
        && scan.streamingScan() instanceof Projection outputs) {
      return replaceNode(table, scan.withStreamingScan(guardGroups(table, outputs, conjuncts)));
    }
    if (!(relation instanceof Relation.Derived derived)
        || !(derived.node() instanceof Projection projection)) {
      return relation;
    }
    JoinTree inner = state.findJoinTree(projection.input()).orElse(null);
    if (inner == null) {
      return replaceNode(derived, guardGroups(derived, projection, conjuncts));
    }
    List<Expression> pushedConditions =
        conjuncts.stream()
            .filter(conjunct -> !conjunct.isVolatile())
            // An outer value would invalidate the cached rows of the subquery.
            .filter(conjunct -> conjunct.getSlots().stream().allMatch(fromSlots::get))
            .flatMap(conjunct -> deriver.translateComparison(conjunct, projection).stream())
            .toList();
    return pushedConditions.isEmpty()
        ? relation
        : new Relation.Derived(
            new Projection(
                planTree(inner.filter(pushedConditions)),
                projection.expressions(),
                projection.slots()),
            derived.columns(),
            derived.requiredSlots(),
            derived.isVolatile());
  }

  /**
   * Repeats the {@code conjuncts} on the keys of a grouping or {@code DISTINCT} below it, so that
   * an excluded row raises no data error there. The subquery keeps its scans and joins.
   */
  private Projection guardGroups(
      Relation.Derived derived, Projection projection, List<Expression> conjuncts) {
    BitSet slots = derived.getSlots();
    List<Expression> conditions =
        conjuncts.stream()
            .filter(conjunct -> !conjunct.isVolatile() && !SelectPlanner.containsSubquery(conjunct))
            .filter(conjunct -> conjunct.getSlots().stream().allMatch(slots::get))
            .filter(
                conjunct ->
                    deriver.translateComparison(conjunct, projection).isPresent()
                        || !ConditionDeriver.canDistinguishEqualValues(conjunct))
            .map(conjunct -> PushedCondition.of(conjunct, projection))
            .filter(
                condition ->
                    !condition.getSlots().isEmpty()
                        && condition.outputs().expressions().stream()
                            .allMatch(Leaves.Column.class::isInstance))
            .map(Expression.class::cast)
            .toList();
    return new Projection(
        filterBelowGroups(projection.input(), conditions),
        projection.expressions(),
        projection.slots());
  }

  private static Relation replaceNode(Relation.Derived derived, PlanNode node) {
    return new Relation.Derived(
        node, derived.columns(), derived.requiredSlots(), derived.isVolatile());
  }

  private static PlanNode filterBelowGroups(PlanNode node, List<Expression> conditions) {
    if (conditions.isEmpty()) {
      return node;
    }
    return switch (node) {
      case Sort sort ->
          new Sort(
              filterBelowGroups(sort.input(), conditions),
              sort.keys(),
              sort.slots(),
              sort.rowBoundSlot());
      case Filter(Aggregation aggregation, List<Expression> having) ->
          new Filter(filterBelowGroups(aggregation, conditions), having);
      case Distinct distinct -> {
        List<Expression> keyConditions = selectKeyConditions(conditions, distinct.keys());
        yield distinct.withInput(
            Filter.of(filterBelowGroups(distinct.input(), keyConditions), keyConditions));
      }
      case Aggregation groups ->
          new Aggregation(
              Filter.of(groups.input(), selectKeyConditions(conditions, groups.keys())),
              groups.keys(),
              groups.carriedSlots(),
              groups.aggregates());
      default -> node;
    };
  }

  private static List<Expression> selectKeyConditions(
      List<Expression> conditions, List<Expression> keys) {
    return conditions.stream()
        .filter(condition -> areKeySlots(condition.getSlots(), keys.stream()))
        .toList();
  }

  static boolean containsVolatileQuery(Relation relation) {
    return switch (relation) {
      case Relation.Derived derived -> derived.isVolatile();
      case Relation.OuterJoined(JoinTree inner) ->
          inner.relations().stream().anyMatch(JoinRewriter::containsVolatileQuery);
      case TableSource _ -> false;
    };
  }

  /** Returns whether each of {@code slots} is that of a plain column among {@code keys}. */
  static boolean areKeySlots(BitSet slots, Stream<Expression> keys) {
    BitSet otherSlots = (BitSet) slots.clone();
    keys.filter(key -> key instanceof Leaves.Column)
        .forEach(key -> otherSlots.andNot(key.getSlots()));
    return otherSlots.isEmpty();
  }

  /**
   * Turns {@code EXISTS (... WHERE inner = outer AND rest)} into {@code outer IN (SELECT inner ...
   * WHERE rest)}, which an index can serve, if {@code rest} fixes a unique key.
   */
  private Expression decorrelateExists(Expression condition) {
    if (!(condition instanceof Subplan subplan)
        || subplan.kind() != SubplanKind.EXISTS
        || subplan.query().isVolatile()) {
      return condition;
    }
    JoinTree inner = state.findJoinTree(subplan.query().root()).orElse(JoinTree.EMPTY);
    BitSet outerSlots = subplan.query().outerSlots();
    List<Expression> correlated =
        inner.conjuncts().stream()
            .filter(conjunct -> conjunct.getSlots().intersects(outerSlots))
            .toList();
    List<Comparison> equalities = JoinPlanner.findHashConditions(correlated, inner.getSlots());
    if (equalities.isEmpty()
        || equalities.size() < correlated.size()
        || inner.relations().size() != 1
        || !(inner.relations().getFirst() instanceof TableSource table)) {
      return condition;
    }
    List<Expression> rest =
        inner.conjuncts().stream()
            .filter(conjunct -> !conjunct.getSlots().intersects(outerSlots))
            .toList();
    if (ScanPath.choose(state, table, rest, List.of(), false).getRowCount() > 1) {
      return condition;
    }
    List<Expression> outputs =
        equalities.stream().map(equality -> equality.left().getFirst()).toList();
    var query =
        new QueryPlan(
            planTree(JoinTree.of(table).filter(rest)),
            outputs,
            outputs.stream().map(Expression::getLabel).toList(),
            new BitSet(),
            false);
    return new Membership(
        equalities.stream().map(equality -> equality.right().getFirst()).toList(),
        new CachedRows(
            new RowSource.OfQuery(new Subplan(query, SubplanKind.SCALAR, subplan.cache())),
            state.allocateCache(new BitSet())));
  }

  private PlanNode planTree(JoinTree tree) {
    return JoinPlanner.planJoins(state, tree, List.of(), false).node();
  }
}
