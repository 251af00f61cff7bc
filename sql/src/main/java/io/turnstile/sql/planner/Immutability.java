package io.turnstile.sql.planner;

import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.function.Volatility;
import io.turnstile.sql.systemcatalog.CatalogCall;
import io.turnstile.sql.type.SqlType;

/** Decides whether an expression depends on nothing but its row and the statement's parameters. */
final class Immutability {
  private Immutability() {}

  static boolean isImmutable(Expression expression) {
    boolean isOwnOperationImmutable =
        switch (expression) {
          case Operations.Call call ->
              call.function().volatility() == Volatility.IMMUTABLE && !printsEnumLabels(call);
          // Only the precision changes.
          case Operations.Conversion conversion
              when conversion.type() == conversion.operand().type()
                  && Coercions.dependsOnTimeZone(conversion.type()) ->
              true;
          case Operations.Conversion conversion ->
              !Coercions.dependsOnTimeZone(conversion.type())
                  && !Coercions.dependsOnTimeZone(conversion.operand().type())
                  && !dependsOnEnumLabels(conversion);
          case Operations.SequenceCall _, CatalogCall _, SubqueryExpressions.Subplan _ -> false;
          default -> true;
        };
    return isOwnOperationImmutable
        && !printsIntervals(expression)
        && expression.operands().stream().allMatch(Immutability::isImmutable);
  }

  /** Returns whether {@code expression} reads through its transaction. */
  static boolean readsTables(Expression expression, boolean includesSubqueries) {
    return switch (expression) {
      case Operations.Call call
          when call.function().body() instanceof ScalarFunction.ZoneRulesBody ->
          true;
      case Operations.SequenceCall _, CatalogCall _ -> true;
      case SubqueryExpressions.Subplan _ -> includesSubqueries;
      default ->
          expression.operands().stream()
              .anyMatch(operand -> readsTables(operand, includesSubqueries));
    };
  }

  /**
   * Like {@link #isImmutable}, but excludes the text conversions that PostgreSQL declares stable
   * and therefore evaluates only for a row. Stored indexes can contain them.
   */
  static boolean isFoldable(Expression expression) {
    return isImmutable(expression) && !hasStableConversion(expression);
  }

  private static boolean hasStableConversion(Expression expression) {
    boolean convertsOperands =
        expression instanceof Operations.Conversion
            || (expression instanceof Operations.Call call
                && call.type() == SqlType.TEXT
                && call.function().name().equals("||"));
    return expression.operands().stream()
        .anyMatch(
            operand ->
                (convertsOperands && isStableConversion(operand.type(), expression.type()))
                    || hasStableConversion(operand));
  }

  private static boolean isStableConversion(SqlType source, SqlType target) {
    if (source.isArray() && target.isArray()) {
      return isStableConversion(source.getElementType(), target.getElementType());
    }
    if (source.getCategory() == SqlType.Category.STRING) {
      return switch (target.getKind()) {
        case DATE, TIME, TIMESTAMP, INTERVAL, ARRAY, RECORD -> true;
        default -> false;
      };
    }
    return switch (source.getKind()) {
      case DATE, TIMESTAMP, ARRAY, RECORD -> target.getCategory() == SqlType.Category.STRING;
      default -> false;
    };
  }

  static boolean dependsOnIntervalStyle(Expression expression) {
    return printsIntervals(expression)
        || expression.operands().stream().anyMatch(Immutability::dependsOnIntervalStyle);
  }

  private static boolean printsIntervals(Expression expression) {
    return (expression instanceof Operations.Call || expression instanceof Operations.Conversion)
        && expression.type().getScalarType().getCategory() == SqlType.Category.STRING
        && expression.operands().stream()
            .anyMatch(operand -> operand.type().getScalarType() == SqlType.INTERVAL);
  }

  /** A label can be renamed. An {@code ENUM_LABEL} is a parameter, which no index can contain. */
  private static boolean dependsOnEnumLabels(Operations.Conversion conversion) {
    SqlType.Kind source = conversion.operand().type().getScalarType().getKind();
    SqlType.Kind target = conversion.type().getScalarType().getKind();
    return source == SqlType.Kind.ENUM
        || (target == SqlType.Kind.ENUM && source != SqlType.Kind.ENUM_LABEL);
  }

  private static boolean printsEnumLabels(Operations.Call call) {
    return call.type().getCategory() == SqlType.Category.STRING
        && call.operands().stream()
            .anyMatch(operand -> operand.type().getScalarType().getKind() == SqlType.Kind.ENUM);
  }
}
