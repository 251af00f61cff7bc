package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.WindowScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.function.Aggregates;
import io.turnstile.sql.function.WindowFunction;
import io.turnstile.sql.function.WindowFunctions;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Binds the window function calls of one {@code SELECT}, and groups them by their sort keys. */
final class WindowPlanner {
  /** The calls that share one sort; the first {@code partitionKeyCount} keys partition the rows. */
  private record Group(List<Sort.Key> keys, int partitionKeyCount, List<WindowScan.Call> calls) {}

  private final PlanningState state;
  private final Coercions coercions;
  private final Map<String, Statement.Window> namedWindows;
  private final List<Group> groups = new ArrayList<>();
  private final BitSet resultSlots = new BitSet();
  private final Map<Integer, String> namesBySlot = new HashMap<>();

  WindowPlanner(PlanningState state, Map<String, Statement.Window> namedWindows) {
    this.state = state;
    this.coercions = new Coercions(state);
    this.namedWindows = namedWindows;
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  BitSet getResultSlots() {
    return resultSlots;
  }

  Expression bindCall(
      FunctionCall call, Statement.Window specification, ExpressionBinder outerBinder) {
    ExpressionBinder binder = outerBinder.withAggregatesOnly("a window function call");
    Statement.Window window = specification.resolveBase(namedWindows);
    if (call.isDistinct() || !call.orderBy().isEmpty()) {
      throw SqlException.createUnsupported(
          "DISTINCT or ORDER BY in the arguments of a window function");
    }
    List<Expression> arguments = new FunctionBinder(binder).bindArguments(call);
    WindowFunction function = WindowFunctions.resolve(call.name(), Coercions.getTypes(arguments));
    if (call.filter() != null && !Aggregates.isAggregate(call.name())) {
      throw SqlException.createUnsupported("FILTER for a window function that is no aggregate");
    }
    Statement.WindowFrame frame =
        Objects.requireNonNullElse(window.frame(), Statement.WindowFrame.DEFAULT);
    int slot = state.allocateSlots(1);
    resultSlots.set(slot);
    var boundCall =
        new WindowScan.Call(
            function,
            coercions.coerceArguments(arguments, function.parameterTypes()),
            binder.bindCondition(call.filter()),
            frame.isRange(),
            bindBound(frame.start(), binder),
            bindBound(frame.end(), binder),
            slot);
    List<WindowScan.Call> calls = getGroup(window, binder).calls;
    WindowScan.Call sharedCall =
        calls.stream()
            .filter(other -> isRepetition(boundCall, other, call.name()))
            .findAny()
            .orElse(null);
    if (sharedCall == null) {
      calls.add(boundCall);
      namesBySlot.put(slot, call.name());
    } else {
      slot = sharedCall.slot();
    }
    return state
        .getCollations()
        .inheritCollation(
            new Leaves.Column(slot, function.resultType(), TypeModifiers.NONE, call.name()),
            arguments);
  }

  private boolean isRepetition(WindowScan.Call call, WindowScan.Call earlierCall, String name) {
    List<Expression> inputs = listInputs(call);
    return name.equals(namesBySlot.get(earlierCall.slot()))
        && call.isRange() == earlierCall.isRange()
        && call.start().kind() == earlierCall.start().kind()
        && call.end().kind() == earlierCall.end().kind()
        && inputs.stream().noneMatch(Expression::isVolatile)
        && state.getEquivalence().isEquivalent(inputs, listInputs(earlierCall));
  }

  private WindowScan.Bound bindBound(Statement.FrameBound bound, ExpressionBinder binder) {
    if (bound.offset() == null) {
      return new WindowScan.Bound(bound.kind(), new Leaves.Constant(0L, SqlType.INT8));
    }
    Expression offset =
        coercions.coerceClause(
            ExpressionBinder.create(state, binder.scope(), "ROWS").bind(bound.offset()),
            SqlType.INT8,
            "ROWS");
    if (offset.getSlots().intersects(binder.scope().namespace().getSlots())) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE, "argument of ROWS must not contain variables");
    }
    return new WindowScan.Bound(bound.kind(), offset);
  }

  private Group getGroup(Statement.Window window, ExpressionBinder binder) {
    List<Sort.Key> keys = new ArrayList<>();
    window
        .partitionBy()
        .forEach(
            key -> keys.add(new Sort.Key(coercions.resolveKey(binder.bind(key)), false, false)));
    window
        .orderBy()
        .forEach(
            item ->
                keys.add(
                    new Sort.Key(
                        coercions.resolveKey(binder.bind(item.expression())),
                        item.isDescending(),
                        item.isNullsFirst())));
    for (Group group : groups) {
      if (group.partitionKeyCount == window.partitionBy().size()
          && state.getEquivalence().isSameOrder(group.keys, keys)) {
        return group;
      }
    }
    groups.add(new Group(keys, window.partitionBy().size(), new ArrayList<>()));
    return groups.getLast();
  }

  List<Expression> listKeys() {
    return groups.stream().flatMap(group -> group.keys.stream()).map(Sort.Key::expression).toList();
  }

  void replaceKeys(UnaryOperator<Sort.Key> change) {
    groups.forEach(group -> group.keys.replaceAll(change));
  }

  /** Returns the keys, arguments and filters of all calls. */
  List<Expression> listInputs() {
    List<Expression> inputs = new ArrayList<>();
    for (Group group : groups) {
      group.keys.forEach(key -> inputs.add(key.expression()));
      for (WindowScan.Call call : group.calls) {
        inputs.addAll(call.arguments());
        inputs.add(call.filter());
      }
    }
    return inputs;
  }

  private static List<Expression> listInputs(WindowScan.Call call) {
    List<Expression> inputs = new ArrayList<>(call.arguments());
    inputs.addAll(List.of(call.filter(), call.start().offset(), call.end().offset()));
    return inputs;
  }

  /** Adds an operator for each group; {@code laterSlots} are those that any later step reads. */
  PlanNode buildOperators(PlanNode input, BitSet laterSlots) {
    state.countChainedOperators(groups.size());
    PlanNode node = input;
    for (Group group : groups) {
      // PostgreSQL evaluates the aggregates of a window after its other functions.
      group.calls.sort(
          Comparator.comparing(
              call ->
                  Aggregates.isAggregate(Objects.requireNonNull(namesBySlot.get(call.slot())))));
      node =
          new WindowScan(
              node,
              group.keys,
              group.partitionKeyCount,
              group.calls,
              laterSlots.stream().toArray());
    }
    return node;
  }
}
