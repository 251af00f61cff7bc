package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.CacheReset;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.RecursiveUnion;
import io.turnstile.sql.executor.ResultCache;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.Statement.Query;
import io.turnstile.sql.parser.Statement.SetOperation;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Plans the queries of one {@code WITH} clause. */
final class CommonTablePlanner {
  private final PlanningState state;
  private final Coercions coercions;
  private final QueryPlanner queries;
  private final Map<String, CommonTable> tables = new HashMap<>();
  private final Scope scope;

  private CommonTablePlanner(PlanningState state, Scope outerScope) {
    this.state = state;
    coercions = new Coercions(state);
    queries = new QueryPlanner(state);
    scope = new Scope(outerScope, Namespace.EMPTY, tables);
  }

  /** Returns the scope in which the clause's names are defined. */
  static Scope planClause(
      PlanningState state,
      List<Statement.CommonTable> clause,
      Scope outerScope,
      boolean isTopLevel) {
    var planner = new CommonTablePlanner(state, outerScope);
    Set<String> names = new HashSet<>();
    for (Statement.CommonTable table : clause) {
      if (!names.add(table.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + table.name() + "\" specified more than once");
      }
      if (table.isRecursive()) {
        planner.tables.put(
            table.name(),
            new CommonTable.Unavailable(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a reference to the later WITH query \"" + table.name() + "\" is not supported"));
      }
    }
    clause.forEach(table -> planner.planTable(table, isTopLevel));
    return planner.scope;
  }

  /**
   * Makes each execution of {@code query} compute its volatile, correlated tables again.
   *
   * @param clauseScope the result of {@link #planClause} for that query
   */
  static QueryPlanner.Planned addCacheReset(QueryPlanner.Planned query, Scope clauseScope) {
    List<ResultCache> caches = new ArrayList<>();
    for (CommonTable table : clauseScope.commonTables().values()) {
      if (table instanceof CommonTable.Planned planned && planned.isRecomputed()) {
        caches.add(planned.cache());
      }
    }
    return new QueryPlanner.Planned(CacheReset.of(query.root(), caches), query.outputs());
  }

  private void planTable(Statement.CommonTable table, boolean isTopLevel) {
    boolean isModification = !(table.statement() instanceof Query);
    if (isModification && !isTopLevel) {
      throw SqlException.createUnsupported(
          "a data-modifying statement in a WITH clause below the top level");
    }
    if (table.isRecursive()) {
      tables.put(
          table.name(),
          new CommonTable.Unavailable(
              SqlState.INVALID_RECURSION,
              "recursive query \""
                  + table.name()
                  + "\" does not have the form non-recursive-term UNION [ALL] recursive-term"));
    }
    QueryPlan query =
        table.isRecursive()
                && table.statement() instanceof Query union
                && union.body() instanceof SetOperation operation
                && operation.operator() == Statement.SetOperator.UNION
            ? queries.capture(() -> planUnion(table, union, operation))
            : queries.planStatement(table.statement(), scope, false);
    query = rename(coercions.resolveUnknown(query), table);
    ResultCache cache = state.allocateCache(query.outerSlots());
    tables.put(
        table.name(),
        new CommonTable.Planned(
            query, cache, isModification, new AtomicInteger(), state.getLastQueryHeight()));
    if (isModification) {
      state
          .getModifications()
          .add(
              new CommonTableScan(
                  table.name(), query, cache, new int[0], () -> false, false, query.root()));
    }
  }

  /** Plans a union whose second term can read the rows of its previous iteration. */
  private QueryPlanner.Planned planUnion(
      Statement.CommonTable table, Query union, SetOperation operation) {
    if (!union.orderBy().isEmpty()
        || union.limit() != null
        || union.offset() != null
        || union.locking() != null) {
      throw SqlException.createUnsupported(
          "ORDER BY, LIMIT, OFFSET or FOR UPDATE on a union in WITH RECURSIVE");
    }
    Scope unionScope = planClause(state, union.commonTables(), scope, false);
    QueryPlan initial =
        rename(coercions.resolveUnknown(queries.planBody(operation.left(), unionScope)), table);
    var workingTable =
        new CommonTable.WorkingTable(initial, state.allocateSlots(1), new AtomicInteger());
    tables.put(table.name(), workingTable);
    QueryPlan recursive = queries.planBody(operation.right(), unionScope);
    QueryPlanner.SetInputs inputs = queries.unifyInputs(operation, initial, recursive);
    if (workingTable.scanCount().get() == 0) {
      return addCacheReset(QueryPlanner.combineInputs(operation, inputs), unionScope);
    }
    if (workingTable.scanCount().get() > 1) {
      throw new SqlException(
          SqlState.INVALID_RECURSION,
          "recursive reference to query \"" + table.name() + "\" must not appear more than once");
    }
    for (int i = 0; i < inputs.columns().size(); i++) {
      Expression first = initial.outputs().get(i);
      Expression overall = inputs.columns().get(i);
      if (first.type() != overall.type() || first.typeModifier() != overall.typeModifier()) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                .formatted(
                    table.name(),
                    i + 1,
                    TypeModifiers.formatType(first.type(), first.typeModifier()),
                    overall.type()));
      }
    }
    return addCacheReset(
        new QueryPlanner.Planned(
            new RecursiveUnion(
                inputs.left(),
                inputs.right(),
                inputs.columns(),
                operation.isAll(),
                workingTable.slot()),
            new SelectList(inputs.columns(), initial.columnNames())),
        unionScope);
  }

  private static QueryPlan rename(QueryPlan query, Statement.CommonTable table) {
    List<Namespace.Field> fields =
        IntStream.range(0, query.outputs().size())
            .mapToObj(i -> new Namespace.Field(query.columnNames().get(i), query.outputs().get(i)))
            .toList();
    List<String> names =
        Namespace.of(new Statement.Alias(table.name(), table.columnNames()), fields)
            .fields()
            .stream()
            .map(Namespace.Field::name)
            .toList();
    return new QueryPlan(
        query.root(), query.outputs(), names, query.outerSlots(), query.isVolatile());
  }
}
