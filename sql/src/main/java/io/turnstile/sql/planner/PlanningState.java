package io.turnstile.sql.planner;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.ResultCache;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.systemcatalog.SystemCatalog;
import io.turnstile.sql.systemcatalog.SystemRelations;
import io.turnstile.sql.type.CancellationChecks;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the planning of one statement accumulates. Used by one thread. */
final class PlanningState {
  /**
   * Bounds the expressions and slots of a plan in proportion to the statement, because {@code
   * BETWEEN}, a wide table or a default can expand a few tokens into many.
   */
  private static final int BASE_NODE_LIMIT = 200_000;

  private static final int NODE_LIMIT_PER_TOKEN = 3;

  private static final int MAX_VIEW_DEPTH = 32;

  /**
   * Bounds the recursion of planning and execution, to which views, {@code WITH} queries and joins
   * add without any nesting in the text. A level is an expression or an operator.
   */
  private static final int MAX_DEPTH = 5000;

  private static final int QUERY_DEPTH = 4;
  private static final long BYTES_PER_NODE = 64;
  private static final long RESERVATION_UNIT_BYTES = 256 << 10;

  /** A planned query, with the enclosing queries' slots that it reads. */
  record Captured<T>(T result, BitSet outerSlots, boolean isVolatile) {}

  /** A volatile key, and the column into which it is computed. */
  record VolatileKey(Expression expression, Leaves.Column column) {}

  private final Catalog catalog;
  private final List<TableSource> tableSources = new ArrayList<>();
  private final SqlType[] parameterTypes;
  private final int nodeLimit;
  private final LiteralBindings literals = new LiteralBindings();
  private final ExpressionEquivalence equivalence = new ExpressionEquivalence(literals);
  private final Collations collations = new Collations();

  /** The slots that any expression reads. It must be complete before a scan is built. */
  private final BitSet usedSlots = new BitSet();

  private final BitSet computedSlots = new BitSet();
  private final Map<QualifiedName, CatalogEntry> relations = new HashMap<>();
  private final Map<QualifiedName, CatalogEntry> relationsOfViews = new HashMap<>();
  private final RequirementCollector requirements = new RequirementCollector();
  private final Set<ObjectName> tableNames = new HashSet<>();
  private final Set<ObjectName> repeatedTableNames = new HashSet<>();
  private final Set<ObjectName> writtenTableNames = new HashSet<>();
  private final List<CommonTableScan> modifications = new ArrayList<>();

  private final Set<QualifiedName> sequenceNames = new HashSet<>();
  private final SequencedMap<Integer, Expression> foldedConstants = new LinkedHashMap<>();
  private final IdentityHashMap<PlanNode, Relation.JoinTree> joinTrees = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Function<List<Expression>, PlanNode>> filterPlanners =
      new IdentityHashMap<>();
  private final IdentityHashMap<Scope, List<VolatileKey>> volatileGroupKeys =
      new IdentityHashMap<>();
  private final IdentityHashMap<Scope, List<VolatileKey>> volatileSortKeys =
      new IdentityHashMap<>();
  private final NameResolver storedNames;
  private NameResolver names;
  private boolean canRemoveReferencedKeys;

  /** The slots that were read since the innermost running {@link #capture} began. */
  private BitSet capturedSlots = new BitSet();

  private @Nullable ViewAnalyzer viewAnalyzer;
  private @Nullable TypeAnnotator typeAnnotator;
  private @Nullable PlanEstimates estimates;
  private boolean hasTypedLists;

  /** The number of views whose queries enclose what is being bound. */
  private int viewDepth;

  private int systemCatalogSlot = -1;
  private int slotCount;
  private int volatileCallCount;
  private int nodeCount;
  private int depth;

  /** The greatest depth within the query that is being planned. */
  private int reachedDepth;

  private int lastQueryHeight;
  private long heapBytes;

  /** At least {@link #heapBytes}; {@link #memoryAccount} is charged when it grows. */
  private long reservedBytes;

  private LongConsumer memoryAccount = _ -> {};

  PlanningState(Catalog catalog, List<SqlType> parameterTypes, int tokenCount) {
    this.catalog = catalog;
    storedNames = new NameResolver(catalog);
    names = storedNames;
    this.nodeLimit = BASE_NODE_LIMIT + NODE_LIMIT_PER_TOKEN * tokenCount;
    this.parameterTypes = parameterTypes.toArray(SqlType[]::new);
    this.slotCount = parameterTypes.size();
  }

  /** Charges the plan to {@code account}, beyond the {@code prepaidBytes} that it already has. */
  void setMemoryAccount(LongConsumer account, long prepaidBytes) {
    memoryAccount = account;
    reservedBytes = prepaidBytes + RESERVATION_UNIT_BYTES;
  }

  void countHeapBytes(long sizeBytes) {
    heapBytes += sizeBytes;
    if (heapBytes > reservedBytes) {
      long growthBytes = heapBytes - reservedBytes + RESERVATION_UNIT_BYTES;
      memoryAccount.accept(growthBytes);
      reservedBytes += growthBytes;
    }
  }

  /** Accounts for {@code value}, which the plan retains, and returns it. */
  @Nullable Object countValue(@Nullable Object value) {
    countHeapBytes(MemoryPool.estimateExpansionBytes(value));
    return value;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** Runs {@code planning}, which is {@code levelCount} levels below its caller. */
  <T> T planNested(int levelCount, Supplier<T> planning) {
    depth += levelCount;
    try {
      recordHeight(0);
      return planning.get();
    } finally {
      depth -= levelCount;
    }
  }

  /** Records that a plan of {@code height} levels runs below the current one. */
  void recordHeight(int height) {
    reachedDepth = Math.max(reachedDepth, depth + height);
    if (reachedDepth > MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement exceeds maxDepth="
              + MAX_DEPTH
              + " of expressions, joins, views and WITH queries");
    }
  }

  /** Records a chain of operators above all that the current query has planned so far. */
  void countChainedOperators(int operatorCount) {
    recordHeight(reachedDepth - depth + operatorCount);
  }

  /** Returns the number of levels in the result of the last {@link #capture}. */
  int getLastQueryHeight() {
    return lastQueryHeight;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Sets the resolver of the statement's own text. */
  void setNames(NameResolver resolver) {
    names = resolver;
  }

  /** Returns the resolver of the query that is being bound. */
  NameResolver getNames() {
    return viewDepth == 0 ? names : storedNames;
  }

  NameResolver getStoredNames() {
    return storedNames;
  }

  RequirementCollector getRequirements() {
    return requirements;
  }

  void setEstimates(PlanEstimates estimates) {
    this.estimates = estimates;
  }

  /** Returns null if the plan is only made to check a definition. */
  @Nullable PlanEstimates getEstimates() {
    return estimates;
  }

  void setTypeAnnotator(TypeAnnotator annotator) {
    typeAnnotator = annotator;
  }

  /** Returns null unless the text that is being bound will be stored. */
  @Nullable TypeAnnotator getTypeAnnotator() {
    return typeAnnotator;
  }

  void setTypedLists(boolean hasTypedLists) {
    this.hasTypedLists = hasTypedLists;
  }

  /** Returns whether an {@code IN} list keeps its own type, as the array of {@code = ANY} does. */
  boolean hasTypedLists() {
    return hasTypedLists;
  }

  void setViewAnalyzer(ViewAnalyzer analyzer) {
    viewAnalyzer = analyzer;
  }

  /** Returns the analyzer of a new view, unless the text that is being bound is another view's. */
  Optional<ViewAnalyzer> getViewAnalyzer() {
    return viewDepth == 0 ? Optional.ofNullable(viewAnalyzer) : Optional.empty();
  }

  /** Runs {@code planning}, which binds the query of a view. */
  <T> T enterView(Supplier<T> planning) {
    if (++viewDepth > MAX_VIEW_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "views are nested more than " + MAX_VIEW_DEPTH + " deep");
    }
    T result = planning.get();
    viewDepth--;
    return result;
  }

  /** Returns the slot in which an execution keeps its {@link SystemCatalog}. */
  int getSystemCatalogSlot() {
    if (systemCatalogSlot < 0) {
      systemCatalogSlot = allocateSlots(1);
    }
    return systemCatalogSlot;
  }

  /** Records one mention of a table in the statement. */
  TableDefinition referenceTable(CatalogEntry entry, boolean isWritten) {
    ObjectName name = entry.fullName();
    if (!tableNames.add(name)) {
      repeatedTableNames.add(name);
    }
    if (isWritten) {
      writtenTableNames.add(name);
    }
    return Catalog.requireType(entry, TableDefinition.class, "table");
  }

  /** Reads a table, view or sequence once for the statement. */
  CatalogEntry getRelation(QualifiedName name) {
    return (viewDepth == 0 ? relations : relationsOfViews)
        .computeIfAbsent(
            name,
            key ->
                getNames()
                    .findRelation(key)
                    .orElseThrow(
                        () ->
                            name.schemaName() == null && name.name().startsWith("pg_")
                                ? SystemRelations.createUnsupported(name)
                                : new SqlException(
                                    SqlState.UNDEFINED_TABLE,
                                    "relation \"" + name + "\" does not exist")));
  }

  /** Returns whether one part of the statement could see what another part writes. */
  boolean readsWrittenTable() {
    return !Collections.disjoint(repeatedTableNames, writtenTableNames);
  }

  /** Records that the statement deletes rows of {@code table} or assigns {@code columnIndexes}. */
  void recordChangedColumns(TableDefinition table, Collection<Integer> columnIndexes) {
    for (ObjectName name : table.referencingTableNames()) {
      for (TableDefinition.ForeignKey foreignKey : catalog.getTable(name).foreignKeys()) {
        canRemoveReferencedKeys |=
            foreignKey.referencedTableName().equals(table.fullName())
                && !Collections.disjoint(foreignKey.referencedColumnIndexes(), columnIndexes);
      }
    }
  }

  boolean canRemoveReferencedKeys() {
    return canRemoveReferencedKeys;
  }

  /** Has {@code expression} evaluated when the statement starts, if it is the same for all rows. */
  Expression foldConstant(Expression expression) {
    if (expression.stripRelabeling().operands().isEmpty()
        || !expression.getSlots().isEmpty()
        || !Immutability.isFoldable(expression)) {
      return expression;
    }
    int slot = allocateSlots(1);
    foldedConstants.put(slot, expression);
    return collations.inheritCollation(
        new Leaves.Temporary(slot, expression.type()), List.of(expression));
  }

  SequencedMap<Integer, Expression> getFoldedConstants() {
    return foldedConstants;
  }

  /** Records a sequence that stored text passes to a sequence function. */
  void addSequenceName(QualifiedName name) {
    sequenceNames.add(name);
  }

  void requireNamedSequences() {
    sequenceNames.forEach(storedNames::getSequence);
  }

  List<CommonTableScan> getModifications() {
    return modifications;
  }

  /** Records that {@code node} computes {@code tree}, and can be replaced by another plan of it. */
  void putJoinTree(PlanNode node, Relation.JoinTree tree) {
    joinTrees.put(node, tree);
  }

  Optional<Relation.JoinTree> findJoinTree(PlanNode node) {
    return Optional.ofNullable(joinTrees.get(node));
  }

  /** Records how to plan the rows of {@code node} that satisfy further conditions, in its order. */
  void putFilterPlanner(PlanNode node, Function<List<Expression>, PlanNode> planner) {
    filterPlanners.put(node, planner);
  }

  Optional<Function<List<Expression>, PlanNode>> findFilterPlanner(PlanNode node) {
    return Optional.ofNullable(filterPlanners.get(node));
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Allocates consecutive slots, and returns the first. */
  int allocateSlots(int count) {
    countNodes(count);
    slotCount += count;
    return slotCount - count;
  }

  /** Records the {@code value} of a subquery's column at {@code slot}. */
  void recordColumnValue(int slot, Expression value) {
    if (!(value.stripRelabeling() instanceof Leaves.Column column) || isComputed(column)) {
      computedSlots.set(slot);
    }
  }

  /** Returns whether {@code column} can hold a {@link Leaves.DeferredError}. */
  boolean isComputed(Leaves.Column column) {
    return computedSlots.get(column.slot());
  }

  Leaves.Column allocateColumn(Expression expression, String name) {
    recordColumnValue(slotCount, expression);
    return collations.setImplicit(
        new Leaves.Column(allocateSlots(1), expression.type(), expression.typeModifier(), name),
        collations.findCollation(List.of(expression)));
  }

  List<Leaves.Column> allocateColumns(QueryPlan query) {
    return IntStream.range(0, query.outputs().size())
        .mapToObj(i -> allocateColumn(query.outputs().get(i), query.columnNames().get(i)))
        .toList();
  }

  Collations getCollations() {
    return collations;
  }

  ResultCache allocateCache(BitSet dependencySlots) {
    return new ResultCache(allocateSlots(1), dependencySlots.stream().toArray());
  }

  /** Records that an expression reads {@code slots}, so that the scans decode them. */
  void markUsed(BitSet slots) {
    usedSlots.or(slots);
    capturedSlots.or(slots);
  }

  boolean isUsed(int slot) {
    return usedSlots.get(slot);
  }

  int[] retainUsed(BitSet slots) {
    return slots.stream().filter(usedSlots::get).toArray();
  }

  /**
   * Makes the clauses that follow the grouping in {@code scope} read the columns of {@code keys}.
   */
  void putVolatileGroupKeys(Scope scope, List<VolatileKey> keys) {
    volatileGroupKeys.put(scope, keys);
  }

  List<VolatileKey> getVolatileGroupKeys(Scope scope) {
    return volatileGroupKeys.getOrDefault(scope, List.of());
  }

  /** Returns the column of the key that {@code expression} repeats, or else {@code expression}. */
  Expression replaceVolatileGroupKey(Scope scope, Expression expression) {
    return replaceVolatileKey(getVolatileGroupKeys(scope), expression);
  }

  /** Like {@link #putVolatileGroupKeys}, for the item of a select list that is bound next. */
  void putVolatileSortKeys(Scope scope, List<VolatileKey> keys) {
    volatileSortKeys.put(scope, keys);
  }

  Expression replaceVolatileSortKey(Scope scope, Expression expression) {
    return replaceVolatileKey(volatileSortKeys.getOrDefault(scope, List.of()), expression);
  }

  private Expression replaceVolatileKey(List<VolatileKey> keys, Expression expression) {
    for (VolatileKey key : keys) {
      if (equivalence.isEquivalent(key.expression, expression)) {
        return key.column;
      }
    }
    return expression;
  }

  void recordVolatileCall() {
    volatileCallCount++;
  }

  /** Runs {@code planning}, and reports the slots that it read but did not allocate. */
  <T> Captured<T> capture(Supplier<T> planning) {
    BitSet enclosingSlots = capturedSlots;
    int firstSlot = slotCount;
    int previousCallCount = volatileCallCount;
    capturedSlots = new BitSet();
    int enclosingReachedDepth = reachedDepth;
    reachedDepth = depth;
    T result = planNested(QUERY_DEPTH, planning);
    lastQueryHeight = reachedDepth - depth;
    reachedDepth = Math.max(reachedDepth, enclosingReachedDepth);
    BitSet outerSlots = capturedSlots.get(0, firstSlot);
    capturedSlots = enclosingSlots;
    capturedSlots.or(outerSlots);
    return new Captured<>(result, outerSlots, volatileCallCount > previousCallCount);
  }

  void countNodes(int count) {
    nodeCount += count;
    if (nodeCount > nodeLimit) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement expands to more than " + nodeLimit + " expressions and columns");
    }
    CancellationChecks.checkCancellation();
    countHeapBytes(count * BYTES_PER_NODE);
  }

  Expression getParameter(int number) {
    if (number > parameterTypes.length) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    var parameter = new Leaves.Parameter(number - 1, parameterTypes[number - 1]);
    SqlType scalarType = parameter.type().getScalarType();
    if (scalarType.getKind() != SqlType.Kind.ENUM_LABEL) {
      return parameter;
    }
    SqlType enumType = SqlType.ofEnum(catalog.getEnum(scalarType.getOid()).toEnumType());
    return new Coercions(this)
        .coerce(
            parameter,
            parameter.type().isArray() ? enumType.getArrayType() : enumType,
            CastContext.IMPLICIT);
  }

  Expression inferParameterType(int slot, SqlType valueType) {
    SqlType type = valueType.toParameterType();
    if (parameterTypes[slot] != SqlType.UNKNOWN && parameterTypes[slot] != type) {
      throw new SqlException(
          SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + (slot + 1));
    }
    parameterTypes[slot] = type;
    return new Coercions(this)
        .coerce(new Leaves.Parameter(slot, type), valueType, CastContext.IMPLICIT);
  }

  List<SqlType> getParameterTypes() {
    int unknownIndex = Arrays.asList(parameterTypes).indexOf(SqlType.UNKNOWN);
    if (unknownIndex >= 0) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE,
          "could not determine data type of parameter $" + (unknownIndex + 1));
    }
    return List.of(parameterTypes);
  }

  Leaves.BoundLiteral bindLiteral(int literalIndex, String text, SqlType type) {
    var literal = new Leaves.BoundLiteral(allocateSlots(1), type, literalIndex, text);
    literals.addLiteral(literal);
    return literal;
  }

  LiteralBindings getLiterals() {
    return literals;
  }

  ExpressionEquivalence getEquivalence() {
    return equivalence;
  }

  Set<Long> listRelationIds() {
    return tableSources.stream()
        .flatMap(source -> source.getTable().indexes().stream())
        .map(IndexDefinition::relationId)
        .collect(Collectors.toUnmodifiableSet());
  }

  void addTableSource(TableSource source) {
    tableSources.add(source);
  }

  /** Returns the columns of {@code query}, with the table of each that is a plain reference. */
  List<ResultColumn> describeColumns(QueryPlan query) {
    List<ResultColumn> columns = new ArrayList<>(query.getColumns());
    for (int i = 0; i < columns.size(); i++) {
      Expression output = query.outputs().get(i);
      columns.set(i, columns.get(i).withCollation(collations.findCollation(List.of(output))));
      if (output instanceof Leaves.Column reference) {
        for (TableSource source : tableSources) {
          int columnIndex = reference.slot() - source.getFirstSlot();
          if (columnIndex >= 0 && columnIndex < source.getTable().columns().size()) {
            columns.set(i, SystemCatalog.addOrigin(columns.get(i), source.getTable(), columnIndex));
          }
        }
      }
    }
    return List.copyOf(columns);
  }
}
