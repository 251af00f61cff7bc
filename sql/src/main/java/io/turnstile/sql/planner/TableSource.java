package io.turnstile.sql.planner;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.TableScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.Statement;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** One mention of a table, with a slot for each column and one for the row's key. */
final class TableSource implements Relation {
  private final PlanningState state;
  private final TableDefinition table;
  private final String alias;
  private final int firstSlot;

  /** See {@link TableScan.Output#rangeSlot}. */
  private int rangeSlot = -1;

  private boolean isJoined;

  TableSource(PlanningState state, TableDefinition table, String alias) {
    this.state = state;
    this.table = table;
    this.alias = alias;
    this.firstSlot = state.allocateSlots(table.columns().size() + 1);
    state.addTableSource(this);
  }

  TableDefinition getTable() {
    return table;
  }

  String getAlias() {
    return alias;
  }

  int getFirstSlot() {
    return firstSlot;
  }

  Leaves.Column getColumn(int columnIndex) {
    ColumnDefinition column = table.columns().get(columnIndex);
    return state
        .getCollations()
        .setImplicit(
            new Leaves.Column(
                firstSlot + columnIndex,
                column.getType(),
                column.typeModifier(),
                alias + "." + column.name()),
            column.type().collation());
  }

  List<Namespace.Field> getFields() {
    return table.getVisibleColumnIndexes().stream()
        .map(i -> new Namespace.Field(table.columns().get(i).name(), getColumn(i)))
        .toList();
  }

  Namespace getNamespace() {
    Namespace namespace = Namespace.of(new Statement.Alias(alias, List.of()), getFields());
    return alias.equals(table.name())
        ? namespace.withSchema(table.fullName().schemaName())
        : namespace;
  }

  /** Binds a condition from the catalog to this mention of the table. */
  Expression bindStoredCondition(String text, String clauseName) {
    return createStoredTextBinder(clauseName).bindCondition(Parser.parseExpression(text));
  }

  Expression bindStoredExpression(String text, String clauseName) {
    return createStoredTextBinder(clauseName).bind(Parser.parseExpression(text));
  }

  /** Returns what an index stores for the column: the column, or the expression of a hidden one. */
  Expression bindIndexKey(int columnIndex) {
    ColumnDefinition column = table.columns().get(columnIndex);
    return column.kind() == ColumnDefinition.Kind.INDEX_EXPRESSION
        ? new Coercions(state)
            .resolveUnknown(
                bindStoredExpression(column.expression().orElseThrow(), "index expressions"))
        : getColumn(columnIndex);
  }

  /** Returns whether the stored entries of {@code index} can contradict the rows. */
  boolean isStale(IndexDefinition index) {
    return index.layout() == IndexLayout.STALE
        || (index.layout() == IndexLayout.VERSION_1 && dependsOnIntervalStyle(index));
  }

  /**
   * Returns whether the expressions of {@code index} depend on the session's {@code IntervalStyle}.
   * Releases up to 0.3.0 accepted such an index.
   */
  boolean dependsOnIntervalStyle(IndexDefinition index) {
    return Stream.concat(
            index.columnIndexes().stream().map(this::bindIndexKey),
            index.predicate().stream().map(text -> bindStoredCondition(text, "index predicates")))
        .anyMatch(Immutability::dependsOnIntervalStyle);
  }

  ExpressionBinder createStoredTextBinder(String clauseName) {
    Namespace namespace =
        Namespace.of(new Statement.Alias(table.name(), List.of()), getFields())
            .withSchema(table.fullName().schemaName());
    return ExpressionBinder.createForStoredText(state, Scope.EMPTY.enter(namespace), clauseName);
  }

  /** Makes the scan provide the row's key, and returns its slot. */
  int useKeySlot() {
    var slots = new BitSet();
    slots.set(getKeySlot());
    state.markUsed(slots);
    return getKeySlot();
  }

  /** Makes the scan provide every column that rows store. */
  void useAllColumns() {
    for (int i = 0; i < table.columns().size(); i++) {
      if (table.columns().get(i).isStored()) {
        state.markUsed(getColumn(i).getSlots());
      }
    }
  }

  /** Records that the table is joined with another table. */
  void markJoined() {
    isJoined = true;
  }

  /** Returns whether there is a choice of index or of join order, which statistics can decide. */
  boolean hasAlternativePlans() {
    return isJoined || table.indexes().size() > 1;
  }

  void disableTracking() {
    rangeSlot = state.allocateSlots(1);
  }

  boolean isTracked() {
    return rangeSlot < 0;
  }

  /** Describes what a scan must provide; call it after every expression on the table is bound. */
  TableScan.Output createOutput() {
    boolean[] isNeeded = new boolean[table.columns().size()];
    for (int i = 0; i < isNeeded.length; i++) {
      isNeeded[i] = state.isUsed(firstSlot + i);
    }
    return new TableScan.Output(
        new RowCodec(table),
        isNeeded,
        firstSlot,
        state.isUsed(getKeySlot()) ? getKeySlot() : -1,
        rangeSlot);
  }

  private int getKeySlot() {
    return firstSlot + table.columns().size();
  }

  @Override
  public BitSet getSlots() {
    var slots = new BitSet();
    slots.set(firstSlot, getKeySlot() + 1);
    return slots;
  }

  @Override
  public BitSet getRequiredSlots() {
    return new BitSet();
  }
}
