package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.Aggregation.Aggregate;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.function.AggregateFunction;
import io.turnstile.sql.function.Aggregates;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Binds calls of aggregates. */
final class AggregateBinder {
  static final String ARGUMENTS_CLAUSE_NAME = "the arguments of an aggregate";

  private final ExpressionBinder binder;
  private final PlanningState state;
  private final Coercions coercions;

  AggregateBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.state = binder.state();
    this.coercions = binder.getCoercions();
  }

  Expression bindAggregate(FunctionCall call) {
    var argumentBinder =
        new ExpressionBinder(
            state, binder.scope(), ARGUMENTS_CLAUSE_NAME, binder.isStored(), null, null, null);
    List<Expression> writtenArguments = new FunctionBinder(argumentBinder).bindArguments(call);
    if (writtenArguments.isEmpty() && !call.isStar()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          call.name() + "(*) must be used to call a parameterless aggregate function");
    }
    AggregateFunction function =
        Aggregates.resolve(call.name(), Coercions.getTypes(writtenArguments));
    List<Expression> arguments =
        coercions.coerceArguments(writtenArguments, function.parameterTypes());
    if (call.isDistinct()) {
      arguments.forEach(Coercions::requireComparable);
    }
    Expression filter = argumentBinder.bindCondition(call.filter());
    List<Sort.Key> orderBy = bindAggregateOrder(call, argumentBinder, writtenArguments, arguments);
    BitSet slots = filter.getSlots();
    orderBy.forEach(key -> key.expression().collectSlots(slots));
    arguments.forEach(argument -> argument.collectSlots(slots));
    state.getVolatileGroupKeys(binder.scope()).forEach(key -> slots.clear(key.column().slot()));
    if (!slots.isEmpty() && !slots.intersects(binder.scope().namespace().getSlots())) {
      throw SqlException.createUnsupported("an aggregate of an enclosing query's columns");
    }
    List<Aggregate> aggregates = binder.aggregates();
    if (aggregates == null) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + binder.clauseName());
    }
    int slot = findAggregateSlot(aggregates, call, arguments, orderBy, filter);
    if (slot < 0) {
      slot = state.allocateSlots(1);
      List<Expression> sharedArguments =
          arguments.stream().map(argument -> shareWithKeys(argument, orderBy)).toList();
      aggregates.add(
          new Aggregate(function, sharedArguments, call.isDistinct(), orderBy, filter, slot));
    }
    return state
        .getCollations()
        .inheritCollation(
            new Leaves.Column(slot, function.resultType(), TypeModifiers.NONE, call.name()),
            arguments);
  }

  /** Makes the {@code keys} that repeat a volatile {@code argument} read its value instead. */
  private Expression shareWithKeys(Expression argument, List<Sort.Key> keys) {
    if (!argument.isVolatile()) {
      return argument;
    }
    int slot = state.allocateSlots(1);
    var value = new Leaves.Temporary(slot, argument.type());
    keys.replaceAll(
        key ->
            state
                    .getEquivalence()
                    .isEquivalent(key.expression().stripRelabeling(), argument.stripRelabeling())
                ? new Sort.Key(value, key.isDescending(), key.isNullsFirst())
                : key);
    return new Operations.Let(slot, argument, value);
  }

  private int findAggregateSlot(
      List<Aggregate> aggregates,
      FunctionCall call,
      List<Expression> arguments,
      List<Sort.Key> orderBy,
      Expression filter) {
    for (Aggregate other : aggregates) {
      if (other.function().name().equals(call.name())
          && other.isDistinct() == call.isDistinct()
          && state.getEquivalence().isSameOrder(other.orderBy(), orderBy)
          && orderBy.stream().noneMatch(key -> key.expression().isVolatile())
          && state.getEquivalence().isEquivalent(other.filter(), filter)
          && state.getEquivalence().isEquivalent(other.arguments(), arguments)
          && arguments.stream().noneMatch(Expression::isVolatile)
          && !filter.isVolatile()) {
        return other.slot();
      }
    }
    return -1;
  }

  private List<Sort.Key> bindAggregateOrder(
      FunctionCall call,
      ExpressionBinder argumentBinder,
      List<Expression> writtenArguments,
      List<Expression> arguments) {
    List<Sort.Key> keys = new ArrayList<>();
    for (Statement.SortItem item : call.orderBy()) {
      Expression key = argumentBinder.bind(item.expression());
      if (call.isDistinct()
          && writtenArguments.stream()
              .noneMatch(argument -> state.getEquivalence().isEquivalent(argument, key))) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      keys.add(new Sort.Key(coercions.resolveKey(key), item.isDescending(), item.isNullsFirst()));
    }
    if (call.isDistinct() && call.name().endsWith("_agg")) {
      // PostgreSQL removes duplicates by sorting, and applications rely on the resulting order.
      arguments.forEach(argument -> keys.add(new Sort.Key(argument, false, false)));
    }
    return keys;
  }
}
