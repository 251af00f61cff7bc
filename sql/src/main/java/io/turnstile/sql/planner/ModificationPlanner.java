package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.executor.BoundIndex;
import io.turnstile.sql.executor.InsertRows;
import io.turnstile.sql.executor.ModifyRows;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.StreamingOperators;
import io.turnstile.sql.executor.StreamingOperators.ValuesScan;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.ExpressionSyntax.DefaultValue;
import io.turnstile.sql.parser.Statement.Assignment;
import io.turnstile.sql.parser.Statement.ConflictKey;
import io.turnstile.sql.parser.Statement.Delete;
import io.turnstile.sql.parser.Statement.FromItem;
import io.turnstile.sql.parser.Statement.Insert;
import io.turnstile.sql.parser.Statement.OnConflict;
import io.turnstile.sql.parser.Statement.Query;
import io.turnstile.sql.parser.Statement.SelectItem;
import io.turnstile.sql.parser.Statement.TableReference;
import io.turnstile.sql.parser.Statement.Update;
import io.turnstile.sql.parser.Statement.Values;
import io.turnstile.sql.planner.QueryPlanner.Planned;
import io.turnstile.sql.systemcatalog.SystemRelations;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans {@code INSERT}, {@code UPDATE} and {@code DELETE}. */
final class ModificationPlanner {
  private final PlanningState state;
  private final Coercions coercions;
  private final TablePlanner tables;
  private final IndexExpressionMatcher keyMatcher;

  ModificationPlanner(PlanningState state) {
    this.state = state;
    this.coercions = new Coercions(state);
    this.tables = new TablePlanner(state);
    this.keyMatcher = new IndexExpressionMatcher(state, true);
  }

  Planned planInsert(Insert insert, Scope scope) {
    TableSource target = bindTarget(insert.table());
    TableDefinition table = target.getTable();
    List<Integer> columnIndexes =
        insert.columnNames().isEmpty()
            ? table.getVisibleColumnIndexes()
            : table.getColumnIndexes(insert.columnNames());
    List<ColumnDefinition> columns = columnIndexes.stream().map(table.columns()::get).toList();
    Planned source = planInsertSource(insert, columns, scope);
    List<Expression> sourceValues = source.outputs().expressions();
    state
        .getRequirements()
        .addUse(
            table, Privilege.INSERT, List.copyOf(columnIndexes.subList(0, sourceValues.size())));
    List<Expression> values = new ArrayList<>();
    for (int i = 0; i < table.columns().size(); i++) {
      int position = columnIndexes.indexOf(i);
      values.add(
          position >= 0 && position < sourceValues.size()
              ? state.foldConstant(sourceValues.get(position))
              : state.foldConstant(tables.bindDefault(table.columns().get(i))));
    }
    OnConflict onConflict = insert.onConflict();
    TableWriter writer =
        tables.createWriter(table, onConflict != null && !onConflict.assignments().isEmpty());
    InsertRows.ConflictAction action =
        onConflict == null ? null : bindConflictAction(onConflict, target, writer, scope);
    return new Planned(
        new InsertRows(writer, source.root(), values, action, target.getFirstSlot()),
        bindReturning(insert.returning(), scope.enter(target.getNamespace())));
  }

  /** Plans the rows to insert, converted to the types of the leading {@code columns}. */
  private Planned planInsertSource(Insert insert, List<ColumnDefinition> columns, Scope scope) {
    Query source = insert.source();
    List<Expression> outputs = new ArrayList<>();
    if (source == null) {
      return new Planned(ValuesScan.SINGLE_ROW, new SelectList(outputs, List.of()));
    }
    if (!(source.body() instanceof Values values)
        || !source.equals(new Query(List.of(), values, List.of(), null, null, null))) {
      QueryPlan query = new QueryPlanner(state).planQuery(source, scope);
      requireValueCount(insert, columns, query.outputs().size());
      for (Expression output : query.outputs()) {
        outputs.add(
            assignValue(output, columns.get(outputs.size()), insert.isOverridingSystemValue()));
      }
      if (outputs.stream().noneMatch(Expression::isVolatile)) {
        return new Planned(query.root(), new SelectList(outputs, List.of()));
      }
      for (int i = 0; i < outputs.size(); i++) {
        // PostgreSQL converts the typed outputs of a volatile select list only for a row.
        Expression output = query.outputs().get(i);
        outputs.set(
            i,
            output.type() == SqlType.UNKNOWN
                ? state.foldConstant(outputs.get(i))
                : assignValue(
                    state.foldConstant(output), columns.get(i), insert.isOverridingSystemValue()));
      }
      // The select list runs in its written order, before the defaults of the other columns.
      List<Leaves.Column> results =
          outputs.stream().map(output -> state.allocateColumn(output, "value")).toList();
      return new Planned(
          new StreamingOperators.Projection(query.root(), outputs, FromBinder.getSlots(results)),
          new SelectList(List.copyOf(results), List.of()));
    }
    QueryPlanner.requireEqualLengths(values);
    int valueCount = values.rows().getFirst().size();
    requireValueCount(insert, columns, valueCount);
    ExpressionBinder binder = ExpressionBinder.create(state, scope, "VALUES");
    List<List<Expression>> rows = new ArrayList<>();
    for (List<ExpressionSyntax> row : values.rows()) {
      rows.add(
          IntStream.range(0, valueCount)
              .mapToObj(
                  i ->
                      bindValue(
                          binder, row.get(i), columns.get(i), insert.isOverridingSystemValue()))
              .map(state::foldConstant)
              .toList());
    }
    if (rows.size() == 1) {
      return new Planned(ValuesScan.SINGLE_ROW, new SelectList(rows.getFirst(), List.of()));
    }
    List<Leaves.Column> slots =
        rows.getFirst().stream().map(value -> state.allocateColumn(value, "value")).toList();
    return new Planned(
        new ValuesScan(rows, FromBinder.getSlots(slots)),
        new SelectList(List.copyOf(slots), List.of()));
  }

  private static void requireValueCount(
      Insert insert, List<ColumnDefinition> columns, int valueCount) {
    if (valueCount > columns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (valueCount < insert.columnNames().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
  }

  private Expression bindValue(
      ExpressionBinder binder,
      ExpressionSyntax value,
      ColumnDefinition column,
      boolean isOverriding) {
    return value instanceof DefaultValue
        ? tables.bindDefault(column)
        : assignValue(binder.bind(value), column, isOverriding);
  }

  private Expression assignValue(Expression value, ColumnDefinition column, boolean isOverriding) {
    Expression result = coercions.coerceToColumn(value, column);
    if (column.isGenerated()
        || (column.kind() == ColumnDefinition.Kind.IDENTITY_ALWAYS && !isOverriding)) {
      throw new SqlException(
              SqlState.GENERATED_ALWAYS,
              "column \"" + column.name() + "\" can only be set to DEFAULT")
          .withDetail(
              column.isGenerated()
                  ? "It is a generated column."
                  : "It is an identity column defined as GENERATED ALWAYS.");
    }
    return result;
  }

  private InsertRows.ConflictAction bindConflictAction(
      OnConflict onConflict, TableSource target, TableWriter writer, Scope scope) {
    var excluded = new TableSource(state, target.getTable(), "excluded");
    state.getRequirements().addTable(excluded, false);
    Scope actionScope = scope.enter(target.getNamespace().concatenate(excluded.getNamespace()));
    return new InsertRows.ConflictAction(
        inferArbiters(onConflict, target, writer, scope),
        onConflict.assignments().isEmpty()
            ? List.of()
            : bindAssignments(onConflict.assignments(), target, actionScope),
        ExpressionBinder.create(state, actionScope, "WHERE").bindCondition(onConflict.where()),
        excluded.getFirstSlot());
  }

  private List<BoundIndex> findMatchingIndexes(
      OnConflict onConflict, TableSource target, TableWriter writer, Scope scope) {
    String constraintName = onConflict.constraintName();
    ExpressionBinder binder =
        ExpressionBinder.create(state, scope.enter(target.getNamespace()), "ON CONFLICT");
    List<Expression> keys =
        binder.bindAll(onConflict.indexKeys().stream().map(ConflictKey::expression).toList());
    List<Expression> conjuncts = binder.bindConjuncts(onConflict.indexPredicate());
    Implication implication = Implication.createForConflictTarget(state);
    boolean hasTarget = constraintName != null || !keys.isEmpty();
    List<BoundIndex> arbiters = new ArrayList<>();
    for (BoundIndex candidate : writer.getIndexes()) {
      IndexDefinition index = candidate.getDefinition();
      boolean isNamed = index.isConstraint() && index.name().equals(constraintName);
      List<Expression> indexKeys =
          index.columnIndexes().stream().map(target::bindIndexKey).toList();
      boolean isInferred =
          hasSameKeys(keys, indexKeys)
              && hasOperatorClasses(onConflict, keys, index, indexKeys)
              && implication.isPredicateImplied(target, index, conjuncts);
      // An unfinished index lacks rows, and may never become a constraint.
      if (index.isUnique()
          && index.isPublished()
          && index.kind() != IndexDefinition.Kind.ROW_ID
          && (!hasTarget || isNamed || isInferred)) {
        arbiters.add(candidate);
        if (isNamed) {
          state
              .getRequirements()
              .addUse(target.getTable(), Privilege.SELECT, index.columnIndexes());
        }
      }
    }
    return arbiters;
  }

  private List<BoundIndex> inferArbiters(
      OnConflict onConflict, TableSource target, TableWriter writer, Scope scope) {
    TableDefinition table = target.getTable();
    String constraintName = onConflict.constraintName();
    List<BoundIndex> arbiters = findMatchingIndexes(onConflict, target, writer, scope);
    if (arbiters.isEmpty() && constraintName != null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "unique constraint \""
              + constraintName
              + "\" for table \""
              + table.name()
              + "\" does not exist");
    }
    if (arbiters.isEmpty() && !onConflict.indexKeys().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    return arbiters;
  }

  /**
   * Returns whether {@code index} has each operator class that is written after one of {@code
   * keys}.
   */
  private boolean hasOperatorClasses(
      OnConflict onConflict,
      List<Expression> keys,
      IndexDefinition index,
      List<Expression> indexKeys) {
    for (int i = 0; i < keys.size(); i++) {
      Expression key = keys.get(i);
      String operatorClass = onConflict.indexKeys().get(i).operatorClass();
      if (operatorClass != null
          && IntStream.range(0, indexKeys.size())
              .noneMatch(
                  position ->
                      keyMatcher.isEquivalent(key, indexKeys.get(position))
                          && index.getColumnOptions(position).hasOperatorClass(operatorClass))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasSameKeys(List<Expression> left, List<Expression> right) {
    return left.stream()
            .allMatch(key -> right.stream().anyMatch(other -> keyMatcher.isEquivalent(key, other)))
        && right.stream()
            .allMatch(key -> left.stream().anyMatch(other -> keyMatcher.isEquivalent(key, other)));
  }

  /** Returns the new value of every column of {@code target}. */
  private List<Expression> bindAssignments(
      List<Assignment> assignments, TableSource target, Scope scope) {
    TableDefinition table = target.getTable();
    ExpressionBinder binder = ExpressionBinder.create(state, scope, "UPDATE");
    List<Expression> values = new ArrayList<>();
    for (ColumnDefinition column : table.columns()) {
      values.add(column.isStored() ? target.getColumn(values.size()) : tables.bindDefault(column));
    }
    Set<String> assignedNames = new HashSet<>();
    for (Assignment assignment : assignments) {
      int columnIndex = table.getColumnIndex(assignment.columnName());
      values.set(
          columnIndex,
          state.foldConstant(
              bindValue(binder, assignment.value(), table.columns().get(columnIndex), false)));
      if (!assignedNames.add(assignment.columnName())) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "multiple assignments to same column \"" + assignment.columnName() + "\"");
      }
    }
    List<Integer> assignedIndexes =
        assignedNames.stream().map(table::getColumnIndex).sorted().toList();
    state.recordChangedColumns(table, assignedIndexes);
    state.getRequirements().addUse(table, Privilege.UPDATE, assignedIndexes);
    state.recordChangedColumns(table, table.getGeneratedColumnIndexes());
    return values;
  }

  private static BitSet findAssignedColumns(List<Assignment> assignments, TableSource target) {
    var columns = new BitSet();
    assignments.forEach(
        assignment -> columns.set(target.getTable().getColumnIndex(assignment.columnName())));
    return columns;
  }

  Planned planUpdate(Update update, Scope scope) {
    return planRowChange(
        update.table(),
        update.from(),
        update.where(),
        update.assignments(),
        update.returning(),
        scope);
  }

  Planned planDelete(Delete delete, Scope scope) {
    return planRowChange(
        delete.table(), delete.using(), delete.where(), List.of(), delete.returning(), scope);
  }

  private Planned planRowChange(
      TableReference reference,
      List<FromItem> fromItems,
      @Nullable ExpressionSyntax where,
      List<Assignment> assignments,
      List<SelectItem> returning,
      Scope outerScope) {
    TableSource target = bindTarget(reference);
    FromBinder.From from =
        new FromBinder.From(Relation.JoinTree.of(target), target.getNamespace())
            .crossJoin(new FromBinder(state, outerScope).bindList(fromItems));
    Scope scope = outerScope.enter(from.namespace());
    Relation.JoinTree tree =
        from.tree().filter(ExpressionBinder.create(state, scope, "WHERE").bindConjuncts(where));
    SelectList outputs = bindReturning(returning, scope);
    List<Expression> newValues =
        assignments.isEmpty() ? List.of() : bindAssignments(assignments, target, scope);
    if (assignments.isEmpty()) {
      state.getRequirements().addUse(target.getTable(), Privilege.DELETE, Requirement.WHOLE_OBJECT);
      state.recordChangedColumns(target.getTable(), target.getTable().getVisibleColumnIndexes());
    }
    target.useAllColumns();
    int keySlot = target.useKeySlot();
    return new Planned(
        new ModifyRows(
            tables.createWriter(target.getTable(), true),
            JoinPlanner.planJoins(state, tree, List.of(), false).node(),
            state.retainUsed(tree.getSlots()),
            target.getFirstSlot(),
            keySlot,
            newValues,
            findAssignedColumns(assignments, target),
            !fromItems.isEmpty()),
        outputs);
  }

  private TableSource bindTarget(TableReference reference) {
    if (SystemRelations.resolveRelation(reference.name()) != null
        || state.getRelation(reference.name()) instanceof ViewDefinition) {
      throw SqlException.createUnsupported("writing to a view or a system table");
    }
    var target =
        new TableSource(
            state,
            state.referenceTable(state.getRelation(reference.name()), true),
            reference.alias().name());
    state.getRequirements().addTable(target, false);
    return target;
  }

  private SelectList bindReturning(List<SelectItem> items, Scope scope) {
    return SelectList.bind(ExpressionBinder.create(state, scope, "RETURNING"), items);
  }
}
