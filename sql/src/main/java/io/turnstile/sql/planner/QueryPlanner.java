package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.ResultCache;
import io.turnstile.sql.executor.SetOperators;
import io.turnstile.sql.executor.StreamingOperators.Distinct;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.ValuesScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves.Column;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.Statement.Alias;
import io.turnstile.sql.parser.Statement.CommonTable;
import io.turnstile.sql.parser.Statement.Delete;
import io.turnstile.sql.parser.Statement.Explain;
import io.turnstile.sql.parser.Statement.Insert;
import io.turnstile.sql.parser.Statement.Query;
import io.turnstile.sql.parser.Statement.QueryBody;
import io.turnstile.sql.parser.Statement.Select;
import io.turnstile.sql.parser.Statement.SelectItem;
import io.turnstile.sql.parser.Statement.SetOperation;
import io.turnstile.sql.parser.Statement.SetOperator;
import io.turnstile.sql.parser.Statement.Update;
import io.turnstile.sql.parser.Statement.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Plans {@code WITH}, {@code VALUES} and set operations, and delegates each {@code SELECT}. */
final class QueryPlanner {
  private static final Select SELECT_ALL =
      new Select(
          false,
          List.of(),
          List.of(new SelectItem(new ExpressionSyntax.Star(null), null)),
          List.of(),
          null,
          List.of(),
          null);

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

  private QueryPlan capture(Supplier<Planned> planning) {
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
      List<CommonTable> commonTables, Scope outerScope, boolean isTopLevel) {
    Map<String, Scope.CommonTable> tables = new HashMap<>();
    var scope = new Scope(outerScope, Namespace.EMPTY, tables);
    for (CommonTable table : commonTables) {
      boolean isModification = !(table.statement() instanceof Query);
      if (tables.containsKey(table.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + table.name() + "\" specified more than once");
      }
      if (isModification && !isTopLevel) {
        throw SqlException.createUnsupported(
            "a data-modifying statement in a WITH clause below the top level");
      }
      QueryPlan query =
          rename(coercions.resolveUnknown(planStatement(table.statement(), scope, false)), table);
      ResultCache cache = state.allocateCache(query.outerSlots());
      tables.put(
          table.name(), new Scope.CommonTable(query, cache, isModification, new AtomicInteger()));
      if (isModification) {
        state
            .getModifications()
            .add(
                new CommonTableScan(
                    table.name(), query, cache, new int[0], () -> false, query.root()));
      }
    }
    return scope;
  }

  private static QueryPlan rename(QueryPlan query, CommonTable table) {
    List<Namespace.Field> fields =
        IntStream.range(0, query.outputs().size())
            .mapToObj(i -> new Namespace.Field(query.columnNames().get(i), query.outputs().get(i)))
            .toList();
    List<String> names =
        Namespace.of(new Alias(table.name(), table.columnNames()), fields).fields().stream()
            .map(Namespace.Field::name)
            .toList();
    return new QueryPlan(
        query.root(), query.outputs(), names, query.outerSlots(), query.isVolatile());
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
              fromBinder.getSubqueryAliases());
    } else if (query.locking() != null) {
      throw SqlException.createUnsupported("FOR UPDATE with VALUES or a set operation");
    } else {
      FromBinder.From from =
          fromBinder.bindQuery(planBody(query.body(), scope), new Alias("", List.of()));
      planner = new SelectPlanner(state, query, SELECT_ALL, from, scope, List.of());
    }
    return new Planned(planner.buildOperators(), planner.getOutputs());
  }

  private QueryPlan planBody(QueryBody body, Scope scope) {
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
          new Column(
              state.allocateSlots(1),
              values.getFirst().type(),
              Coercions.findCommonModifier(values),
              name));
    }
    return columns;
  }

  private Planned planSetOperation(SetOperation operation, Scope scope) {
    String name = operation.operator().name();
    QueryPlan left = planBody(operation.left(), scope);
    QueryPlan right = planBody(operation.right(), scope);
    if (left.outputs().size() != right.outputs().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "each " + name + " query must have the same number of columns");
    }
    List<List<Expression>> outputs =
        List.of(new ArrayList<>(left.outputs()), new ArrayList<>(right.outputs()));
    List<Column> columns = unifyColumns(outputs, left.columnNames(), name);
    List<Expression> keys = List.copyOf(columns);
    PlanNode leftNode =
        new Projection(left.root(), outputs.getFirst(), FromBinder.getSlots(columns));
    PlanNode rightNode =
        new Projection(right.root(), outputs.getLast(), FromBinder.getSlots(columns));
    PlanNode node;
    if (operation.operator() == SetOperator.UNION) {
      node = new SetOperators.Append(leftNode, rightNode);
      node = operation.isAll() ? node : new Distinct(node, keys);
    } else {
      boolean isIntersection = operation.operator() == SetOperator.INTERSECT;
      node =
          new SetOperators.MultisetMatch(
              isIntersection,
              operation.isAll() ? leftNode : new Distinct(leftNode, keys),
              rightNode,
              keys);
    }
    return new Planned(node, new SelectList(keys, left.columnNames()));
  }
}
