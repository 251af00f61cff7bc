package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.TextRewriter;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Observes the binding of a text, and writes the binder's decisions about types into it: the value
 * and type of each string literal, and the implicit casts. See journal/stored-expressions.md.
 */
final class TypeAnnotator {
  /** What is written; each level includes the preceding ones. */
  enum Level {
    LITERAL_VALUES,
    LITERAL_TYPES,
    IMPLICIT_CASTS
  }

  private record Coercion(SqlType source, SqlType target, boolean isWritten) {}

  private final TextRewriter rewriter;
  private final IdentityHashMap<Expression, ExpressionSyntax> syntaxByExpression =
      new IdentityHashMap<>();

  /** The operand of {@code BETWEEN} or {@code IN} can be converted to several types. */
  private final IdentityHashMap<ExpressionSyntax, Set<Coercion>> coercions =
      new IdentityHashMap<>();

  /** The arguments of functions and the results of {@code CASE}. */
  private final Set<ExpressionSyntax> arguments =
      Collections.newSetFromMap(new IdentityHashMap<>());

  TypeAnnotator(TextRewriter rewriter) {
    this.rewriter = rewriter;
  }

  /** Returns {@code expression}, or for a column a copy that identifies this mention of it. */
  Expression recordBinding(ExpressionSyntax syntax, Expression expression) {
    if (!rewriter.containsNode(syntax)
        || (expression.type() == SqlType.UNKNOWN
            && !(syntax instanceof ExpressionSyntax.Literal)
            && !(syntax instanceof ExpressionSyntax.NullLiteral))) {
      return expression;
    }
    if (syntax instanceof ExpressionSyntax.FunctionCall call && !call.name().equals("nullif")) {
      arguments.addAll(call.arguments());
    } else if (syntax instanceof ExpressionSyntax.Case conditional) {
      arguments.addAll(conditional.results());
      arguments.add(conditional.defaultResult());
    }
    Expression mention =
        expression instanceof Leaves.Column column
            ? new Leaves.Column(column.slot(), column.type(), column.typeModifier(), column.name())
            : expression;
    syntaxByExpression.put(mention, syntax);
    return mention;
  }

  void recordCoercion(Expression expression, SqlType type, CastContext context) {
    ExpressionSyntax syntax = syntaxByExpression.get(expression);
    if (syntax != null) {
      coercions
          .computeIfAbsent(syntax, _ -> new HashSet<>())
          .add(new Coercion(expression.type(), type, context == CastContext.EXPLICIT));
    }
  }

  void writeAnnotations(Level level, LiteralContext context) {
    coercions.forEach(
        (syntax, alternatives) -> {
          Coercion coercion = alternatives.iterator().next();
          if (coercion.source == SqlType.UNKNOWN
              && syntax instanceof ExpressionSyntax.Literal literal) {
            if (alternatives.size() == 1) {
              rewriter.replaceNode(
                  literal,
                  formatLiteral(
                      context.canonicalizeText(literal.text(), coercion.target), coercion, level));
            } else {
              alternatives.forEach(
                  other -> requireContextFree(literal.text(), other.target, context));
            }
          } else if (syntax instanceof ExpressionSyntax.NullLiteral) {
            if (level == Level.IMPLICIT_CASTS
                && alternatives.size() == 1
                && arguments.contains(syntax)
                && coercion.target != SqlType.UNKNOWN
                && coercion.target.getScalarType().getCategory() != SqlType.Category.PSEUDO) {
              rewriter.replaceNode(syntax, "NULL" + formatCast(coercion.target));
            }
          } else if (level == Level.IMPLICIT_CASTS
              && alternatives.size() == 1
              && needsCast(syntax, coercion)) {
            rewriter.encloseNode(syntax, "(", ")" + formatCast(coercion.target));
          }
        });
  }

  private static String formatLiteral(String text, Coercion coercion, Level level) {
    if (level == Level.LITERAL_VALUES || coercion.isWritten) {
      return Identifiers.quoteLiteral(text);
    } else if (coercion.target == SqlType.BOOL) {
      return SqlType.BOOL.parseText(text, SqlTimeZone.UTC).toString();
    }
    return coercion.target == SqlType.INT4 && !text.startsWith("-")
        ? text
        : Identifiers.quoteLiteral(text) + formatCast(coercion.target);
  }

  private static void requireContextFree(String text, SqlType type, LiteralContext context) {
    if (!context
        .canonicalizeText(text, type)
        .equals(LiteralContext.STORED.canonicalizeText(text, type))) {
      throw SqlException.createUnsupported(
              "storing the literal %s, which is read both as %s and as another type,"
                  .formatted(Identifiers.quoteLiteral(text), type))
          .withHint("Add a cast to the literal.");
    }
  }

  /**
   * PostgreSQL has operators for mixed integer, floating-point and date types, so it adds no cast
   * there.
   */
  private boolean needsCast(ExpressionSyntax syntax, Coercion coercion) {
    List<SqlType> types = List.of(coercion.source.getScalarType(), coercion.target.getScalarType());
    boolean hasMixedOperators =
        types.stream().allMatch(SqlType::isInteger)
            || List.of(SqlType.FLOAT4, SqlType.FLOAT8).containsAll(types)
            || types.stream().allMatch(type -> type.getCategory() == SqlType.Category.DATETIME);
    return !coercion.isWritten
        && coercion.source != coercion.target
        && !(syntax instanceof ExpressionSyntax.ArrayConstructor)
        && (!hasMixedOperators || arguments.contains(syntax));
  }

  private static String formatCast(SqlType type) {
    SqlType scalarType = type.getScalarType();
    return "::"
        + (scalarType.getKind() == SqlType.Kind.ENUM
            ? scalarType.getEnumType().fullName().formatQualified() + (type.isArray() ? "[]" : "")
            : TypeModifiers.formatType(type, TypeModifiers.NONE));
  }
}
