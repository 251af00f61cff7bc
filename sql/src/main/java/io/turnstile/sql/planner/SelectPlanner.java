package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.executor.Aggregation;
import io.turnstile.sql.executor.Distinct;
import io.turnstile.sql.executor.FunctionScan;
import io.turnstile.sql.executor.GuardedScan;
import io.turnstile.sql.executor.Guards;
import io.turnstile.sql.executor.HashLookup;
import io.turnstile.sql.executor.LockRows;
import io.turnstile.sql.executor.PhantomCheck;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.SharedScan;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.FinalEvaluation;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.NestedLoop;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.StreamingOperators.PushedCondition;
import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves.Column;
import io.turnstile.sql.expression.Leaves.Constant;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Statement.Locking;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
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
        query.locking() == null ? new int[0] : bindLocking(query.locking(), subqueryAliases);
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
                    having.stream(), aggregates.stream().flatMap(SelectPlanner::streamInputs)),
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
      if (keys.stream().noneMatch(other -> state.isEquivalent(other.expression(), key))) {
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

  private static Stream<Expression> streamInputs(Aggregation.Aggregate aggregate) {
    return Stream.concat(
        Stream.concat(aggregate.arguments().stream(), Stream.of(aggregate.filter())),
        aggregate.orderBy().stream().map(Sort.Key::expression));
  }

  private boolean containsAnyKey(Expression expression, List<Expression> keys) {
    return containsEquivalent(keys, expression)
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
              .takeWhile(key -> containsEquivalent(distinctKeys, key))
              .toList();
      if (leadingKeys.size() < sortKeys.size()
          && !distinctKeys.stream().allMatch(key -> containsEquivalent(leadingKeys, key))) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    } else if (select.isDistinct()) {
      IntStream.range(0, outputs.names().size()).forEach(i -> distinctKeys.add(resolveOutput(i)));
      if (!sortKeys.stream().allMatch(key -> containsEquivalent(distinctKeys, key.expression()))) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
    }
  }

  private boolean containsEquivalent(List<Expression> expressions, Expression expression) {
    return expressions.stream().anyMatch(other -> state.isEquivalent(other, expression));
  }

  private boolean isGrouped() {
    return !groupKeys.isEmpty() || !aggregates.isEmpty() || select.having() != null;
  }

  private int[] bindLocking(Locking locking, List<String> subqueryAliases) {
    // A second execution could lock other rows.
    state.recordVolatileCall();
    List<String> names = locking.tableNames();
    Predicate<String> isLocked = name -> names.isEmpty() || names.contains(name);
    if (isGrouped()
        || select.isDistinct()
        || !setFunctions.isEmpty()
        || !windows.isEmpty()
        || subqueryAliases.stream().anyMatch(isLocked)) {
      throw SqlException.createUnsupported(
          "FOR UPDATE with grouping, DISTINCT, a window or set-returning function, a view or a subquery in FROM");
    }
    List<TableSource> tables =
        tree.getTables(true).stream().filter(table -> isLocked.test(table.getAlias())).toList();
    for (String name : names) {
      if (tables.stream().noneMatch(table -> table.getAlias().equals(name))) {
        throw scope.namespace().hasTable(name)
            ? SqlException.createUnsupported("FOR UPDATE of a function or WITH query")
            : new SqlException(
                SqlState.UNDEFINED_TABLE,
                "relation \"" + name + "\" in FOR UPDATE clause not found in FROM clause");
      }
    }
    if (!tree.getTables(false).containsAll(tables)) {
      throw SqlException.createUnsupported("FOR UPDATE on the nullable side of an outer join");
    }
    if (locking.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      if (tables.size() > 1) {
        throw SqlException.createUnsupported("SKIP LOCKED on more than one table");
      }
      tables.forEach(TableSource::disableTracking);
    }
    tables.forEach(
        table -> state.getRequirements().addUse(table.getTable(), Privilege.UPDATE, List.of()));
    return tables.stream().mapToInt(TableSource::useKeySlot).toArray();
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
      Aggregation aggregation = buildAggregation(hasVolatileKey ? List.of() : listKeyConditions());
      PlanNode groups = Filter.of(aggregation, having);
      if (!hasVolatileKey) {
        state.putFilterPlanner(
            groups, conditions -> planFilteredGroups(groups, aggregation, conditions));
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
              hasVolatileOrder || containsVolatileCall(tree),
              planPhantomCheck(),
              new AtomicInteger(),
              SharedScan.tryCreate(node, Immutability::isImmutable));
    }
    if (query.offset() != null) {
      node = projectVolatileOutputs(node);
    }
    return rowBoundSlot < 0 ? node : new Limit(node, limit, offset, rowBoundSlot);
  }

  /** Returns empty unless the query has {@code SKIP LOCKED}. */
  private Optional<PhantomCheck> planPhantomCheck() {
    return tree.getTables(false).stream()
        .filter(table -> !table.isTracked())
        .findAny()
        .map(
            table ->
                new PhantomCheck(
                    table.createOutput(),
                    tree.conjuncts().stream()
                        .filter(
                            conjunct ->
                                !conjunct.isVolatile() && !Immutability.readsTables(conjunct))
                        .filter(
                            conjunct ->
                                conjunct.getSlots().stream().allMatch(table.getSlots()::get))
                        .toList()));
  }

  private static boolean containsVolatileCall(JoinTree tree) {
    return tree.conjuncts().stream().anyMatch(Expression::isVolatile)
        || tree.relations().stream()
            .anyMatch(
                relation ->
                    relation instanceof Relation.OuterJoined(JoinTree inner)
                        ? containsVolatileCall(inner)
                        : JoinRewriter.containsVolatileQuery(relation));
  }

  /** If the grouping has side effects, the {@code conditions} on its keys also precede them. */
  private PlanNode planFilteredGroups(
      PlanNode groups, Aggregation aggregation, List<Expression> conditions) {
    if (!hasEffects(new JoinTree(tree.relations(), listGroupingInputs()))) {
      return Filter.of(addGroupLookup(groups, aggregation, conditions), conditions);
    }
    List<Expression> keyConditions =
        conditions.stream()
            .filter(condition -> !condition.getSlots().isEmpty())
            .filter(condition -> JoinRewriter.readsOnlyKeys(state, condition, groupKeys))
            .toList();
    if (keyConditions.isEmpty()) {
      return Filter.of(groups, conditions);
    }
    PlanNode input = Filter.of(planFilteredJoins(keyConditions, List.of()), listKeyConditions());
    return Filter.of(
        Filter.of(
            new Aggregation(
                input, aggregation.keys(), aggregation.carriedSlots(), aggregation.aggregates()),
            having),
        conditions);
  }

  /** Returns the expressions that are evaluated up to and including {@code HAVING}. */
  private List<Expression> listGroupingInputs() {
    List<Expression> inputs = new ArrayList<>(tree.conjuncts());
    inputs.addAll(groupKeys);
    inputs.addAll(having);
    aggregates.stream().flatMap(SelectPlanner::streamInputs).forEach(inputs::add);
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
    BitSet outerSlots = collectSlots(listGroupingInputs().stream());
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

  /**
   * Returns the non-volatile conjuncts of {@code HAVING} without an aggregate or subquery. As in
   * PostgreSQL, they exclude a row before the arguments of aggregates are evaluated.
   */
  private List<Expression> listKeyConditions() {
    var aggregateSlots = new BitSet();
    aggregates.forEach(aggregate -> aggregateSlots.set(aggregate.slot()));
    return having.stream()
        .flatMap(SelectPlanner::splitNegatedDisjunction)
        .filter(conjunct -> !conjunct.isVolatile() && !containsSubquery(conjunct))
        .filter(conjunct -> !conjunct.getSlots().intersects(aggregateSlots))
        .map(PushedCondition::of)
        .toList();
  }

  /** Turns {@code NOT (a OR b)} into the conjuncts {@code NOT a} and {@code NOT b}. */
  private static Stream<Expression> splitNegatedDisjunction(Expression condition) {
    return condition instanceof Predicates.Negation(Predicates.Junction junction)
            && !junction.isAnd()
        ? junction.operands().stream()
            .map(Predicates.Negation::new)
            .flatMap(SelectPlanner::splitNegatedDisjunction)
        : Stream.of(condition);
  }

  static boolean containsSubquery(Expression expression) {
    return expression instanceof SubqueryExpressions.Subplan
        || expression.operands().stream().anyMatch(SelectPlanner::containsSubquery);
  }

  private Aggregation buildAggregation(List<Expression> keyConditions) {
    PlanNode input = Filter.of(planAggregationInput(), keyConditions);
    if (!hasEffects(tree)) {
      input = GuardedScan.of(input, keyConditions, tree.getSlots());
    }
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
              .filter(shared -> state.isEquivalent(shared.expression(), key))
              .map(PlanningState.VolatileKey::column)
              .filter(column -> !columns.contains(column))
              .findAny()
              .orElseGet(() -> state.allocateColumn(key, key.format())));
    }
    UnaryOperator<Expression> substitution =
        expression -> {
          int index = indexOfInstance(projectedKeys, expression);
          for (int i = 0; index < 0 && i < projectedKeys.size(); i++) {
            index = state.isEquivalent(expression, projectedKeys.get(i)) ? i : -1;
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
                      : state.isEquivalent(key, output)
                          && !containsEquivalent(projectedKeys, key))) {
        projectedKeys.add(output);
      }
    }
    for (Expression key : volatileKeys) {
      if (!containsEquivalent(projectedKeys, key)) {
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

  private static BitSet collectSlots(Stream<Expression> expressions) {
    var slots = new BitSet();
    expressions.forEach(expression -> expression.collectSlots(slots));
    return slots;
  }
}
