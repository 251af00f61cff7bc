package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement as written. */
public sealed interface Statement
    permits Statement.Query,
        Statement.Insert,
        Statement.Update,
        Statement.Delete,
        Statement.Explain,
        SchemaStatement {
  record Query(
      List<CommonTable> commonTables,
      QueryBody body,
      List<SortItem> orderBy,
      @Nullable ExpressionSyntax limit,
      @Nullable ExpressionSyntax offset,
      @Nullable Locking locking)
      implements Statement, QueryBody {}

  /** An {@code INSERT}; {@code source} is null for {@code DEFAULT VALUES}. */
  record Insert(
      List<CommonTable> commonTables,
      TableReference table,
      List<String> columnNames,
      boolean isOverridingSystemValue,
      @Nullable Query source,
      @Nullable OnConflict onConflict,
      List<SelectItem> returning)
      implements Statement {}

  record Update(
      List<CommonTable> commonTables,
      TableReference table,
      List<Assignment> assignments,
      List<FromItem> from,
      @Nullable ExpressionSyntax where,
      List<SelectItem> returning)
      implements Statement {}

  record Delete(
      List<CommonTable> commonTables,
      TableReference table,
      List<FromItem> using,
      @Nullable ExpressionSyntax where,
      List<SelectItem> returning)
      implements Statement {}

  record Explain(Statement statement, ExplainOptions options) implements Statement {}

  record CommonTable(
      String name, List<String> columnNames, Statement statement, boolean isRecursive) {}

  /**
   * A window, which extends the window {@code baseName} of the {@code WINDOW} clause if not null.
   */
  record Window(
      @Nullable String baseName,
      List<ExpressionSyntax> partitionBy,
      List<SortItem> orderBy,
      @Nullable WindowFrame frame) {
    public Window resolveBase(Map<String, Window> namedWindows) {
      if (baseName == null) {
        return this;
      }
      Window base = namedWindows.get(baseName);
      if (base == null) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "window \"" + baseName + "\" does not exist");
      }
      if (!partitionBy.isEmpty()
          || (!orderBy.isEmpty() && !base.orderBy.isEmpty())
          || (base.frame != null && (frame != null || !orderBy.isEmpty()))) {
        throw new SqlException(
            SqlState.WINDOWING_ERROR, "cannot override a clause of window \"" + baseName + "\"");
      }
      return new Window(
          null,
          base.partitionBy,
          orderBy.isEmpty() ? base.orderBy : orderBy,
          frame == null ? base.frame : frame);
    }
  }

  /** {@code ROWS} or, if {@code isRange}, {@code RANGE}, whose current row includes its peers. */
  record WindowFrame(boolean isRange, FrameBound start, FrameBound end) {
    public static final WindowFrame DEFAULT =
        new WindowFrame(
            true,
            new FrameBound(FrameBound.Kind.UNBOUNDED_PRECEDING, null),
            FrameBound.CURRENT_ROW);
  }

  /** An end of a window frame. */
  record FrameBound(Kind kind, @Nullable ExpressionSyntax offset) {
    static final FrameBound CURRENT_ROW = new FrameBound(Kind.CURRENT_ROW, null);

    /** In the order of the rows. */
    public enum Kind {
      UNBOUNDED_PRECEDING,
      PRECEDING,
      CURRENT_ROW,
      FOLLOWING,
      UNBOUNDED_FOLLOWING
    }
  }

  /** {@code ON CONFLICT}; without assignments it is {@code DO NOTHING}. */
  record OnConflict(
      List<ConflictKey> indexKeys,
      @Nullable ExpressionSyntax indexPredicate,
      @Nullable String constraintName,
      List<Assignment> assignments,
      @Nullable ExpressionSyntax where) {}

  record ConflictKey(ExpressionSyntax expression, @Nullable String operatorClass) {}

  record Assignment(String columnName, ExpressionSyntax value) {}

  record SelectItem(ExpressionSyntax expression, @Nullable String alias) {}

  record SortItem(ExpressionSyntax expression, boolean isDescending, boolean isNullsFirst) {}

  /**
   * {@code FOR UPDATE} or {@code FOR SHARE}; without {@code tableNames}, of every table in {@code
   * FROM}.
   */
  record Locking(boolean isShared, List<String> tableNames, WaitPolicy waitPolicy) {}

  /** What {@code FOR UPDATE} does with a row that another transaction has locked. */
  enum WaitPolicy {
    WAIT,
    NOWAIT,
    SKIP_LOCKED
  }

  /** The part of a query before {@code ORDER BY}. */
  sealed interface QueryBody {}

  record Select(
      boolean isDistinct,
      List<ExpressionSyntax> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable ExpressionSyntax where,
      List<ExpressionSyntax> groupBy,
      @Nullable ExpressionSyntax having,
      Map<String, Window> windows)
      implements QueryBody {
    /** Returns {@code SELECT *}. */
    public static Select ofAllColumns(List<FromItem> from) {
      List<SelectItem> items = List.of(new SelectItem(new ExpressionSyntax.Star(null), null));
      return new Select(false, List.of(), items, from, null, List.of(), null, Map.of());
    }
  }

  record Values(List<List<ExpressionSyntax>> rows) implements QueryBody {}

  record SetOperation(SetOperator operator, boolean isAll, QueryBody left, QueryBody right)
      implements QueryBody {}

  /** The operator of a {@link SetOperation}. */
  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** An element of {@code FROM}. */
  sealed interface FromItem {}

  record Alias(String name, List<String> columnNames) {}

  /** A relation or common table expression. */
  record TableReference(QualifiedName name, Alias alias) implements FromItem {}

  record DerivedTable(Query query, boolean isLateral, Alias alias) implements FromItem {}

  record TableFunction(ExpressionSyntax.FunctionCall call, boolean hasOrdinality, Alias alias)
      implements FromItem {}

  record Join(
      JoinType type,
      FromItem left,
      FromItem right,
      @Nullable ExpressionSyntax condition,
      List<String> usingColumnNames)
      implements FromItem {}

  /** The type of a {@link Join}; a cross join is an inner join without a condition. */
  enum JoinType {
    INNER,
    LEFT,
    RIGHT
  }
}
