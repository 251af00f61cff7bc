package io.turnstile.sql.planner;

import io.turnstile.sql.executor.AdaptiveLookup;
import io.turnstile.sql.executor.CacheReset;
import io.turnstile.sql.executor.GuardedScan;
import io.turnstile.sql.executor.Guards;
import io.turnstile.sql.executor.HashLookup;
import io.turnstile.sql.executor.Memoize;
import io.turnstile.sql.executor.OneTimeFilter;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.ResultCache;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.NestedLoop;
import io.turnstile.sql.executor.StreamingOperators.NullExtension;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.PushedCondition;
import io.turnstile.sql.executor.StreamingOperators.ValuesScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.planner.Relation.JoinTree;
import io.turnstile.sql.systemcatalog.SystemTableScan;
import io.turnstile.sql.type.CancellationChecks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the relations of a join tree greedily, from each possible first relation. Every join is a
 * nested loop whose inner side is an index lookup or, if no index narrows it or the probes are
 * many, a hash lookup.
 */
final class JoinPlanner {
  private static final int MAX_FIRST_RELATION_CANDIDATES = 8;
  private static final double DERIVED_ROW_COUNT = 100;
  private static final double CATALOG_SCAN_COST = 10 * DERIVED_ROW_COUNT;
  private static final double EQUALITY_SELECTIVITY = 0.05;
  private static final double FILTER_SELECTIVITY = 0.3;

  /** A hash table of more rows can exceed the memory budget, so it has a prohibitive cost. */
  private static final double MAX_HASHED_ROW_COUNT = 2 * AccessPath.TABLE_ROW_COUNT;

  private static final double LARGE_HASH_COST = 1000;

  /** The operators of a join tree, and whether their rows have the requested order. */
  record Result(PlanNode node, boolean isOrdered) {}

  /** The addition of one relation; cost and row count are those of all its executions. */
  private record Step(
      Relation relation,
      List<Conjunct> conjuncts,
      double cost,
      double rowCount,
      boolean isOrdered,
      Supplier<PlanNode> nodeFactory) {}

  private record Conjunct(Expression expression, BitSet slots) {}

  private record FilterStages(List<Expression> beforeLookup, List<Expression> afterLookup) {}

  private final PlanningState state;
  private final JoinTree tree;
  private final List<Sort.Key> order;
  private final boolean hasLimit;

  /** Whether the tree is the nullable side of an outer join, which runs for each outer row. */
  private final boolean isInnerSide;

  /** The slots of the whole {@code FROM} clause, of which the tree can be a part. */
  private final BitSet fromSlots;

  /** The caches in the whole {@code FROM} clause that are valid for one of its executions. */
  private final List<ResultCache> volatileCaches;

  /** Creates a planner; {@code parent} plans the outer join whose nullable side is {@code tree}. */
  private JoinPlanner(
      PlanningState state,
      JoinTree tree,
      List<Sort.Key> order,
      boolean hasLimit,
      @Nullable JoinPlanner parent) {
    this.state = state;
    this.order = order;
    this.hasLimit = hasLimit;
    this.isInnerSide = parent != null;
    this.fromSlots = parent == null ? tree.getSlots() : parent.fromSlots;
    this.tree = new JoinRewriter(state, fromSlots).rewriteTree(tree);
    this.volatileCaches = parent == null ? new ArrayList<>() : parent.volatileCaches;
  }

  /** Plans {@code tree}; call it after every expression that reads the tree is bound. */
  static Result planJoins(
      PlanningState state, JoinTree tree, List<Sort.Key> order, boolean hasLimit) {
    var planner = new JoinPlanner(state, tree, order, hasLimit, null);
    Result result = planner.plan();
    return new Result(CacheReset.of(result.node, planner.volatileCaches), result.isOrdered);
  }

  private Result plan() {
    if (tree.relations().isEmpty()) {
      PlanNode filter = Filter.of(ValuesScan.SINGLE_ROW, tree.conjuncts());
      boolean isCorrelated =
          tree.conjuncts().stream().anyMatch(conjunct -> !conjunct.getSlots().isEmpty());
      return new Result(
          isCorrelated ? GuardedScan.of(filter, tree.conjuncts(), new BitSet()) : filter, true);
    }
    state.countChainedOperators(tree.relations().size());
    List<TableSource> tables = tree.getTables(false);
    if (tables.size() > 1) {
      tables.forEach(TableSource::markJoined);
    }
    List<Conjunct> conjuncts =
        tree.conjuncts().stream()
            .filter(conjunct -> !conjunct.isVolatile())
            .map(conjunct -> KeyListRewriter.rewriteCondition(state, conjunct))
            .flatMap(
                conjunct ->
                    Stream.concat(
                        Stream.of(conjunct),
                        DisjunctionPath.deriveRestrictions(conjunct, tables).stream()))
            .map(conjunct -> new Conjunct(conjunct, conjunct.getSlots()))
            .toList();
    List<Step> steps =
        findSteps(tree.relations(), conjuncts, null)
            .sorted(Comparator.comparingDouble(Step::cost))
            .limit(
                tree.relations().size() > MAX_FIRST_RELATION_CANDIDATES
                    ? 1
                    : MAX_FIRST_RELATION_CANDIDATES)
            .map(first -> completeGreedily(first, conjuncts))
            .min(Comparator.comparingDouble(this::getTotalCost))
            .orElseThrow();
    PlanNode node = createNode(steps.getFirst());
    for (Step step : steps.subList(1, steps.size())) {
      node = new NestedLoop(node, createNode(step));
    }
    return new Result(
        Filter.of(
            addOneTimeFilter(node),
            tree.conjuncts().stream().filter(Expression::isVolatile).toList()),
        steps.getFirst().isOrdered);
  }

  /** Checks the conjuncts that read no column of the tree first, if a subquery has side effects. */
  private PlanNode addOneTimeFilter(PlanNode node) {
    if (tree.conjuncts().stream().noneMatch(Projection::containsVolatileSubquery)
        && tree.relations().stream().noneMatch(JoinRewriter::containsVolatileQuery)) {
      return node;
    }
    BitSet slots = tree.getSlots();
    // As in PostgreSQL, the conjuncts that read no column keep their order among themselves.
    List<Expression> stableConjuncts =
        tree.conjuncts().stream()
            .filter(conjunct -> !conjunct.getSlots().intersects(slots))
            .takeWhile(conjunct -> !Projection.containsVolatileSubquery(conjunct))
            .filter(conjunct -> !conjunct.isVolatile())
            .toList();
    return OneTimeFilter.of(node, new Guards(stableConjuncts));
  }

  private static PlanNode createNode(Step step) {
    PlanNode node = step.nodeFactory.get();
    // A suppressed error must not leave a part of the side effects or row locks of a subquery.
    return JoinRewriter.containsVolatileQuery(step.relation)
        ? node
        : GuardedScan.of(
            node,
            step.conjuncts.stream().map(Conjunct::expression).toList(),
            step.relation.getSlots());
  }

  private double getTotalCost(List<Step> steps) {
    return steps.stream().mapToDouble(Step::cost).sum()
        * (hasLimit && steps.getFirst().isOrdered ? AccessPath.LIMITED_FRACTION : 1);
  }

  private List<Step> completeGreedily(Step first, List<Conjunct> allConjuncts) {
    List<Step> steps = new ArrayList<>();
    List<Relation> relations = new ArrayList<>(tree.relations());
    List<Conjunct> conjuncts = new ArrayList<>(allConjuncts);
    for (Step step = first;
        step != null;
        step =
            findSteps(relations, conjuncts, step)
                .min(Comparator.comparingDouble(next -> next.cost + next.rowCount))
                .orElse(null)) {
      steps.add(step);
      relations.remove(step.relation);
      conjuncts.removeAll(createIdentitySet(step.conjuncts));
    }
    return steps;
  }

  /**
   * Returns a step for each of the remaining {@code relations} that can follow {@code previous}.
   */
  private Stream<Step> findSteps(
      List<Relation> relations, List<Conjunct> conjuncts, @Nullable Step previous) {
    var unsetSlots = new BitSet();
    relations.forEach(relation -> unsetSlots.or(relation.getSlots()));
    return relations.stream()
        .filter(relation -> !relation.getRequiredSlots().intersects(unsetSlots))
        .map(
            relation -> {
              BitSet laterSlots = (BitSet) unsetSlots.clone();
              laterSlots.andNot(relation.getSlots());
              List<Conjunct> applicable =
                  conjuncts.stream()
                      .filter(conjunct -> !conjunct.slots.intersects(laterSlots))
                      .toList();
              return createStep(relation, applicable, previous);
            });
  }

  private Step createStep(Relation relation, List<Conjunct> conjuncts, @Nullable Step previous) {
    CancellationChecks.checkCancellation();
    double outerRowCount = previous == null ? 1 : previous.rowCount;
    List<Expression> conditions = conjuncts.stream().map(Conjunct::expression).toList();
    BitSet slots = relation.getSlots();
    List<Expression> localConditions =
        conjuncts.stream()
            .filter(conjunct -> isSubset(conjunct.slots, slots))
            .map(Conjunct::expression)
            .toList();
    List<Comparison> hashConditions = findHashConditions(conditions, slots);
    // A correlated subquery's hash table also has rows that its conditions on the outer row
    // exclude.
    boolean shouldDeferErrors = previous == null && !isInnerSide;
    return switch (relation) {
      case TableSource table -> {
        ScanPath path =
            ScanPath.choose(
                state, table, conditions, previous == null ? order : List.of(), hasLimit);
        ScanPath localPath =
            hashConditions.isEmpty()
                ? path
                : ScanPath.choose(state, table, localConditions, List.of(), false);
        if (hashConditions.isEmpty()
            || path.getCost() < localPath.getCost() / 2
            || (path.hasStatistics() && path.isProbe())
            || localPath.getRowCount() <= 1) {
          double rowCount =
              conditions.stream()
                  .filter(condition -> !path.isServed(condition))
                  .mapToDouble(JoinPlanner::estimateSelectivity)
                  .reduce(path.getRowCount(), (left, right) -> left * right);
          yield new Step(
              relation,
              conjuncts,
              outerRowCount * path.getCost(),
              outerRowCount * rowCount,
              path.isOrdered(),
              () ->
                  Filter.of(
                      createIndexLookup(
                          table,
                          path,
                          conditions,
                          localConditions,
                          previous != null || isInnerSide),
                      conditions));
        }
        yield new Step(
            relation,
            conjuncts,
            (localPath.getRowCount() > MAX_HASHED_ROW_COUNT ? LARGE_HASH_COST : 2)
                    * localPath.getCost()
                + outerRowCount,
            outerRowCount,
            false,
            () -> {
              FilterStages stages = splitConditions(conditions, localConditions, shouldDeferErrors);
              PlanNode input = Filter.of(localPath.createScan(), stages.beforeLookup);
              return Filter.of(
                  createLookup(input, relation, conditions, state.allocateSlots(1)),
                  stages.afterLookup);
            });
      }
      case Relation.Derived derived -> {
        SystemTableScan lookup = SystemScanPlanner.findLookup(derived, conditions);
        if (lookup != null) {
          yield new Step(
              relation,
              conjuncts,
              outerRowCount,
              outerRowCount,
              false,
              () -> Filter.of(lookup, conditions));
        }
        // A volatile relation runs again for each row that it refers to, whatever the row's values.
        boolean isRepeated =
            previous != null || isInnerSide || (!hashConditions.isEmpty() && !derived.isVolatile());
        boolean shouldCache =
            isRepeated
                && !derived
                    .requiredSlots()
                    .intersects(derived.isVolatile() ? fromSlots : tree.getSlots());
        double rowCount = outerRowCount * (hashConditions.isEmpty() ? DERIVED_ROW_COUNT : 1);
        yield new Step(
            relation,
            conjuncts,
            (SystemScanPlanner.readsAllObjects(derived) ? CATALOG_SCAN_COST : DERIVED_ROW_COUNT)
                + rowCount,
            rowCount,
            false,
            () -> {
              PlanNode node = derived.node().pruneOutputs(state::isUsed);
              FilterStages stages =
                  splitConditions(conditions, localConditions, shouldCache && shouldDeferErrors);
              // An output or a hash key can fail on a row that the relation's own conditions
              // exclude.
              PlanNode filtered = node.tryFilterEarly(stages.beforeLookup);
              if (filtered == null && !shouldCache) {
                return Filter.of(node, conditions);
              }
              PlanNode input = filtered != null ? filtered : Filter.of(node, stages.beforeLookup);
              return Filter.of(
                  shouldCache ? createLookup(input, relation, conditions, -1) : input,
                  stages.afterLookup);
            });
      }
      case Relation.OuterJoined outerJoined ->
          new Step(
              relation,
              conjuncts,
              outerRowCount * DERIVED_ROW_COUNT,
              outerRowCount,
              false,
              () -> {
                PlanNode inner =
                    new JoinPlanner(state, outerJoined.tree(), List.of(), false, this).plan().node;
                return Filter.of(new NullExtension(inner, slots.stream().toArray()), conditions);
              });
    };
  }

  /**
   * Puts {@code localConditions} before a hash lookup, and the other {@code conditions} after it.
   * If {@code shouldDeferErrors}, a local one fails only on a row that satisfies those others.
   */
  private FilterStages splitConditions(
      List<Expression> conditions, List<Expression> localConditions, boolean shouldDeferErrors) {
    var stages = new FilterStages(new ArrayList<>(), new ArrayList<>(conditions));
    stages.afterLookup.removeAll(createIdentitySet(localConditions));
    for (Expression condition : localConditions) {
      if (shouldDeferErrors && canFail(condition)) {
        stages.beforeLookup.add(PushedCondition.of(condition));
        stages.afterLookup.add(condition);
      } else {
        stages.beforeLookup.add(condition);
      }
    }
    return stages;
  }

  /** Returns false only if {@code expression} raises no data error on any row. */
  private boolean canFail(Expression expression) {
    return switch (expression.stripRelabeling()) {
      case Leaves.Column column -> state.isComputed(column);
      case Leaves.Constant _, Leaves.BoundLiteral _, Leaves.Parameter _ -> false;
      case Comparison _, Predicates.Junction _, Predicates.Negation _, Predicates.ValueTest _ ->
          expression.operands().stream().anyMatch(this::canFail);
      default -> true;
    };
  }

  private PlanNode createIndexLookup(
      TableSource table,
      ScanPath scanPath,
      List<Expression> conditions,
      List<Expression> localConditions,
      boolean isRepeated) {
    // PhantomCheck needs the ranges of each execution.
    if (!(scanPath instanceof AccessPath path) || !table.isTracked()) {
      return scanPath.createScan();
    }
    PlanNode lookup = path.createScan();
    List<Expression> equalities =
        conditions.stream()
            .filter(condition -> path.isServed(condition) && !canFail(condition))
            .filter(
                condition -> !findHashConditions(List.of(condition), table.getSlots()).isEmpty())
            .toList();
    // The first relation's scan can supply the query's order, which a hash table would lose.
    if (!equalities.isEmpty() && (isRepeated || order.isEmpty())) {
      // The hash table also gets rows that no probe finds, so none of them may raise an error.
      List<Expression> filters =
          localConditions.stream().filter(condition -> !canFail(condition)).toList();
      PlanNode rows =
          Filter.of(ScanPath.choose(state, table, filters, List.of(), false).createScan(), filters);
      lookup =
          new AdaptiveLookup(
              lookup,
              createLookup(rows, table, equalities, -1),
              table.getTable(),
              state.allocateSlots(1));
    }
    return !isRepeated || path.getRowCount() > 1
        ? lookup
        : new Memoize(
            lookup,
            path.getProbeSlots().stream().toArray(),
            state.retainUsed(table.getSlots()),
            state.allocateCache(new BitSet()));
  }

  private static double estimateSelectivity(Expression condition) {
    return condition instanceof Comparison comparison
            && comparison.operator() == Predicates.ComparisonOperator.EQUAL
        ? EQUALITY_SELECTIVITY
        : FILTER_SELECTIVITY;
  }

  /** Returns the equalities between {@code slots}, on the left, and other rows, on the right. */
  static List<Comparison> findHashConditions(List<Expression> conditions, BitSet slots) {
    List<Comparison> result = new ArrayList<>();
    for (Expression condition : conditions) {
      Expression unwrapped =
          condition instanceof PushedCondition pushed ? pushed.findComparison() : condition;
      if (unwrapped instanceof Comparison comparison
          && comparison.operator() == Predicates.ComparisonOperator.EQUAL) {
        for (Comparison oriented : List.of(comparison, comparison.commute())) {
          BitSet keySlots = oriented.left().getFirst().getSlots();
          BitSet probeSlots = oriented.right().getFirst().getSlots();
          if (!keySlots.isEmpty()
              && isSubset(keySlots, slots)
              && !probeSlots.isEmpty()
              && !probeSlots.intersects(slots)) {
            result.add(oriented);
          }
        }
      }
    }
    return result;
  }

  private PlanNode createLookup(
      PlanNode input, Relation relation, List<Expression> conjuncts, int firstProbeSlot) {
    List<Comparison> conditions = findHashConditions(conjuncts, relation.getSlots());
    ResultCache cache = state.allocateCache(relation.getRequiredSlots());
    if (relation instanceof Relation.Derived derived
        && derived.isVolatile()
        && !derived.requiredSlots().isEmpty()) {
      volatileCaches.add(cache);
    }
    return new HashLookup(
        input,
        conditions.stream().map(condition -> condition.left().getFirst()).toList(),
        conditions.stream().map(condition -> condition.right().getFirst()).toList(),
        Guards.of(conjuncts, relation.getSlots()),
        state.retainUsed(relation.getSlots()),
        cache,
        firstProbeSlot);
  }

  private static boolean isSubset(BitSet subset, BitSet superset) {
    return subset.stream().allMatch(superset::get);
  }

  private static <T> Set<T> createIdentitySet(List<T> elements) {
    Set<T> result = Collections.newSetFromMap(new IdentityHashMap<>(elements.size()));
    result.addAll(elements);
    return result;
  }
}
