package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.Aggregation;
import io.turnstile.sql.executor.Distinct;
import io.turnstile.sql.executor.FunctionScan;
import io.turnstile.sql.executor.LockRows;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.SharedScan;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.FinalEvaluation;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.NestedLoop;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves.Column;
import io.turnstile.sql.expression.Leaves.Constant;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Statement.Query;
import io.turnstile.sql.parser.Statement.Select;
import io.turnstile.sql.parser.Statement.SortItem;
import io.turnstile.sql.parser.Statement.WaitPolicy;
import io.turnstile.sql.planner.Relation.JoinTree;
import io.turnstile.sql.type.CancellationChecks;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one {@code SELECT}: joins, grouping, set-returning functions, {@code DISTINCT}, sorting,
 * locking and {@code LIMIT}, in this order. All clauses are bound before any operator is built,
 * because a scan decodes only the columns that they use.
 */
final class SelectPlanner {
  private final PlanningState state;
  private final Coercions coercions;
  private final Query query;
  private final Select select;
  private final Scope scope;
  private final JoinTree fromTree;
  private final JoinTree tree;
  private final List<Aggregation.Aggregate> aggregates = new ArrayList<>();
  private final Map<Integer, FunctionScan.SetFunction> setFunctions = new LinkedHashMap<>();
  private final WindowPlanner windows;
  private final ExpressionBinder outputBinder;
  private final SelectList outputs;
  private final List<Expression> having;
  private final List<Sort.Key> sortKeys = new ArrayList<>();
  private final List<Expression> groupKeys = new ArrayList<>();
  private final List<Expression> distinctKeys = new ArrayList<>();
  private final int[] lockedKeySlots;

  /** The keys that {@link #shareVolatileGroupKeys} has replaced with columns. */
  private final List<PlanningState.VolatileKey> sharedGroupKeys = new ArrayList<>();

  /** The keys whose columns {@link #shareVolatileSortKeys} has put into other items. */
  private final List<PlanningState.VolatileKey> sharedSortKeys;

  SelectPlanner(
      PlanningState state,
      Query query,
      Select select,
      FromBinder.From from,
      Scope outerScope,
      List<String> subqueryAliases) {
    this(
        state,
        query,
        select,
        from.tree(),
        outerScope.enter(from.namespace()),
        subqueryAliases,
        List.of(),
        new BitSet());
  }

  private SelectPlanner(
      PlanningState state,
      Query query,
      Select select,
      JoinTree fromTree,
      Scope scope,
      List<String> subqueryAliases,
      List<PlanningState.VolatileKey> sharedSortKeys,
      BitSet sharingItemIndexes) {
    this.sharedSortKeys = sharedSortKeys;
    this.state = state;
    this.fromTree = fromTree;
    this.coercions = new Coercions(state);
    this.query = query;
    this.select = select;
    this.scope = scope;
    windows = new WindowPlanner(state, select.windows());
    outputBinder =
        new ExpressionBinder(state, scope, "SELECT", false, aggregates, setFunctions, windows);
    outputs =
        SelectList.bind(
            outputBinder,
            select.items(),
            index ->
                state.putVolatileSortKeys(
                    scope, sharingItemIndexes.get(index) ? sharedSortKeys : List.of()));
    state.putVolatileSortKeys(scope, List.of());
    tree =
        fromTree.filter(
            ExpressionBinder.create(state, scope, "WHERE").bindConjuncts(select.where()));
    having = outputBinder.withAggregatesOnly("HAVING").bindConjuncts(select.having());
    for (SortItem item : query.orderBy()) {
      sortKeys.add(
          new Sort.Key(
              bindKey(item.expression(), "ORDER BY"), item.isDescending(), item.isNullsFirst()));
    }
    select.groupBy().forEach(key -> groupKeys.add(bindGroupKey(key)));
    bindDistinct();
    lockedKeySlots =
        query.locking() == null
            ? new int[0]
            : LockingClauses.bindLocking(
                state,
                scope,
                tree,
                query.locking(),
                !isGrouped() && !select.isDistinct() && setFunctions.isEmpty() && windows.isEmpty(),
                subqueryAliases);
  }

  /**
   * Returns this planner, unless a volatile key of {@code GROUP BY} recurs inside an expression or
   * in {@code HAVING}. Then binds the clauses again, so that they read the key's value for the
   * group.
   */
  SelectPlanner shareVolatileGroupKeys() {
    List<Expression> volatileKeys = groupKeys.stream().filter(Expression::isVolatile).toList();
    if (volatileKeys.isEmpty()
        || state.getViewAnalyzer().isPresent()
        || Stream.concat(
                Stream.concat(
                    having.stream(), aggregates.stream().flatMap(GroupingPlanner::streamInputs)),
                listFinalExpressions().stream()
                    .flatMap(expression -> expression.operands().stream()))
            .noneMatch(expression -> containsAnyKey(expression, volatileKeys))) {
      return this;
    }
    List<PlanningState.VolatileKey> keys = allocateKeyColumns(volatileKeys);
    state.putVolatileGroupKeys(scope, keys);
    return bindAgain(keys, List.of(), new BitSet());
  }

  /**
   * Like {@link #shareVolatileGroupKeys}, for a volatile key of a sort or a window that recurs
   * inside an item which is evaluated after that.
   */
  SelectPlanner shareVolatileSortKeys() {
    List<Expression> keys = new ArrayList<>(windows.listKeys());
    keys.addAll(sortKeys.isEmpty() ? List.of() : getKeys());
    keys.removeIf(key -> !key.isVolatile());
    if (keys.isEmpty() || state.getViewAnalyzer().isPresent()) {
      return this;
    }
    List<Expression> keyItems =
        listProjectedKeys(Stream.concat(windows.listKeys().stream(), getKeys().stream()).toList());
    var itemIndexes = new BitSet();
    for (int i = 0; i < outputs.expressions().size(); i++) {
      Expression item = outputs.expressions().get(i);
      itemIndexes.set(
          i,
          indexOfInstance(keyItems, item) < 0
              && item.operands().stream().anyMatch(operand -> containsAnyKey(operand, keys)));
    }
    return itemIndexes.isEmpty()
        ? this
        : bindAgain(sharedGroupKeys, allocateKeyColumns(keys), itemIndexes);
  }

  private List<PlanningState.VolatileKey> allocateKeyColumns(List<Expression> volatileKeys) {
    List<PlanningState.VolatileKey> keys = new ArrayList<>();
    for (Expression key : volatileKeys) {
      if (keys.stream()
          .noneMatch(other -> state.getEquivalence().isEquivalent(other.expression(), key))) {
        keys.add(new PlanningState.VolatileKey(key, state.allocateColumn(key, key.format())));
      }
    }
    return keys;
  }

  private SelectPlanner bindAgain(
      List<PlanningState.VolatileKey> newGroupKeys,
      List<PlanningState.VolatileKey> newSortKeys,
      BitSet sharingItemIndexes) {
    var planner =
        new SelectPlanner(
            state, query, select, fromTree, scope, List.of(), newSortKeys, sharingItemIndexes);
    planner.groupKeys.replaceAll(key -> state.replaceVolatileGroupKey(scope, key));
    planner.sharedGroupKeys.addAll(newGroupKeys);
    return planner;
  }

  private boolean containsAnyKey(Expression expression, List<Expression> keys) {
    return state.getEquivalence().containsEquivalent(keys, expression)
        || expression.operands().stream().anyMatch(operand -> containsAnyKey(operand, keys));
  }

  SelectList getOutputs() {
    return outputs;
  }

  private Expression bindKey(ExpressionSyntax syntax, String clauseName) {
    int index = outputs.findItem(state, syntax, clauseName);
    return index >= 0 ? resolveOutput(index) : coercions.resolveKey(outputBinder.bind(syntax));
  }

  private Expression resolveOutput(int index) {
    outputs.expressions().set(index, coercions.resolveKey(outputs.expressions().get(index)));
    return outputs.expressions().get(index);
  }

  private Expression bindGroupKey(ExpressionSyntax syntax) {
    boolean isInputColumn =
        syntax instanceof ExpressionSyntax.ColumnReference column
            && column.tableName() == null
            && Namespace.findField(scope.namespace().fields(), column.columnName()) != null;
    int index = isInputColumn ? -1 : outputs.findItem(state, syntax, "GROUP BY");
    Expression key =
        index >= 0
            ? resolveOutput(index)
            : coercions.resolveKey(ExpressionBinder.create(state, scope, "GROUP BY").bind(syntax));
    BitSet slots = key.getSlots();
    if (aggregates.stream().anyMatch(aggregate -> slots.get(aggregate.slot()))) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
    }
    if (windows.getResultSlots().intersects(slots)) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
    }
    if (setFunctions.keySet().stream().anyMatch(slots::get)) {
      throw SqlException.createUnsupported("a set-returning function in GROUP BY");
    }
    return key;
  }

  private void bindDistinct() {
    if (!select.distinctOn().isEmpty()) {
      select.distinctOn().forEach(key -> distinctKeys.add(bindKey(key, "DISTINCT ON")));
      List<Expression> leadingKeys =
          sortKeys.stream()
              .map(Sort.Key::expression)
              .takeWhile(key -> state.getEquivalence().containsEquivalent(distinctKeys, key))
              .toList();
      if (leadingKeys.size() < sortKeys.size()
          && !distinctKeys.stream()
              .allMatch(key -> state.getEquivalence().containsEquivalent(leadingKeys, key))) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    } else if (select.isDistinct()) {
      IntStream.range(0, outputs.names().size()).forEach(i -> distinctKeys.add(resolveOutput(i)));
      if (!sortKeys.stream()
          .allMatch(
              key -> state.getEquivalence().containsEquivalent(distinctKeys, key.expression()))) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
    }
  }

  private boolean isGrouped() {
    return !groupKeys.isEmpty() || !aggregates.isEmpty() || select.having() != null;
  }

  PlanNode buildOperators() {
    Expression limit = bindRowCount(query.limit(), "LIMIT");
    Expression offset = bindRowCount(query.offset(), "OFFSET");
    int rowBoundSlot =
        query.limit() == null && query.offset() == null ? -1 : state.allocateSlots(1);
    PlanNode node;
    boolean isOrdered = false;
    if (isGrouped()) {
      boolean hasVolatileKey =
          !sharedGroupKeys.isEmpty() || groupKeys.stream().anyMatch(Expression::isVolatile);
      var grouping = new GroupingPlanner(state, tree, groupKeys, having, aggregates);
      Aggregation aggregation =
          buildAggregation(
              grouping.planInput(hasVolatileKey ? List.of() : grouping.listKeyConditions()));
      PlanNode groups = Filter.of(aggregation, having);
      if (!hasVolatileKey) {
        state.putFilterPlanner(
            groups, conditions -> grouping.planFilteredGroups(groups, aggregation, conditions));
      }
      node = groups;
    } else {
      JoinPlanner.Result joins =
          JoinPlanner.planJoins(
              state, tree, windows.isEmpty() ? sortKeys : List.of(), query.limit() != null);
      node = joins.node();
      if (sortKeys.isEmpty()
          && Stream.concat(tree.conjuncts().stream(), outputs.expressions().stream())
              .noneMatch(Expression::isVolatile)) {
        state.putJoinTree(node, tree);
      }
      isOrdered = joins.isOrdered() && setFunctions.isEmpty() && windows.isEmpty();
      // If the rows are ordered without a sort, the keys before a volatile one are unique.
      List<Sort.Key> order =
          isOrdered
              ? sortKeys.stream().takeWhile(key -> !key.expression().isVolatile()).toList()
              : List.of();
      state.putFilterPlanner(node, conditions -> planFilteredJoins(conditions, order));
    }
    if (!windows.isEmpty()) {
      node = projectVolatileKeys(node, windows.listKeys());
      node = windows.buildOperators(node, collectSlots(listFinalExpressions().stream()));
    }
    boolean hasVolatileOrder = sortKeys.stream().anyMatch(key -> key.expression().isVolatile());
    List<Sort.Key> unprojectedSortKeys = List.copyOf(sortKeys);
    boolean isDistinctOn = !select.distinctOn().isEmpty();
    // As in PostgreSQL, ORDER BY postpones the set-returning functions that no key uses.
    boolean areSetFunctionsLast =
        (isDistinctOn
                || (!setFunctions.isEmpty()
                    && listFinalExpressions().stream().anyMatch(Expression::isVolatile)))
            && !sortKeys.isEmpty()
            && setFunctions.keySet().stream().noneMatch(collectSlots(getKeys().stream())::get);
    List<Expression> keys = new ArrayList<>(getKeys());
    if (isDistinctOn && sortKeys.isEmpty()) {
      keys.addAll(outputs.expressions());
    }
    node =
        projectVolatileKeys(
            areSetFunctionsLast
                ? node
                : expandSetFunctions(
                    node, keys.isEmpty() ? outputs.expressions() : listProjectedKeys(keys)),
            keys);

    BitSet laterSlots =
        collectSlots(Stream.concat(outputs.expressions().stream(), distinctKeys.stream()));
    Arrays.stream(lockedKeySlots).forEach(laterSlots::set);
    setFunctions
        .values()
        .forEach(function -> laterSlots.or(collectSlots(function.arguments().stream())));
    if (select.isDistinct() && !isDistinctOn) {
      node = new Distinct(node, distinctKeys, laterSlots.stream().toArray());
    }
    WaitPolicy waitPolicy =
        query.locking() == null ? WaitPolicy.WAIT : query.locking().waitPolicy();
    if (!sortKeys.isEmpty() && !isOrdered) {
      boolean isFilteredLater =
          isDistinctOn || areSetFunctionsLast || waitPolicy == WaitPolicy.SKIP_LOCKED;
      node =
          new Sort(
              node, sortKeys, laterSlots.stream().toArray(), isFilteredLater ? -1 : rowBoundSlot);
    }
    if (isDistinctOn) {
      node = new Distinct(node, distinctKeys, laterSlots.stream().toArray());
    }
    if (areSetFunctionsLast) {
      node = expandSetFunctions(node, outputs.expressions());
    }
    if (lockedKeySlots.length > 0) {
      node =
          new LockRows(
              node,
              Objects.requireNonNull(query.locking()),
              lockedKeySlots,
              laterSlots.stream().toArray(),
              rowBoundSlot,
              hasVolatileOrder || LockingClauses.containsVolatileCall(tree),
              LockingClauses.planPhantomCheck(tree, unprojectedSortKeys),
              new AtomicInteger(),
              SharedScan.tryCreate(node, Immutability::isImmutable));
    }
    if (query.offset() != null) {
      node = projectVolatileOutputs(node);
    }
    return rowBoundSlot < 0 ? node : new Limit(node, limit, offset, rowBoundSlot);
  }

  /** Sorts the rows if {@code conditions} select an index that does not have the {@code order}. */
  private PlanNode planFilteredJoins(List<Expression> conditions, List<Sort.Key> order) {
    JoinPlanner.Result joins = JoinPlanner.planJoins(state, tree.filter(conditions), order, false);
    return order.isEmpty() || joins.isOrdered()
        ? joins.node()
        : new Sort(joins.node(), order, state.retainUsed(tree.getSlots()), -1);
  }

  private List<Expression> getKeys() {
    return Stream.concat(distinctKeys.stream(), sortKeys.stream().map(Sort.Key::expression))
        .toList();
  }

  /**
   * Adds the rows of the set-returning functions. Unless one of those is inside an expression,
   * PostgreSQL evaluates the {@code adjacentItems} once more before it finds the end of their rows.
   */
  private PlanNode expandSetFunctions(PlanNode input, List<Expression> adjacentItems) {
    int[] slots = setFunctions.keySet().stream().mapToInt(Integer::intValue).toArray();
    if (slots.length == 0) {
      return input;
    }
    PlanNode scan = new FunctionScan(List.copyOf(setFunctions.values()), slots, -1);
    List<Expression> volatileItems = adjacentItems.stream().filter(Expression::isVolatile).toList();
    BitSet nestedSlots =
        collectSlots(
            Stream.concat(outputs.expressions().stream(), getKeys().stream())
                .filter(item -> !(item instanceof Column)));
    return new NestedLoop(
        input,
        volatileItems.isEmpty() || Arrays.stream(slots).anyMatch(nestedSlots::get)
            ? scan
            : new FinalEvaluation(scan, volatileItems));
  }

  /** Makes calls such as {@code nextval} take effect for the rows that {@code OFFSET} skips too. */
  private PlanNode projectVolatileOutputs(PlanNode input) {
    PlanNode node = input;
    for (int i = 0; i < outputs.expressions().size(); i++) {
      Expression output = outputs.expressions().get(i);
      if (output.isVolatile()) {
        Column column = state.allocateColumn(output, output.format());
        outputs.expressions().set(i, column);
        node = new Projection(node, List.of(output), new int[] {column.slot()});
        state.countChainedOperators(1);
      }
    }
    return node;
  }

  private Expression bindRowCount(@Nullable ExpressionSyntax syntax, String clauseName) {
    if (syntax == null) {
      return new Constant(null, SqlType.INT8);
    }
    Expression count =
        coercions.coerceClause(
            ExpressionBinder.create(state, scope, clauseName).bind(syntax),
            SqlType.INT8,
            clauseName);
    if (count.getSlots().intersects(tree.getSlots())) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "argument of " + clauseName + " must not contain variables");
    }
    return count;
  }

  /** Returns the expressions that are evaluated after grouping and {@code HAVING}. */
  private List<Expression> listFinalExpressions() {
    List<Expression> expressions = new ArrayList<>(outputs.expressions());
    expressions.addAll(getKeys());
    expressions.addAll(windows.listInputs());
    setFunctions.values().forEach(function -> expressions.addAll(function.arguments()));
    return expressions;
  }

  static boolean containsSubquery(Expression expression) {
    return expression instanceof SubqueryExpressions.Subplan
        || expression.operands().stream().anyMatch(SelectPlanner::containsSubquery);
  }

  private Aggregation buildAggregation(PlanNode rows) {
    PlanNode input = rows;
    for (PlanningState.VolatileKey key : sharedGroupKeys) {
      input = new Projection(input, List.of(key.expression()), new int[] {key.column().slot()});
    }
    input = projectVolatileKeys(input, List.copyOf(groupKeys));
    List<Expression> laterExpressions = listFinalExpressions();
    laterExpressions.addAll(having);
    laterExpressions.forEach(new GroupingValidator(state, tree, groupKeys)::validate);
    BitSet carriedSlots = collectSlots(laterExpressions.stream());
    aggregates.forEach(aggregate -> carriedSlots.clear(aggregate.slot()));
    setFunctions.keySet().forEach(carriedSlots::clear);
    return new Aggregation(input, groupKeys, carriedSlots.stream().toArray(), aggregates);
  }

  /**
   * Evaluates each volatile key once for each row, and makes every clause use that value. As in
   * PostgreSQL, the items of the select list come first, and two that are keys have separate
   * values.
   */
  private PlanNode projectVolatileKeys(PlanNode input, List<Expression> keys) {
    List<Expression> projectedKeys = listProjectedKeys(keys);
    if (projectedKeys.isEmpty()) {
      return input;
    }
    List<Column> columns = new ArrayList<>();
    for (Expression key : projectedKeys) {
      columns.add(
          sharedSortKeys.stream()
              .filter(shared -> state.getEquivalence().isEquivalent(shared.expression(), key))
              .map(PlanningState.VolatileKey::column)
              .filter(column -> !columns.contains(column))
              .findAny()
              .orElseGet(() -> state.allocateColumn(key, key.format())));
    }
    UnaryOperator<Expression> substitution =
        expression -> {
          int index = indexOfInstance(projectedKeys, expression);
          for (int i = 0; index < 0 && i < projectedKeys.size(); i++) {
            index = state.getEquivalence().isEquivalent(expression, projectedKeys.get(i)) ? i : -1;
          }
          return index < 0 ? expression : columns.get(index);
        };
    outputs.expressions().replaceAll(substitution);
    groupKeys.replaceAll(substitution);
    distinctKeys.replaceAll(substitution);
    UnaryOperator<Sort.Key> keySubstitution =
        key ->
            new Sort.Key(
                substitution.apply(key.expression()), key.isDescending(), key.isNullsFirst());
    sortKeys.replaceAll(keySubstitution);
    windows.replaceKeys(keySubstitution);
    return new Projection(input, projectedKeys, FromBinder.getSlots(columns));
  }

  /** Returns the instance that computes each of the volatile {@code keys}. */
  private List<Expression> listProjectedKeys(List<Expression> keys) {
    List<Expression> projectedKeys = new ArrayList<>();
    List<Expression> volatileKeys = keys.stream().filter(Expression::isVolatile).toList();
    for (Expression output : outputs.expressions()) {
      // A key that is written as an expression means the first equal item.
      if (volatileKeys.stream()
          .anyMatch(
              key ->
                  indexOfInstance(outputs.expressions(), key) >= 0
                      ? indexOfInstance(List.of(output), key) >= 0
                      : state.getEquivalence().isEquivalent(key, output)
                          && !state.getEquivalence().containsEquivalent(projectedKeys, key))) {
        projectedKeys.add(output);
      }
    }
    for (Expression key : volatileKeys) {
      if (!state.getEquivalence().containsEquivalent(projectedKeys, key)) {
        projectedKeys.add(key);
      }
    }
    return projectedKeys;
  }

  /** Unlike {@link List#indexOf}, distinguishes two calls that are written alike. */
  @SuppressWarnings("ReferenceEquality")
  private static int indexOfInstance(List<Expression> expressions, Expression expression) {
    CancellationChecks.checkIfLong(expressions.size());
    return IntStream.range(0, expressions.size())
        .filter(i -> expressions.get(i) == expression)
        .findFirst()
        .orElse(-1);
  }

  static BitSet collectSlots(Stream<Expression> expressions) {
    var slots = new BitSet();
    expressions.forEach(expression -> expression.collectSlots(slots));
    return slots;
  }
}
