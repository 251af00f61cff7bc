package io.turnstile.sql.parser;

import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written, before names and types are resolved. */
public sealed interface ExpressionSyntax {
  record ColumnReference(@Nullable QualifiedName tableName, String columnName)
      implements ExpressionSyntax {}

  /** All columns. */
  record Star(@Nullable QualifiedName tableName) implements ExpressionSyntax {}

  /** A number or string; {@code literalIndex} is {@link Token#literalIndex}. */
  record Literal(Token.Kind kind, String text, int literalIndex) implements ExpressionSyntax {}

  record BooleanLiteral(boolean value) implements ExpressionSyntax {}

  record NullLiteral() implements ExpressionSyntax {}

  /** {@code $number}, counted from 1. */
  record Parameter(int number) implements ExpressionSyntax {}

  /** The keyword {@code DEFAULT} in {@code VALUES} or {@code SET}. */
  record DefaultValue() implements ExpressionSyntax {}

  /** A prefix operator with one operand, or an infix operator with two. */
  record Operator(String name, List<ExpressionSyntax> operands) implements ExpressionSyntax {}

  /** {@code AND} or {@code OR} over any number of operands. */
  record Logical(boolean isAnd, List<ExpressionSyntax> operands) implements ExpressionSyntax {}

  record Not(ExpressionSyntax operand) implements ExpressionSyntax {}

  record NullTest(ExpressionSyntax operand, boolean isNegated) implements ExpressionSyntax {}

  /** {@code IS TRUE}, {@code IS FALSE}, or {@code IS UNKNOWN} if {@code expected} is null. */
  record BooleanTest(ExpressionSyntax operand, @Nullable Boolean expected)
      implements ExpressionSyntax {}

  record DistinctTest(ExpressionSyntax left, ExpressionSyntax right) implements ExpressionSyntax {}

  record InList(ExpressionSyntax left, List<ExpressionSyntax> elements)
      implements ExpressionSyntax {}

  /** {@code ANY} or {@code ALL} over an array or a {@link Subquery}. */
  record Quantified(String operator, boolean isAll, ExpressionSyntax left, ExpressionSyntax right)
      implements ExpressionSyntax {}

  record Exists(Statement.Query query) implements ExpressionSyntax {}

  record Subquery(Statement.Query query) implements ExpressionSyntax {}

  record Case(
      @Nullable ExpressionSyntax operand,
      List<ExpressionSyntax> conditions,
      List<ExpressionSyntax> results,
      ExpressionSyntax defaultResult)
      implements ExpressionSyntax {}

  record TypeCast(ExpressionSyntax operand, TypeName type) implements ExpressionSyntax {}

  record FunctionCall(
      String name,
      List<ExpressionSyntax> arguments,
      boolean isStar,
      boolean isDistinct,
      List<Statement.SortItem> orderBy,
      @Nullable ExpressionSyntax filter,
      Statement.@Nullable Window window)
      implements ExpressionSyntax {
    static FunctionCall of(String name, List<ExpressionSyntax> arguments) {
      return new FunctionCall(name, arguments, false, false, List.of(), null, null);
    }

    /** Returns whether the call uses syntax that only an aggregate accepts. */
    public boolean hasAggregateSyntax() {
      return isStar || isDistinct || !orderBy.isEmpty() || filter != null;
    }
  }

  record Row(List<ExpressionSyntax> fields) implements ExpressionSyntax {}

  record ArrayConstructor(List<ExpressionSyntax> elements) implements ExpressionSyntax {}

  /** {@code ARRAY(query)}. */
  record ArrayQuery(Statement.Query query) implements ExpressionSyntax {}

  record Subscript(ExpressionSyntax operand, ExpressionSyntax index) implements ExpressionSyntax {}

  /** {@code (operand).fieldName}. */
  record FieldSelection(ExpressionSyntax operand, String fieldName) implements ExpressionSyntax {}

  /** {@code COLLATE}. */
  record Collate(ExpressionSyntax operand, Collation collation) implements ExpressionSyntax {}

  /**
   * A type and its modifier in PostgreSQL's encoding.
   *
   * @param name the name in {@code pg_type} of the type, or of its elements if {@code isArray}
   * @param builtInType null if the catalog must resolve {@code name}; an integer type if {@code
   *     isSerial}
   */
  record TypeName(
      @Nullable String schemaName,
      String name,
      @Nullable SqlType builtInType,
      boolean isArray,
      int modifier,
      boolean isSerial,
      @Nullable Collation collation) {
    TypeName(
        String name,
        @Nullable SqlType builtInType,
        boolean isArray,
        int modifier,
        boolean isSerial) {
      this(null, name, builtInType, isArray, modifier, isSerial, null);
    }

    public QualifiedName getQualifiedName() {
      return new QualifiedName(schemaName, name);
    }

    public TypeName withCollation(Collation newCollation) {
      return new TypeName(schemaName, name, builtInType, isArray, modifier, isSerial, newCollation);
    }
  }
}
