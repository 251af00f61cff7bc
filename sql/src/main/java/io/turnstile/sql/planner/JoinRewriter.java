package io.turnstile.sql.planner;

import io.turnstile.sql.executor.Aggregation;
import io.turnstile.sql.executor.CacheReset;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.Distinct;
import io.turnstile.sql.executor.FunctionScan;
import io.turnstile.sql.executor.LockRows;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.SetOperators.Append;
import io.turnstile.sql.executor.SetOperators.MultisetMatch;
import io.turnstile.sql.executor.SharedScan;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.FinalEvaluation;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.NestedLoop;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.PushedCondition;
import io.turnstile.sql.executor.SubqueryExpressions.CachedRows;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.executor.SubqueryExpressions.Quantification;
import io.turnstile.sql.executor.SubqueryExpressions.Subplan;
import io.turnstile.sql.executor.SubqueryExpressions.SubplanKind;
import io.turnstile.sql.executor.WindowScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.planner.Relation.JoinTree;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rewrites a join tree so that a condition on one relation can narrow the scans of the others. */
final class JoinRewriter {
  /** Each level of a {@code UNION} can wrap a condition once more, which uses stack. */
  private static final int MAX_PUSH_DEPTH = 64;

  private final PlanningState state;

  /** The slots of the whole {@code FROM} clause. Any other slot is constant while it runs. */
  private final BitSet fromSlots;

  JoinRewriter(PlanningState state, BitSet fromSlots) {
    this.state = state;
    this.fromSlots = fromSlots;
  }

  JoinTree rewriteTree(JoinTree writtenTree) {
    JoinTree tree = reduceOuterJoins(writtenTree);
    return new JoinTree(
        tree.relations().stream()
            .map(
                relation ->
                    containsVolatileQuery(relation)
                        ? pushBelowEffects(relation, tree.conjuncts())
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
            .flatMap(conjunct -> translateComparison(conjunct, projection).stream())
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
                    translateComparison(conjunct, projection).isPresent()
                        || !canDistinguishEqualValues(conjunct))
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

  /** Returns whether {@code expression} reads a column with equal values such as 1.0 and 1.00. */
  private static boolean canDistinguishEqualValues(Expression expression) {
    if (!(expression instanceof Leaves.Column)) {
      return expression.operands().stream().anyMatch(JoinRewriter::canDistinguishEqualValues);
    }
    return switch (expression.type().getKind()) {
      case BOOL, INT2, INT4, INT8, TEXT, VARCHAR, UUID, ENUM, DATE, TIMESTAMP, TIMESTAMPTZ -> false;
      default -> true;
    };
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

  /**
   * Applies {@code conjuncts} inside a view or subquery, before its row locks and volatile calls,
   * so that an excluded row has no effect. The enclosing query still applies all of them.
   */
  private Relation pushBelowEffects(Relation relation, List<Expression> conjuncts) {
    if (relation instanceof Relation.OuterJoined(JoinTree inner)) {
      return new Relation.OuterJoined(
          inner.filter(deriveEqualities(inner.filter(conjuncts).conjuncts(), inner.getSlots())));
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
        Stream.concat(conjuncts.stream(), deriveEqualities(conjuncts, derived.getSlots()).stream())
            .toList()) {
      if (conjunct.isVolatile() || conjunct.getSlots().intersects(otherSlots)) {
        continue;
      }
      Optional<Expression> comparison = translateComparison(conjunct, projection);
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
    if (areKeySlots(condition.getSlots(), keys.stream())) {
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
        && !canDistinguishEqualValues(pushed.condition())
        && pushed.outputs().expressions().stream()
            .allMatch(output -> keys.stream().anyMatch(key -> state.isEquivalent(key, output)));
  }

  /** Returns whether each of {@code slots} is that of a plain column among {@code keys}. */
  static boolean areKeySlots(BitSet slots, Stream<Expression> keys) {
    BitSet otherSlots = (BitSet) slots.clone();
    keys.filter(key -> key instanceof Leaves.Column)
        .forEach(key -> otherSlots.andNot(key.getSlots()));
    return otherSlots.isEmpty();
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
        && !canDistinguishEqualValues(condition)
        && pushed.outputs().expressions().stream()
            .allMatch(output -> output instanceof Leaves.Column || output.operands().isEmpty())
        && canPassOperators(input.input(), pushed, false);
  }

  private Projection filterUnionInput(Projection input, List<Expression> conditions) {
    List<Expression> pushedConditions =
        conditions.stream()
            .map(
                condition ->
                    translateComparison(condition, input)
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
            && node.getInputs().stream().anyMatch(JoinRewriter::containsExcept));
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

  /**
   * Returns {@code b = constant} for each column {@code b} among {@code slots} that {@code
   * conjuncts} equate with a column {@code a} for which they imply {@code a = constant}.
   */
  private List<Expression> deriveEqualities(List<Expression> conjuncts, BitSet slots) {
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

  /** Returns -1 unless the first of {@code operands} is a column of the {@code FROM} clause. */
  private int findColumnSlot(List<Expression> operands) {
    return operands.getFirst().stripRelabeling() instanceof Leaves.Column column
            && fromSlots.get(column.slot())
        ? column.slot()
        : -1;
  }

  /** Translates a comparison of a column with constants or an outer column, in either order. */
  private Optional<Expression> translateComparison(Expression conjunct, Projection projection) {
    return translateCondition(conjunct, projection)
        .or(
            () ->
                conjunct instanceof Comparison comparison
                    ? translateCondition(comparison.commute(), projection)
                    : Optional.empty())
        .map(this::passDeferredErrors);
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
