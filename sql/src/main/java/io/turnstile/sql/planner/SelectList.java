package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.expression.Containers;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.ExpressionSyntax.ArrayConstructor;
import io.turnstile.sql.parser.ExpressionSyntax.BooleanLiteral;
import io.turnstile.sql.parser.ExpressionSyntax.Case;
import io.turnstile.sql.parser.ExpressionSyntax.ColumnReference;
import io.turnstile.sql.parser.ExpressionSyntax.Exists;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.ExpressionSyntax.Literal;
import io.turnstile.sql.parser.ExpressionSyntax.NullLiteral;
import io.turnstile.sql.parser.ExpressionSyntax.Star;
import io.turnstile.sql.parser.ExpressionSyntax.Subquery;
import io.turnstile.sql.parser.ExpressionSyntax.TypeCast;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The bound items of {@code SELECT} or {@code RETURNING}, with {@code *} expanded. Mutable. */
record SelectList(List<Expression> expressions, List<String> names) {
  private static final int MAX_COLUMN_COUNT = 1664;
  private static final String ANONYMOUS_NAME = "?column?";

  static SelectList bind(ExpressionBinder binder, List<Statement.SelectItem> items) {
    return bind(binder, items, _ -> {});
  }

  /** {@code itemListener} receives the index of each item's first column before it is bound. */
  static SelectList bind(
      ExpressionBinder binder, List<Statement.SelectItem> items, IntConsumer itemListener) {
    var list = new SelectList(new ArrayList<>(), new ArrayList<>());
    for (Statement.SelectItem item : items) {
      itemListener.accept(list.names.size());
      if (item.expression() instanceof Star star) {
        QualifiedName tableName = star.tableName();
        Namespace namespace = binder.scope().namespace();
        if (tableName == null && namespace.tables().isEmpty()) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        List<Namespace.Field> fields =
            Namespace.retainVisible(
                tableName == null
                    ? namespace.fields()
                    : binder.scope().resolveTable(tableName).fields());
        binder
            .state()
            .getViewAnalyzer()
            .ifPresent(analyzer -> analyzer.recordStar(star, fields, binder.scope()));
        for (Namespace.Field field : fields) {
          list.expressions.add(binder.useField(field.expression()));
          list.names.add(field.name());
        }
      } else {
        Expression expression = binder.bind(item.expression());
        list.expressions.add(expression);
        list.names.add(
            item.alias() != null ? item.alias() : deriveName(item.expression(), expression));
      }
      if (list.names.size() > MAX_COLUMN_COUNT) {
        throw new SqlException(
            SqlState.TOO_MANY_COLUMNS,
            "target lists can have at most " + MAX_COLUMN_COUNT + " entries");
      }
    }
    return list;
  }

  private static String deriveName(ExpressionSyntax syntax, Expression expression) {
    String name = findOwnName(syntax, expression);
    if (name != null) {
      return name;
    }
    return switch (syntax) {
      case TypeCast cast -> cast.type().name();
      case ExpressionSyntax.Subscript subscript -> deriveName(subscript.operand(), expression);
      case Case _ -> "case";
      default -> ANONYMOUS_NAME;
    };
  }

  /** Returns a name that a cast or {@code CASE} around {@code syntax} passes on. */
  private static @Nullable String findOwnName(ExpressionSyntax syntax, Expression expression) {
    return switch (syntax) {
      case ColumnReference column -> column.columnName();
      case FunctionCall call -> call.name();
      case TypeCast cast -> findOwnName(cast.operand(), expression);
      case Case conditional -> findOwnName(conditional.defaultResult(), expression);
      case Exists _ -> "exists";
      case ArrayConstructor _, ExpressionSyntax.ArrayQuery _ -> "array";
      case ExpressionSyntax.Subscript subscript ->
          findOwnName(
              subscript.operand(),
              expression instanceof Containers.Element element ? element.array() : expression);
      case ExpressionSyntax.Collate collate -> findOwnName(collate.operand(), expression);
      case ExpressionSyntax.FieldSelection selection -> selection.fieldName();
      case Subquery _ -> {
        Expression inner = expression;
        while (!inner.operands().isEmpty()) {
          inner = inner.operands().getLast();
        }
        yield inner instanceof SubqueryExpressions.Subplan subplan
            ? subplan.query().columnNames().getFirst()
            : null;
      }
      default -> null;
    };
  }

  /** Returns the index of the item that {@code syntax} names by number or by name, or -1. */
  int findItem(PlanningState state, ExpressionSyntax syntax, String clauseName) {
    if (syntax instanceof Literal literal && literal.kind() == Token.Kind.INT4) {
      int position = Integer.parseInt(literal.text());
      if (position < 1 || position > names.size()) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            clauseName + " position " + position + " is not in select list");
      }
      return position - 1;
    }
    if (syntax instanceof Literal
        || syntax instanceof NullLiteral
        || syntax instanceof BooleanLiteral) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clauseName);
    }
    int result = -1;
    if (syntax instanceof ColumnReference column && column.tableName() == null) {
      for (int i = names.size() - 1; i >= 0; i--) {
        if (names.get(i).equals(column.columnName())) {
          if (result >= 0
              && !state
                  .getEquivalence()
                  .isEquivalent(expressions.get(i), expressions.get(result))) {
            throw new SqlException(
                SqlState.AMBIGUOUS_COLUMN,
                clauseName + " \"" + column.columnName() + "\" is ambiguous");
          }
          result = i;
        }
      }
    }
    if (result >= 0 && state.getViewAnalyzer().isPresent()) {
      state.getViewAnalyzer().get().recordResultColumn(syntax, result);
    }
    return result;
  }
}
