package io.turnstile.sql.planner;

import io.turnstile.sql.executor.Aggregation;
import io.turnstile.sql.executor.GuardedScan;
import io.turnstile.sql.executor.Guards;
import io.turnstile.sql.executor.HashLookup;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.PushedCondition;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves.Column;
import io.turnstile.sql.expression.Leaves.Constant;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.planner.Relation.JoinTree;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans the input of a {@code SELECT}'s aggregation, and the conditions on its groups. The lists
 * are those of the {@link SelectPlanner}, which can still replace their volatile elements.
 */
final class GroupingPlanner {
  private final PlanningState state;
  private final JoinTree tree;
  private final List<Expression> groupKeys;
  private final List<Expression> having;
  private final List<Aggregation.Aggregate> aggregates;

  GroupingPlanner(
      PlanningState state,
      JoinTree tree,
      List<Expression> groupKeys,
      List<Expression> having,
      List<Aggregation.Aggregate> aggregates) {
    this.state = state;
    this.tree = tree;
    this.groupKeys = groupKeys;
    this.having = having;
    this.aggregates = aggregates;
  }

  /** Returns the rows to aggregate, without those that {@code keyConditions} exclude. */
  PlanNode planInput(List<Expression> keyConditions) {
    PlanNode input = Filter.of(planAggregationInput(), keyConditions);
    return hasEffects(tree) ? input : GuardedScan.of(input, keyConditions, tree.getSlots());
  }

  /** If the grouping has side effects, the {@code conditions} on its keys also precede them. */
  PlanNode planFilteredGroups(
      PlanNode groups, Aggregation aggregation, List<Expression> conditions) {
    if (!hasEffects(new JoinTree(tree.relations(), listGroupingInputs()))) {
      return Filter.of(addGroupLookup(groups, aggregation, conditions), conditions);
    }
    List<Expression> keyConditions =
        conditions.stream()
            .filter(condition -> !condition.getSlots().isEmpty())
            .filter(condition -> EffectPushdown.readsOnlyKeys(state, condition, groupKeys))
            .toList();
    if (keyConditions.isEmpty()) {
      return Filter.of(groups, conditions);
    }
    PlanNode input =
        Filter.of(
            JoinPlanner.planJoins(state, tree.filter(keyConditions), List.of(), false).node(),
            listKeyConditions());
    return Filter.of(
        Filter.of(
            new Aggregation(
                input, aggregation.keys(), aggregation.carriedSlots(), aggregation.aggregates()),
            having),
        conditions);
  }

  /**
   * Returns the non-volatile conjuncts of {@code HAVING} without an aggregate or subquery. As in
   * PostgreSQL, they exclude a row before the arguments of aggregates are evaluated.
   */
  List<Expression> listKeyConditions() {
    var aggregateSlots = new BitSet();
    aggregates.forEach(aggregate -> aggregateSlots.set(aggregate.slot()));
    return having.stream()
        .flatMap(GroupingPlanner::splitNegatedDisjunction)
        .filter(conjunct -> !conjunct.isVolatile() && !SelectPlanner.containsSubquery(conjunct))
        .filter(conjunct -> !conjunct.getSlots().intersects(aggregateSlots))
        .map(PushedCondition::of)
        .toList();
  }

  static Stream<Expression> streamInputs(Aggregation.Aggregate aggregate) {
    return Stream.concat(
        Stream.concat(aggregate.arguments().stream(), Stream.of(aggregate.filter())),
        aggregate.orderBy().stream().map(Sort.Key::expression));
  }

  /** Returns the expressions that are evaluated up to and including {@code HAVING}. */
  private List<Expression> listGroupingInputs() {
    List<Expression> inputs = new ArrayList<>(tree.conjuncts());
    inputs.addAll(groupKeys);
    inputs.addAll(having);
    aggregates.stream().flatMap(GroupingPlanner::streamInputs).forEach(inputs::add);
    return inputs;
  }

  /**
   * Looks up the equalities with an outer row among {@code conditions} in a hash table, if {@code
   * groups} has the same rows in each execution.
   */
  private PlanNode addGroupLookup(
      PlanNode groups, Aggregation aggregation, List<Expression> conditions) {
    var slots = new BitSet();
    Arrays.stream(aggregation.carriedSlots()).forEach(slots::set);
    slots.and(tree.getSlots());
    aggregates.forEach(aggregate -> slots.set(aggregate.slot()));
    List<Predicates.Comparison> equalities = JoinPlanner.findHashConditions(conditions, slots);
    BitSet outerSlots = SelectPlanner.collectSlots(listGroupingInputs().stream());
    Arrays.stream(aggregation.carriedSlots()).forEach(outerSlots::set);
    tree.relations().forEach(relation -> outerSlots.or(relation.getRequiredSlots()));
    outerSlots.andNot(tree.getSlots());
    outerSlots.andNot(slots);
    if (equalities.isEmpty() || !outerSlots.isEmpty()) {
      return groups;
    }
    return new HashLookup(
        groups,
        equalities.stream().map(equality -> equality.left().getFirst()).toList(),
        equalities.stream().map(equality -> equality.right().getFirst()).toList(),
        Guards.of(conditions, slots),
        slots.stream().toArray(),
        state.allocateCache(outerSlots),
        state.allocateSlots(1));
  }

  private static boolean hasEffects(JoinTree tree) {
    return tree.conjuncts().stream()
            .anyMatch(
                conjunct -> conjunct.isVolatile() || Projection.containsVolatileSubquery(conjunct))
        || tree.relations().stream()
            .anyMatch(
                relation ->
                    relation instanceof Relation.OuterJoined(JoinTree inner)
                        ? hasEffects(inner)
                        : JoinRewriter.containsVolatileQuery(relation));
  }

  /** Turns {@code NOT (a OR b)} into the conjuncts {@code NOT a} and {@code NOT b}. */
  private static Stream<Expression> splitNegatedDisjunction(Expression condition) {
    return condition instanceof Predicates.Negation(Predicates.Junction junction)
            && !junction.isAnd()
        ? junction.operands().stream()
            .map(Predicates.Negation::new)
            .flatMap(GroupingPlanner::splitNegatedDisjunction)
        : Stream.of(condition);
  }

  /** Plans the joins, and reads a single {@code min} or {@code max} from one end of an index. */
  private PlanNode planAggregationInput() {
    Aggregation.Aggregate aggregate =
        groupKeys.isEmpty() && aggregates.size() == 1 ? aggregates.getFirst() : null;
    if (aggregate == null
        || !Set.of("min", "max").contains(aggregate.function().name())
        || !aggregate.filter().equals(Constant.TRUE)
        || !(aggregate.arguments().getFirst().stripRelabeling() instanceof Column column)) {
      return JoinPlanner.planJoins(state, tree, List.of(), false).node();
    }
    boolean isMax = aggregate.function().name().equals("max");
    JoinTree nonNullRows =
        tree.filter(List.of(new Predicates.Negation(new Predicates.ValueTest(column, null))));
    JoinPlanner.Result joins =
        JoinPlanner.planJoins(
            state, nonNullRows, List.of(new Sort.Key(column, isMax, isMax)), true);
    return joins.isOrdered()
        ? new Limit(
            joins.node(),
            new Constant(1L, SqlType.INT8),
            new Constant(null, SqlType.INT8),
            state.allocateSlots(1))
        : joins.node();
  }
}
