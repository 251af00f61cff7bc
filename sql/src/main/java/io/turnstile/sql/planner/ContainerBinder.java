package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Containers;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.function.ArrayFunctions;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/** Binds the expressions that build or take apart arrays and records. */
final class ContainerBinder {
  private final ExpressionBinder binder;
  private final Coercions coercions;

  ContainerBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.coercions = binder.getCoercions();
  }

  Expression bindArray(ExpressionSyntax.ArrayConstructor array) {
    if (array.elements().isEmpty()) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
    }
    List<Expression> elements = coercions.coerceToCommonType(bindElements(array), "ARRAY");
    return new Containers.ListValue(elements.getFirst().type().getArrayType(), elements);
  }

  /** Binds a constructor under a cast to {@code type}, which gives the elements their type. */
  Expression bindArray(ExpressionSyntax.ArrayConstructor array, SqlType type) {
    return new Containers.ListValue(
        type,
        bindElements(array).stream()
            .map(element -> coercions.coerce(element, type.getElementType(), CastContext.EXPLICIT))
            .toList());
  }

  /** An element that is an array would add a dimension, also under a cast to a text array. */
  private List<Expression> bindElements(ExpressionSyntax.ArrayConstructor array) {
    List<Expression> elements = binder.bindAll(array.elements());
    if (elements.stream().anyMatch(element -> element.type().isArray())) {
      throw SqlException.createUnsupported("a multidimensional array");
    }
    return elements;
  }

  Expression bindSubscript(ExpressionSyntax.Subscript subscript) {
    Expression operand = binder.bind(subscript.operand());
    if (operand.type() == SqlType.JSONB
        || subscript.operand() instanceof ExpressionSyntax.Subscript) {
      throw SqlException.createUnsupported("a subscript of jsonb or of a second dimension");
    }
    if (operand.type() == SqlType.NAME) {
      operand = new Operations.Call(ArrayFunctions.NAME_BYTES, List.of(operand));
    }
    if (!operand.type().isArray()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type " + operand.type() + " because it does not support subscripting");
    }
    return new Containers.Element(
        operand,
        coercions.coerceClause(binder.bind(subscript.index()), SqlType.INT4, "an array subscript"));
  }

  Expression bindFieldSelection(ExpressionSyntax.FieldSelection selection) {
    Expression record = bindValueOrRecord(selection.operand());
    if (record.type().getKind() != SqlType.Kind.RECORD) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "column notation .%s applied to type %s, which is not a composite type"
              .formatted(selection.fieldName(), record.type()));
    }
    return Containers.FieldValue.listAll(record).stream()
        .filter(field -> field.getLabel().equals(selection.fieldName()))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "could not identify column \""
                        + selection.fieldName()
                        + "\" in record data type"));
  }

  /** Like {@link ExpressionBinder#bind}, but a row constructor or a table's name gives a record. */
  Expression bindValueOrRecord(ExpressionSyntax syntax) {
    Scope scope = binder.scope();
    return switch (syntax) {
      case ExpressionSyntax.Row row ->
          createRecord(
              IntStream.range(0, row.fields().size())
                  .mapToObj(
                      i ->
                          new Namespace.Field(
                              "f" + (i + 1),
                              coercions.resolveUnknown(binder.bind(row.fields().get(i)))))
                  .toList());
      case ExpressionSyntax.Star(QualifiedName tableName) when tableName != null ->
          bindWholeRow(scope.resolveTable(tableName));
      case ExpressionSyntax.ColumnReference(QualifiedName tableName, String name)
          when tableName == null && scope.findField(name) == null && scope.hasTable(name) ->
          bindWholeRow(scope.resolveTable(new QualifiedName(null, name)));
      default -> binder.bind(syntax);
    };
  }

  private Expression bindWholeRow(Namespace.Table table) {
    if ((table.isNullable() && !table.isScalar())
        || binder.isStored()
        || binder.state().getViewAnalyzer().isPresent()) {
      throw SqlException.createUnsupported(
          "a whole-row reference in a view, in a constraint or to the nullable side of an outer join");
    }
    List<Namespace.Field> fields = Namespace.retainVisible(table.rowFields());
    fields.forEach(field -> binder.useField(field.expression()));
    return table.isScalar() ? fields.getFirst().expression() : createRecord(fields);
  }

  private static Expression createRecord(List<Namespace.Field> fields) {
    return new Containers.ListValue(
        SqlType.ofRecord(
            fields.stream()
                .map(field -> new SqlType.Field(field.name(), field.expression().type()))
                .toList()),
        fields.stream().map(Namespace.Field::expression).toList());
  }
}
