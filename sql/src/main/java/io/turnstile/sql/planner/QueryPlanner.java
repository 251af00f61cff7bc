package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.Distinct;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.SetOperators;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.ValuesScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves.Column;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.Statement.Alias;
import io.turnstile.sql.parser.Statement.Delete;
import io.turnstile.sql.parser.Statement.Explain;
import io.turnstile.sql.parser.Statement.Insert;
import io.turnstile.sql.parser.Statement.Query;
import io.turnstile.sql.parser.Statement.QueryBody;
import io.turnstile.sql.parser.Statement.Select;
import io.turnstile.sql.parser.Statement.SetOperation;
import io.turnstile.sql.parser.Statement.SetOperator;
import io.turnstile.sql.parser.Statement.Update;
import io.turnstile.sql.parser.Statement.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Plans {@code WITH}, {@code VALUES} and set operations, and delegates each {@code SELECT}. */
final class QueryPlanner {
  /** The name under which {@code ORDER BY} can refer to {@code VALUES}, as it does in a dump. */
  static final String VALUES_ALIAS = "*VALUES*";

  private static final Select SELECT_ALL = Select.ofAllColumns(List.of());

  /** The inputs of a set operation, which both set the slots of {@code columns}. */
  record SetInputs(PlanNode left, PlanNode right, List<Expression> columns, List<String> names) {}

  /** An operator tree and its output. */
  record Planned(PlanNode root, SelectList outputs) {}

  private final PlanningState state;
  private final Coercions coercions;

  QueryPlanner(PlanningState state) {
    this.state = state;
    this.coercions = new Coercions(state);
  }

  /** Plans a nested query. Its outputs can be untyped, so that the consumer chooses their type. */
  QueryPlan planQuery(Query query, Scope scope) {
    return planStatement(query, scope, false);
  }

  QueryPlan planStatement(Statement statement, Scope scope, boolean isTopLevel) {
    var modifications = new ModificationPlanner(state);
    return capture(
        () ->
            switch (statement) {
              case Query query ->
                  planClauses(query, bindCommonTables(query.commonTables(), scope, isTopLevel));
              case Insert insert ->
                  modifications.planInsert(
                      insert, bindCommonTables(insert.commonTables(), scope, isTopLevel));
              case Update update ->
                  modifications.planUpdate(
                      update, bindCommonTables(update.commonTables(), scope, isTopLevel));
              case Delete delete ->
                  modifications.planDelete(
                      delete, bindCommonTables(delete.commonTables(), scope, isTopLevel));
              case Explain _, SchemaStatement _ ->
                  throw new IllegalArgumentException(statement.getClass() + " has no query plan");
            });
  }

  QueryPlan capture(Supplier<Planned> planning) {
    PlanningState.Captured<Planned> captured = state.capture(planning);
    SelectList outputs = captured.result().outputs;
    return new QueryPlan(
        captured.result().root,
        outputs.expressions(),
        outputs.names(),
        captured.outerSlots(),
        captured.isVolatile());
  }

  private Scope bindCommonTables(
      List<Statement.CommonTable> commonTables, Scope outerScope, boolean isTopLevel) {
    return CommonTablePlanner.planClause(state, commonTables, outerScope, isTopLevel);
  }

  private Planned planClauses(Query query, Scope scope) {
    var fromBinder = new FromBinder(state, scope);
    SelectPlanner planner;
    if (query.body() instanceof Select select) {
      planner =
          new SelectPlanner(
                  state,
                  query,
                  select,
                  fromBinder.bindList(select.from()),
                  scope,
                  fromBinder.getSubqueryAliases())
              .shareVolatileGroupKeys()
              .shareVolatileSortKeys();
    } else if (query.locking() != null) {
      throw SqlException.createUnsupported("FOR UPDATE with VALUES or a set operation");
    } else {
      FromBinder.From from =
          fromBinder.bindQuery(
              planBody(query.body(), scope),
              new Alias(query.body() instanceof Values ? VALUES_ALIAS : "", List.of()));
      planner = new SelectPlanner(state, query, SELECT_ALL, from, scope, List.of());
    }
    return CommonTablePlanner.addCacheReset(
        new Planned(planner.buildOperators(), planner.getOutputs()), scope);
  }

  QueryPlan planBody(QueryBody body, Scope scope) {
    return switch (body) {
      case Query query -> planQuery(query, scope);
      case Select select ->
          planQuery(new Query(List.of(), select, List.of(), null, null, null), scope);
      case Values values -> capture(() -> planValues(values, scope));
      case SetOperation operation -> capture(() -> planSetOperation(operation, scope));
    };
  }

  static void requireEqualLengths(Values values) {
    if (values.rows().stream().anyMatch(row -> row.size() != values.rows().getFirst().size())) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
    }
  }

  private Planned planValues(Values values, Scope scope) {
    requireEqualLengths(values);
    ExpressionBinder binder =
        ExpressionBinder.create(state, scope.enter(Namespace.EMPTY), "VALUES");
    List<List<Expression>> rows =
        values.rows().stream()
            .<List<Expression>>map(row -> new ArrayList<>(binder.bindAll(row)))
            .toList();
    List<String> names =
        IntStream.rangeClosed(1, rows.getFirst().size()).mapToObj(i -> "column" + i).toList();
    List<Column> columns = unifyColumns(rows, names, "VALUES");
    return new Planned(
        new ValuesScan(rows, FromBinder.getSlots(columns)),
        new SelectList(List.copyOf(columns), names));
  }

  /** Converts each column of {@code rows} to its common type in place, and allocates its slot. */
  private List<Column> unifyColumns(
      List<List<Expression>> rows, List<String> names, String constructName) {
    List<Column> columns = new ArrayList<>();
    for (String name : names) {
      int index = columns.size();
      List<Expression> values =
          coercions.coerceToCommonType(
              rows.stream().map(row -> row.get(index)).toList(), constructName);
      for (int i = 0; i < rows.size(); i++) {
        rows.get(i).set(index, values.get(i));
      }
      columns.add(
          state
              .getCollations()
              .setImplicit(
                  new Column(
                      state.allocateSlots(1),
                      values.getFirst().type(),
                      Coercions.findCommonModifier(values),
                      name),
                  state.getCollations().findCollation(values)));
      values.forEach(value -> state.recordColumnValue(columns.getLast().slot(), value));
    }
    return columns;
  }

  private Planned planSetOperation(SetOperation operation, Scope scope) {
    return combineInputs(
        operation,
        unifyInputs(
            operation, planBody(operation.left(), scope), planBody(operation.right(), scope)));
  }

  SetInputs unifyInputs(SetOperation operation, QueryPlan left, QueryPlan right) {
    String name = operation.operator().name();
    if (left.outputs().size() != right.outputs().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "each " + name + " query must have the same number of columns");
    }
    List<List<Expression>> outputs =
        List.of(new ArrayList<>(left.outputs()), new ArrayList<>(right.outputs()));
    List<Column> columns = unifyColumns(outputs, left.columnNames(), name);
    if (operation.operator() != SetOperator.UNION || !operation.isAll()) {
      columns.forEach(Coercions::requireComparable);
    }
    int[] slots = FromBinder.getSlots(columns);
    return new SetInputs(
        new Projection(left.root(), outputs.getFirst(), slots),
        new Projection(right.root(), outputs.getLast(), slots),
        List.copyOf(columns),
        left.columnNames());
  }

  static Planned combineInputs(SetOperation operation, SetInputs inputs) {
    List<Expression> keys = inputs.columns;
    int[] slots = SetOperators.getSlots(keys);
    PlanNode node;
    if (operation.operator() == SetOperator.UNION) {
      node = new SetOperators.Append(inputs.left, inputs.right);
      node = operation.isAll() ? node : new Distinct(node, keys, slots);
    } else {
      boolean isIntersection = operation.operator() == SetOperator.INTERSECT;
      node =
          new SetOperators.MultisetMatch(
              isIntersection,
              operation.isAll() ? inputs.left : new Distinct(inputs.left, keys, slots),
              inputs.right,
              keys);
    }
    return new Planned(node, new SelectList(keys, inputs.names));
  }
}
