package io.turnstile.sql.planner;

import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.StreamingOperators.Projection;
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
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rewrites a join tree so that a condition on one relation can narrow the scans of the others. */
final class JoinRewriter {

  private final PlanningState state;

  JoinRewriter(PlanningState state) {
    this.state = state;
  }

  JoinTree rewriteTree(JoinTree writtenTree) {
    JoinTree tree = reduceOuterJoins(writtenTree);
    return new JoinTree(
        tree.relations().stream()
            .map(relation -> pushConditions(relation, tree.conjuncts()))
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
    if (!(relation instanceof Relation.Derived derived)
        || !(derived.node() instanceof Projection projection)) {
      return relation;
    }
    JoinTree inner = state.findJoinTree(projection.input()).orElse(null);
    if (inner == null) {
      return relation;
    }
    List<Expression> pushedConditions =
        conjuncts.stream()
            .filter(conjunct -> !conjunct.isVolatile())
            .flatMap(
                conjunct ->
                    conjunct instanceof Comparison comparison
                        ? Stream.of(conjunct, comparison.commute())
                        : Stream.of(conjunct))
            .flatMap(conjunct -> translateCondition(conjunct, projection).stream())
            .map(this::passDeferredErrors)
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

  /** Leaves a row with a deferred error to the enclosing query, which may yet exclude it. */
  private Expression passDeferredErrors(Expression condition) {
    return condition.operands().getFirst().stripRelabeling() instanceof Leaves.Column column
            && state.isComputed(column)
        ? new Predicates.Junction(
            false, List.of(new Predicates.DeferredErrorTest(column), condition))
        : condition;
  }

  private static Optional<Expression> translateCondition(
      Expression condition, Projection projection) {
    return switch (condition) {
      case Comparison comparison when isConstant(comparison.right()) ->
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
