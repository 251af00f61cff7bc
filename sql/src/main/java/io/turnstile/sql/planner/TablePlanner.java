package io.turnstile.sql.planner;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.executor.BoundIndex;
import io.turnstile.sql.executor.ForeignKeyEnforcer;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.executor.TableWriter.BoundCheck;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.RowExpression;
import io.turnstile.sql.expression.SequenceAccess;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.Transaction;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Binds the defaults, checks and index predicates that the catalog stores as text. */
public final class TablePlanner {
  private final PlanningState state;

  TablePlanner(PlanningState state) {
    this.state = state;
  }

  /** Creates a planner for {@code COPY} or a schema change, which have no statement plan. */
  public TablePlanner(Catalog catalog) {
    this(new PlanningState(catalog, List.of(), 0));
  }

  /** Creates a frame for everything that this planner has bound. */
  public Frame createFrame(
      Transaction transaction,
      ExecutionContext context,
      EngineServices services,
      DeferredActions deferredActions) {
    var frame =
        new Frame(
            state.getSlotCount(), transaction, transaction, context, services, deferredActions);
    frame.getWrites().removeSizeLimit();
    return frame;
  }

  public Expression bindDefault(ColumnDefinition column) {
    if (column.kind() == ColumnDefinition.Kind.ROW_ID) {
      return new Operations.SequenceCall(
          "row_id", SqlType.INT8, List.of(), (sequences, _) -> sequences.allocateRowId());
    }
    if (column.isIdentity()) {
      return new Coercions(state).coerceToColumn(bindIdentityValue(column), column);
    }
    // The writer computes a generated column.
    if (column.getDefaultExpression().isEmpty() || column.isGenerated()) {
      return new Leaves.Constant(null, column.getType());
    }
    return new Coercions(state)
        .coerceToColumn(
            bindDefaultValue(Parser.parseExpression(column.getDefaultExpression().get())), column);
  }

  /** Unlike the default of a serial column, it needs no privilege on the sequence. */
  private Expression bindIdentityValue(ColumnDefinition column) {
    state.recordVolatileCall();
    return new Operations.SequenceCall(
        "nextval",
        SqlType.INT8,
        List.of(
            new Leaves.Constant(
                column.findIdentitySequenceName().orElseThrow().formatQualified(), SqlType.TEXT)),
        (sequences, values) ->
            sequences.getNextValue((String) values[0], SequenceAccess.Source.IDENTITY));
  }

  Expression bindDefaultValue(ExpressionSyntax syntax) {
    try {
      return ExpressionBinder.createForStoredText(state, Scope.EMPTY, "DEFAULT expressions")
          .bind(syntax);
    } catch (SqlException e) {
      throw e.getState() == SqlState.UNDEFINED_COLUMN
          ? SqlException.createUnsupported("a column reference in a DEFAULT expression")
          : e;
    }
  }

  public void requireImmutablePredicate(TableDefinition table, String text) {
    requireImmutable(
        new TableSource(state, table, table.name()).bindStoredCondition(text, "index predicates"),
        "index predicate");
  }

  public boolean isImmutableCheck(TableDefinition table, String text) {
    return Immutability.isImmutable(
        new TableSource(state, table, table.name()).bindStoredCondition(text, "check constraints"));
  }

  public Expression bindIndexExpression(TableDefinition table, String text) {
    Expression expression =
        new TableSource(state, table, table.name()).bindStoredExpression(text, "index expressions");
    requireImmutable(expression, "index expression");
    return new Coercions(state).resolveUnknown(expression);
  }

  /** Fails unless the expression of the generated column {@code columnIndex} is valid. */
  public void checkGeneration(TableDefinition table, int columnIndex) {
    var source = new TableSource(state, table, table.name());
    Expression expression = bindGeneration(source, columnIndex);
    for (int otherIndex : table.getGeneratedColumnIndexes()) {
      if (expression.getSlots().get(source.getFirstSlot() + otherIndex)) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "cannot use generated column \""
                + table.columns().get(otherIndex).name()
                + "\" in column generation expression");
      }
    }
    requireImmutable(expression, "generation expression");
  }

  private TableWriter.GeneratedColumn bindGeneratedColumn(TableSource source, int columnIndex) {
    Expression expression = bindGeneration(source, columnIndex);
    int endSlot = source.getFirstSlot() + source.getTable().columns().size();
    return new TableWriter.GeneratedColumn(
        columnIndex, expression, expression.getSlots().get(source.getFirstSlot(), endSlot));
  }

  private Expression bindGeneration(TableSource source, int columnIndex) {
    ColumnDefinition column = source.getTable().columns().get(columnIndex);
    return new Coercions(state)
        .coerceToColumn(
            source.bindStoredExpression(
                column.expression().orElseThrow(), ExpressionResolver.GENERATION_CLAUSE_NAME),
            column);
  }

  private static void requireImmutable(Expression expression, String clauseName) {
    if (!Immutability.isImmutable(expression)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "functions in " + clauseName + " must be marked IMMUTABLE");
    }
  }

  /**
   * Binds the {@code USING} expression that computes {@code newColumn} from a row of {@code table}.
   */
  public RowExpression bindConversion(
      TableDefinition table, String text, ColumnDefinition newColumn) {
    var source = new TableSource(state, table, table.name());
    return new RowExpression(
        new Coercions(state)
            .coerceToColumn(source.bindStoredExpression(text, "transform expressions"), newColumn),
        source.getFirstSlot());
  }

  /** Creates a writer; {@code canRemoveKeys} is false if it only inserts. */
  public TableWriter createWriter(TableDefinition table, boolean canRemoveKeys) {
    var source = new TableSource(state, table, table.name());
    List<BoundCheck> checks =
        table.checks().stream()
            .sorted(Comparator.comparing(TableDefinition.Check::name))
            .map(
                check ->
                    new BoundCheck(
                        check.name(),
                        source.bindStoredCondition(check.expression(), "check constraints")))
            .toList();
    List<BoundIndex> indexes =
        table.indexes().stream().map(index -> bindIndex(source, index)).toList();
    return new TableWriter(
        table,
        source.getFirstSlot(),
        table.getGeneratedColumnIndexes().stream()
            .map(i -> bindGeneratedColumn(source, i))
            .toList(),
        checks,
        indexes,
        new ForeignKeyEnforcer(table, state.getCatalog(), canRemoveKeys),
        table.pendingIndexes().isEmpty() ? null : createPendingWriter(table));
  }

  public BoundIndex bindIndex(TableDefinition table, IndexDefinition index) {
    return bindIndex(new TableSource(state, table, table.name()), index);
  }

  private static BoundIndex bindIndex(TableSource source, IndexDefinition index) {
    TableDefinition table = source.getTable();
    var expressions =
        new BoundIndex.Expressions(
            source.getFirstSlot(),
            index
                .predicate()
                .map(text -> source.bindStoredCondition(text, "index predicates"))
                .orElse(Leaves.Constant.TRUE),
            index.columnIndexes().stream()
                .filter(
                    i -> table.columns().get(i).kind() == ColumnDefinition.Kind.INDEX_EXPRESSION)
                .collect(Collectors.toUnmodifiableMap(i -> i, source::bindIndexKey)),
            source.dependsOnIntervalStyle(index));
    return new BoundIndex(table, index, expressions, source.isStale(index));
  }

  /** Creates the writer that copies rows to {@link TableDefinition#getPendingTable}. */
  private TableWriter createPendingWriter(TableDefinition table) {
    return createWriter(table.getPendingTable().retainConstraints(_ -> false), false);
  }
}
