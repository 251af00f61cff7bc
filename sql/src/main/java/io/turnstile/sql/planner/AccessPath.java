package io.turnstile.sql.planner;

import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.executor.KeyConditions;
import io.turnstile.sql.executor.KeyConditions.Bound;
import io.turnstile.sql.executor.KeyConditions.Equality;
import io.turnstile.sql.executor.KeyConditions.PrefixComponent;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.executor.TableScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.LikePrefix;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.expression.Predicates.ComparisonOperator;
import io.turnstile.sql.planner.ScanEstimator.Component;
import io.turnstile.sql.planner.ScanEstimator.Estimate;
import io.turnstile.sql.type.CancellationChecks;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A way to read a table through one index. Without statistics, the estimates assume a table of
 * {@link #TABLE_ROW_COUNT} rows.
 */
final class AccessPath implements ScanPath {
  static final double TABLE_ROW_COUNT = 100_000;

  /**
   * The share of a scan that a {@code LIMIT} is assumed to read if the scan has the right order.
   */
  static final double LIMITED_FRACTION = 0.05;

  private static final double EQUALITY_SELECTIVITY = 0.01;
  private static final double JOIN_SELECTIVITY = 0.0001;
  private static final double SEEK_COST = 4;

  /** A full scan conflicts with every write, so it replaces only a scan of at least this share. */
  private static final double MIN_FULL_SCAN_FRACTION = 0.5;

  private final PlanningState state;
  private final TableSource source;
  private final IndexCodec index;
  private final BitSet tableSlots;
  private final List<Expression> keys;
  private final List<Equality> equalities = new ArrayList<>();
  private final List<PrefixComponent> prefixComponents = new ArrayList<>();
  private final List<Component> components = new ArrayList<>();
  private final List<Bound> bounds = new ArrayList<>();

  /** The conditions that the index serves: one for each equality, then those of the bounds. */
  private final List<Expression> indexConditions = new ArrayList<>();

  /** The slots of the columns that have the same value in every row of the scan. */
  private final BitSet constantSlots = new BitSet();

  private final boolean isCovering;
  private final boolean isUnique;
  private final ScanEstimator estimator;
  private boolean hasStatistics;
  private double rowCount = TABLE_ROW_COUNT;
  private double rangeCount = 1;
  private boolean isOrdered;
  private boolean isReverse;

  /** Returns a path for each usable index, the primary one first; see {@link ScanPath#choose}. */
  static List<AccessPath> listPaths(
      PlanningState state, TableSource source, List<Expression> conjuncts, List<Sort.Key> order) {
    List<AccessPath> paths =
        source.getTable().indexes().stream()
            .filter(index -> !source.isStale(index))
            .filter(
                index -> index.isPublished() && isPredicateImplied(state, source, index, conjuncts))
            .filter(index -> !source.dependsOnIntervalStyle(index))
            .map(index -> new AccessPath(state, source, index, conjuncts, order))
            .toList();
    // No statistics can beat the lookup of one key, so such a plan does not depend on them.
    if (source.hasAlternativePlans() && paths.stream().allMatch(path -> path.rowCount > 1)) {
      paths.forEach(AccessPath::applyStatistics);
    }
    return paths;
  }

  private void applyStatistics() {
    PlanEstimates estimates = state.getEstimates();
    Estimate estimate = estimates == null ? null : estimates.assumeEstimate(estimator);
    if (estimate != null) {
      hasStatistics = true;
      rangeCount = estimate.rangeCount();
      // Only the lookup of one unique key has a rowCount of 1.
      rowCount = isUnique ? Math.max(2, rangeCount) : 1 + estimate.paddedRowCount();
    }
  }

  /**
   * Returns whether this path is preferred to a scan of a whole index even at a higher cost. The
   * matches of a {@code LIMIT} can all be at the end of that scan, as those of a queue are.
   */
  boolean supersedes(ScanPath other, boolean hasLimit) {
    return hasStatistics
        && !isFullScan()
        && other instanceof AccessPath path
        && path.isFullScan()
        && (isOrdered || !path.isOrdered)
        && (hasLimit || isUnique || isProbe() || rowCount < MIN_FULL_SCAN_FRACTION * path.rowCount);
  }

  private boolean isFullScan() {
    return indexConditions.isEmpty() && index.getDefinition().predicate().isEmpty();
  }

  /** Returns the estimated size of the table; call it on the path of the primary index. */
  double getTableRowCount() {
    return hasStatistics
        ? new AccessPath(state, source, index.getDefinition(), List.of(), List.of())
            .estimateFullScan()
        : TABLE_ROW_COUNT;
  }

  private double estimateFullScan() {
    applyStatistics();
    return rowCount;
  }

  @Override
  public boolean hasStatistics() {
    return hasStatistics;
  }

  @Override
  public boolean isProbe() {
    return !getProbeSlots().isEmpty();
  }

  static boolean isPredicateImplied(
      PlanningState state, TableSource source, IndexDefinition index, List<Expression> conjuncts) {
    return Implication.createForScan(state).isPredicateImplied(source, index, conjuncts);
  }

  private AccessPath(
      PlanningState state,
      TableSource source,
      IndexDefinition definition,
      List<Expression> conjuncts,
      List<Sort.Key> order) {
    this.state = state;
    this.source = source;
    this.index = new IndexCodec(source.getTable(), definition);
    this.tableSlots = source.getSlots();
    keys =
        IntStream.range(0, index.getComponentCount())
            .mapToObj(i -> source.bindIndexKey(index.getColumnIndex(i)))
            .toList();
    isCovering =
        IntStream.range(0, source.getTable().columns().size())
            .allMatch(i -> !state.isUsed(source.getFirstSlot() + i) || index.canDecode(i));
    List<Comparison> comparisons = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison comparison) {
        Stream.of(comparison, comparison.commute())
            .filter(oriented -> isIndependent(oriented.right()))
            .forEach(comparisons::add);
      }
    }
    while (prefixComponents.size() < index.getComponentCount()
        && extendPrefix(conjuncts, comparisons)) {
      rowCount *= getProbeSlots().isEmpty() ? EQUALITY_SELECTIVITY : JOIN_SELECTIVITY;
    }
    comparisons.forEach(this::addBound);
    conjuncts.forEach(this::addPatternBound);
    if (definition.predicate().isPresent()) {
      rowCount *= ScanEstimator.BOUND_SELECTIVITY;
    }
    int uniqueComponentCount =
        definition.isUnique() ? index.getDeclaredComponentCount() : index.getComponentCount();
    estimator =
        new ScanEstimator(source.getTable(), index, components, bounds, rowCount / TABLE_ROW_COUNT);
    isUnique =
        prefixComponents.size() >= uniqueComponentCount
            && equalities.stream().noneMatch(Equality::isNullTest);
    rowCount = rangeCount * (isUnique ? 1 : 1 + rowCount);
    matchOrder(order);
  }

  private boolean isIndependent(List<Expression> values) {
    return values.stream().noneMatch(value -> value.getSlots().intersects(tableSlots));
  }

  private boolean isComponent(Expression expression, int component) {
    if (component >= index.getComponentCount()) {
      return false;
    }
    return state
        .getEquivalence()
        .isEquivalent(expression.stripRelabeling(), keys.get(component).stripRelabeling());
  }

  private int getSlot(int component) {
    return source.getFirstSlot() + index.getColumnIndex(component);
  }

  /** Adds an equality on the next component, preferring one with a single value. */
  private boolean extendPrefix(List<Expression> conjuncts, List<Comparison> comparisons) {
    int component = prefixComponents.size();
    for (Comparison comparison : comparisons) {
      if (comparison.operator() == ComparisonOperator.EQUAL
          && isComponent(comparison.left().getFirst(), component)) {
        constantSlots.set(getSlot(component));
        List<Expression> values = comparison.right();
        components.add(new Component(values.subList(0, 1), false, false, false));
        addEquality(
            comparison,
            new Equality(frame -> Collections.singletonList(frame.evaluateAll(values)), false),
            0);
        return true;
      }
    }
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Predicates.ValueTest test
          && test.expected() == null
          && isComponent(test.operand(), component)) {
        constantSlots.set(getSlot(component));
        components.add(
            new Component(
                List.of(new Leaves.Constant(null, test.operand().type())), false, true, false));
        addEquality(
            test,
            new Equality(_ -> Collections.<@Nullable Object[]>singletonList(new Object[1]), true),
            0);
        return true;
      }
      if (conjunct instanceof Membership membership
          && isIndependent(membership.right().source().getOperands())) {
        for (int i = 0; i < membership.left().size(); i++) {
          if (isComponent(membership.left().get(i), component)) {
            components.add(describeValues(membership, i));
            rangeCount *= indexConditions.contains(membership) ? 1 : ScanEstimator.LIST_LENGTH;
            addEquality(membership, new Equality(membership::evaluateRight, false), i);
            return true;
          }
        }
      }
    }
    return false;
  }

  private Component describeValues(Membership membership, int fieldIndex) {
    RowSource values = membership.right().source();
    return new Component(
        switch (values) {
          case RowSource.OfList list ->
              list.rows().stream().map(row -> row.get(fieldIndex)).toList();
          case RowSource.OfArray array -> List.of(array.array());
          case RowSource.OfQuery _ -> List.of();
        },
        values instanceof RowSource.OfArray,
        false,
        indexConditions.contains(membership));
  }

  private void addEquality(Expression condition, Equality equality, int fieldIndex) {
    if (!indexConditions.contains(condition)) {
      indexConditions.add(condition);
      equalities.add(equality);
    }
    prefixComponents.add(new PrefixComponent(indexConditions.indexOf(condition), fieldIndex));
  }

  private void addBound(Comparison comparison) {
    ComparisonOperator operator = comparison.operator();
    int fieldCount = 0;
    while (fieldCount < comparison.left().size()
        && isComponent(comparison.left().get(fieldCount), prefixComponents.size() + fieldCount)) {
      fieldCount++;
    }
    if (fieldCount > 0
        && operator != ComparisonOperator.EQUAL
        && operator != ComparisonOperator.NOT_EQUAL) {
      boolean isInclusive = operator.accepts(0) || fieldCount < comparison.left().size();
      bounds.add(
          new Bound(comparison.right().subList(0, fieldCount), operator.accepts(1), isInclusive));
      indexConditions.add(comparison);
      rowCount *= ScanEstimator.BOUND_SELECTIVITY;
    }
  }

  /** Limits a text component to the values that begin with the fixed prefix of a pattern. */
  private void addPatternBound(Expression conjunct) {
    int component = prefixComponents.size();
    if (conjunct instanceof Operations.Call call
        && call.function().name().equals("~~")
        && isComponent(call.operands().getFirst(), component)
        && KeyCodec.isCompatible(index.getType(component), SqlType.TEXT)
        && isIndependent(call.operands().subList(1, 2))) {
      bounds.add(new Bound(List.of(new LikePrefix(call.operands().getLast(), false)), true, true));
      bounds.add(new Bound(List.of(new LikePrefix(call.operands().getLast(), true)), false, false));
      indexConditions.add(conjunct);
      rowCount *= ScanEstimator.BOUND_SELECTIVITY;
    }
  }

  private void matchOrder(List<Sort.Key> order) {
    int component = 0;
    boolean hasDirection = false;
    for (Sort.Key key : order) {
      while (component < index.getComponentCount() && constantSlots.get(getSlot(component))) {
        component++;
      }
      if (!(key.expression().stripRelabeling() instanceof Leaves.Column column)
          || !tableSlots.get(column.slot())) {
        return;
      }
      // After the last component the rows are distinct, so the table's other columns cannot matter.
      if (constantSlots.get(column.slot()) || component == index.getComponentCount()) {
        continue;
      }
      boolean isNotNull =
          source.getTable().columns().get(index.getColumnIndex(component)).isNotNull();
      if (!isComponent(column, component++)
          || (hasDirection && isReverse != key.isDescending())
          || (!isNotNull && key.isNullsFirst() != key.isDescending())) {
        return;
      }
      hasDirection = true;
      isReverse = key.isDescending();
    }
    isOrdered = !order.isEmpty();
  }

  @Override
  public double getRowCount() {
    return rowCount;
  }

  @Override
  public double getCost() {
    boolean isFetching = !isCovering && !index.getDefinition().isPrimary();
    return rangeCount * SEEK_COST + rowCount * (isFetching ? SEEK_COST : 1);
  }

  @Override
  public boolean isServed(Expression condition) {
    CancellationChecks.checkIfLong(indexConditions.size());
    return indexConditions.contains(condition)
        || (condition instanceof Comparison comparison
            && indexConditions.contains(comparison.commute()));
  }

  /** Returns the slots of other relations that the scan's ranges depend on. */
  BitSet getProbeSlots() {
    var slots = new BitSet();
    indexConditions.forEach(condition -> condition.collectSlots(slots));
    slots.andNot(tableSlots);
    return slots;
  }

  @Override
  public boolean isOrdered() {
    return isOrdered;
  }

  @Override
  public TableScan createScan() {
    IndexDefinition definition = index.getDefinition();
    boolean isBackward = isOrdered && isReverse;
    String tableName = source.getTable().name();
    PlanEstimates estimates = state.getEstimates();
    String description =
        (definition.isPrimary() && indexConditions.isEmpty() && !isOrdered
                ? "Seq Scan"
                : (isCovering ? "Index Only Scan" : "Index Scan")
                    + (isBackward ? " Backward" : "")
                    + " using "
                    + definition.name())
            + " on "
            + (tableName.equals(source.getAlias())
                ? tableName
                : tableName + " " + source.getAlias())
            + (indexConditions.isEmpty()
                ? ""
                : ": " + Predicates.Junction.of(true, indexConditions).format())
            + (estimates == null ? "" : estimates.formatEstimate(estimator, isUnique));
    return new TableScan(
        source.createOutput(),
        index,
        new KeyConditions(equalities, prefixComponents, bounds),
        isBackward,
        isCovering,
        description);
  }
}
