package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.RowExpression;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.SchemaStatement.SetType;
import io.turnstile.sql.planner.ExpressionResolver;
import io.turnstile.sql.planner.LiteralContext;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.type.Cast;
import io.turnstile.sql.type.TypeModifiers;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The {@code ALTER COLUMN TYPE} actions of one statement, which all read the old rows. The table is
 * rewritten once, unless every stored value stays as it is.
 */
final class ColumnTypeChange {
  private final SchemaEditor editor;
  private final TableDefinition oldTable;
  private final TablePlanner planner;
  private final Map<Integer, ColumnDefinition> newColumns = new TreeMap<>();
  private final Map<Integer, RowExpression> conversions = new TreeMap<>();

  ColumnTypeChange(SchemaEditor editor, TableDefinition table) {
    this.editor = editor;
    oldTable =
        new ExpressionResolver(editor.getCatalog(), LiteralContext.STORED).resolveTable(table);
    planner = new TablePlanner(editor.getCatalog());
  }

  void changeTypes(List<SetType> changes) {
    changes.forEach(this::bindChange);
    boolean isRewritten =
        conversions.entrySet().stream()
            .anyMatch(entry -> requiresRewrite(entry.getKey(), entry.getValue()));
    TableDefinition table = redefineTable(isRewritten);
    editor.getCatalog().putEntry(table);
    var constraints = new ConstraintChanges(editor);
    constraints.requireCompatibleForeignKeys(table);
    if (isRewritten) {
      editor.rewriteTable(oldTable, table, planner, conversions);
      constraints.recheckReferencesTo(table, newColumns.keySet());
    } else {
      constraints.recheckConstraints(
          table.fullName(),
          table.checks().stream()
              .filter(
                  check ->
                      newColumns.keySet().stream()
                          .anyMatch(columnIndex -> isCheckAffected(table, check, columnIndex)))
              .map(TableDefinition.Check::name)
              .collect(Collectors.toSet()));
    }
    for (ColumnDefinition column : newColumns.values()) {
      if (column.isIdentity()) {
        new SequenceChanges(editor)
            .changeType(column.findIdentitySequenceName().orElseThrow(), column.getType());
      }
    }
  }

  private void bindChange(SetType change) {
    int columnIndex = oldTable.getColumnIndex(change.columnName());
    if (!ColumnChanges.listGeneratedReaders(oldTable, columnIndex).isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \""
              + change.columnName()
              + "\", which a generated column uses");
    }
    if (change.usingExpression() != null && oldTable.columns().get(columnIndex).isGenerated()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_DEFINITION,
          "cannot specify USING when altering type of generated column \""
              + change.columnName()
              + "\"");
    }
    if (change.type().isSerial()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "a serial type exists only in a column definition");
    }
    ColumnDefinition column =
        oldTable
            .columns()
            .get(columnIndex)
            .withType(new ColumnChanges(editor).resolveColumnType(change.type()));
    if (newColumns.put(columnIndex, column) != null) {
      throw SqlException.createUnsupported(
          "changing the type of column \"" + column.name() + "\" twice");
    }
    String text =
        editor.resolveNames(
            Objects.requireNonNullElse(change.usingExpression(), Identifiers.quote(column.name())));
    conversions.put(
        columnIndex,
        planner.bindConversion(
            oldTable, editor.getResolver().resolveConversion(oldTable, text, column), column));
    new ViewChanges(editor).requireNoReadersOfColumn(oldTable, columnIndex, "changing the type of");
  }

  private boolean requiresRewrite(int columnIndex, RowExpression conversion) {
    return !preservesValues(conversion.expression(), conversion.firstSlot() + columnIndex)
        || oldTable.indexes().stream()
            .anyMatch(
                index ->
                    ColumnChanges.isColumnUsed(oldTable, index, columnIndex)
                        && oldTable.listExpressions(index).findAny().isPresent());
  }

  private boolean isCheckAffected(
      TableDefinition table, TableDefinition.Check check, int columnIndex) {
    ColumnDefinition oldColumn = oldTable.columns().get(columnIndex);
    ColumnDefinition column = table.columns().get(columnIndex);
    // A check that depends on the session's time zone can fail although the type is the same.
    return ColumnChanges.isColumnUsed(table, check.expression(), columnIndex)
        && (column.getType() != oldColumn.getType()
            || column.type().collation() != oldColumn.type().collation()
            || !planner.isImmutableCheck(table, check.expression()));
  }

  /** Returns the table with the new columns, and its expressions resolved for them. */
  private TableDefinition redefineTable(boolean isRewritten) {
    ExpressionResolver resolver = editor.getResolver();
    TableDefinition retypedTable =
        TableBuilder.modify(
            oldTable,
            builder ->
                newColumns.forEach(
                    (columnIndex, column) ->
                        builder
                            .columns()
                            .set(
                                columnIndex,
                                resolver.resolveDefault(
                                    isRewritten
                                        ? column.withMissingValue(Optional.empty())
                                        : column))));
    TableDefinition table =
        new ColumnChanges(editor)
            .resolveGeneratedColumns(
                ExpressionResolver.resolveForNewTypes(editor.getCatalog(), retypedTable));
    return TableBuilder.modify(
        new IndexChanges(editor).redefineExpressions(table),
        builder ->
            builder
                .checks()
                .replaceAll(
                    check ->
                        check.withExpression(resolver.resolveCheck(table, check.expression()))));
  }

  /**
   * Returns whether {@code expression} is the column in {@code slot}, with casts that only widen
   * it.
   */
  private static boolean preservesValues(Expression expression, int slot) {
    return switch (expression) {
      case Leaves.Column column -> column.slot() == slot;
      case Operations.Relabeling relabeling -> preservesValues(relabeling.operand(), slot);
      case Operations.Conversion conversion ->
          conversion.cast().equals(Cast.IDENTITY)
              && conversion.type() == conversion.operand().type()
              && TypeModifiers.isWidening(
                  conversion.type(), conversion.operand().typeModifier(), conversion.typeModifier())
              && preservesValues(conversion.operand(), slot);
      default -> false;
    };
  }
}
