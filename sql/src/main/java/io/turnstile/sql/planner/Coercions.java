package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.systemcatalog.CatalogCall;
import io.turnstile.sql.systemcatalog.CatalogFunctions;
import io.turnstile.sql.type.Cast;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts expressions between types, and gives untyped literals and parameters their type. */
final class Coercions {
  private final PlanningState state;

  Coercions(PlanningState state) {
    this.state = state;
  }

  static boolean dependsOnTimeZone(SqlType type) {
    return type.getScalarType() == SqlType.TIMESTAMPTZ;
  }

  /** Returns {@code key}, or fails if its values cannot be sorted or grouped. */
  static Expression requireComparable(Expression key) {
    if (key.type().getScalarType().getKind() == SqlType.Kind.RECORD) {
      throw SqlException.createUnsupported("sorting or grouping records");
    }
    if (!key.type().isComparable()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify an equality operator for type " + key.type());
    }
    return key;
  }

  /** Prepares a key of sorting or grouping. */
  Expression resolveKey(Expression key) {
    return requireComparable(resolveUnknown(key));
  }

  static List<SqlType> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  /** Returns the modifier that all {@code expressions} share, or none. */
  static int findCommonModifier(List<Expression> expressions) {
    int modifier = expressions.getFirst().typeModifier();
    return expressions.stream().allMatch(expression -> expression.typeModifier() == modifier)
        ? modifier
        : TypeModifiers.NONE;
  }

  @Nullable Expression tryCoerce(Expression expression, SqlType type, CastContext context) {
    TypeAnnotator annotator = state.getTypeAnnotator();
    if (annotator != null) {
      annotator.recordCoercion(expression, type, context);
    }
    return createConversion(expression, type, context);
  }

  private @Nullable Expression createConversion(
      Expression expression, SqlType type, CastContext context) {
    if (expression.type() == type) {
      return expression;
    }
    if (type.getKind() == SqlType.Kind.OBJECT_REFERENCE) {
      return Casts.find(expression.type(), type, context).isEmpty()
          ? null
          : bindLookup(expression, type);
    }
    if (type.getScalarType().getKind() == SqlType.Kind.OBJECT_REFERENCE
        && expression instanceof Leaves.BoundLiteral
        && expression.type() == SqlType.UNKNOWN) {
      return new CatalogCall(
          CatalogFunctions.getArrayLookup(type),
          List.of(
              Objects.requireNonNull(createConversion(expression, SqlType.TEXT_ARRAY, context))),
          state.getSystemCatalogSlot());
    }
    if (expression.type() == SqlType.UNKNOWN) {
      Expression typed =
          switch (expression) {
            case Leaves.Parameter parameter -> state.inferParameterType(parameter.slot(), type);
            case Leaves.BoundLiteral literal ->
                state.bindLiteral(literal.literalIndex(), literal.text(), type);
            case Leaves.Constant constant ->
                new Leaves.Constant(
                    constant.value() instanceof String text
                        ? state.countValue(type.parseText(text, SqlTimeZone.UTC))
                        : null,
                    type);
            default -> null;
          };
      if (typed != null) {
        return state.getCollations().inheritCollation(typed, List.of(expression));
      }
    }
    Cast cast = Casts.find(expression.type(), type, context).orElse(null);
    if (cast == null) {
      return null;
    }
    return Cast.IDENTITY.equals(cast) && KeyCodec.isCompatible(expression.type(), type)
        ? new Operations.Relabeling(expression, type)
        : new Operations.Conversion(expression, cast, type, TypeModifiers.NONE, false);
  }

  /** Converts a name or an OID to a type such as {@code regclass}. */
  private Expression bindLookup(Expression expression, SqlType type) {
    SqlType keyType =
        expression.type().getCategory() == SqlType.Category.NUMERIC ? SqlType.OID : SqlType.TEXT;
    return new CatalogCall(
        CatalogFunctions.getLookup(type, keyType),
        List.of(
            Objects.requireNonNull(createConversion(expression, keyType, CastContext.EXPLICIT))),
        state.getSystemCatalogSlot());
  }

  Expression coerce(Expression expression, SqlType type, CastContext context) {
    Expression result = tryCoerce(expression, type, context);
    if (result == null) {
      throw new SqlException(
          SqlState.CANNOT_COERCE,
          "cannot cast type "
              + expression.type().getDisplayName()
              + " to "
              + type.getDisplayName());
    }
    return result;
  }

  List<Expression> coerceArguments(List<Expression> arguments, List<SqlType> types) {
    return IntStream.range(0, arguments.size())
        .mapToObj(i -> coerce(arguments.get(i), types.get(i), CastContext.IMPLICIT))
        .toList();
  }

  List<Expression> coerceToCommonType(List<Expression> expressions, String constructName) {
    SqlType type = Casts.findCommonType(getTypes(expressions), constructName);
    return coerceArguments(expressions, Collections.nCopies(expressions.size(), type));
  }

  /** Converts the argument of a clause such as {@code WHERE} or {@code LIMIT}. */
  Expression coerceClause(Expression expression, SqlType type, String clauseName) {
    Expression result = tryCoerce(expression, type, CastContext.ASSIGNMENT);
    if (result == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s"
              .formatted(clauseName, type.getDisplayName(), expression.type().getDisplayName()));
    }
    return result;
  }

  Expression coerceToColumn(Expression expression, ColumnDefinition column) {
    Expression result = tryCoerce(expression, column.getType(), CastContext.ASSIGNMENT);
    if (result == null) {
      throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" is of type %s but expression is of type %s"
                  .formatted(
                      column.name(),
                      column.getType().getDisplayName(),
                      expression.type().getDisplayName()))
          .withHint("You will need to rewrite or cast the expression.");
    }
    return column.typeModifier() == TypeModifiers.NONE
        ? result
        : applyModifier(result, column.typeModifier(), false);
  }

  static Expression applyModifier(Expression expression, int modifier, boolean isExplicit) {
    if (expression.typeModifier() == modifier) {
      return expression;
    }
    return modifier == TypeModifiers.NONE
        ? new Operations.Relabeling(expression, expression.type())
        : new Operations.Conversion(
            expression, Cast.IDENTITY, expression.type(), modifier, isExplicit);
  }

  /** Makes an untyped literal or parameter {@code text}. */
  Expression resolveUnknown(Expression expression) {
    return expression.type() == SqlType.UNKNOWN
        ? coerce(expression, SqlType.TEXT, CastContext.IMPLICIT)
        : expression;
  }

  QueryPlan resolveUnknown(QueryPlan query) {
    return query.withOutputs(query.outputs().stream().map(this::resolveUnknown).toList());
  }
}
