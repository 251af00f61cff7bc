package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.executor.Aggregation;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.executor.SubqueryExpressions.CachedRows;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.executor.SubqueryExpressions.Quantification;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.expression.Predicates.ComparisonOperator;
import io.turnstile.sql.expression.Predicates.Distinctness;
import io.turnstile.sql.expression.Predicates.Junction;
import io.turnstile.sql.expression.Predicates.Negation;
import io.turnstile.sql.expression.Predicates.ValueTest;
import io.turnstile.sql.function.Functions;
import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.ExpressionSyntax.DistinctTest;
import io.turnstile.sql.parser.ExpressionSyntax.InList;
import io.turnstile.sql.parser.ExpressionSyntax.Operator;
import io.turnstile.sql.parser.ExpressionSyntax.Quantified;
import io.turnstile.sql.parser.ExpressionSyntax.Row;
import io.turnstile.sql.parser.ExpressionSyntax.Subquery;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds operators, row comparisons, {@code IN}, {@code ANY} and {@code ALL}. */
final class ComparisonBinder {
  private final ExpressionBinder binder;
  private final PlanningState state;
  private final Coercions coercions;

  ComparisonBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.state = binder.state();
    this.coercions = binder.getCoercions();
  }

  Expression bindOperator(Operator syntax) {
    List<ExpressionSyntax> operands = syntax.operands();
    if (operands.size() == 2 && operands.getFirst() instanceof Row) {
      if (!(operands.getLast() instanceof Row)) {
        throw SqlException.createUnsupported(
            "a comparison of a row value with anything but a row value");
      }
      return compareRows(
          syntax.name(), binder.bindRow(operands.getFirst()), binder.bindRow(operands.getLast()));
    }
    return applyOperator(syntax.name(), binder.bindAll(operands));
  }

  /** Returns a {@link Comparison}, which indexes and hash tables can serve, where possible. */
  Expression applyOperator(String name, List<Expression> operands) {
    ScalarFunction function = Functions.resolveOperator(name, Coercions.getTypes(operands));
    List<Expression> arguments = coercions.coerceArguments(operands, function.parameterTypes());
    // PostgreSQL evaluates no operand of a strict operator if the other is the constant NULL.
    if (function.isStrict()
        && arguments.stream().anyMatch(ComparisonBinder::isNullConstant)
        && arguments.stream()
            .allMatch(
                argument ->
                    isNullConstant(argument)
                        || !argument.getSlots().isEmpty()
                        || argument.isVolatile())) {
      return new Operations.NullResult(function.resultType(), arguments);
    }
    ComparisonOperator operator = ComparisonOperator.findBySymbol(name);
    return operator != null
            && KeyCodec.isCompatible(arguments.getFirst().type(), arguments.getLast().type())
        ? new Comparison(operator, List.of(arguments.getFirst()), List.of(arguments.getLast()))
        : state.getCollations().createCall(function, arguments);
  }

  private static boolean isNullConstant(Expression expression) {
    return expression instanceof Leaves.Constant constant && constant.value() == null;
  }

  private Expression compareRows(String name, List<Expression> left, List<Expression> right) {
    requireEqualLength(left, right);
    ComparisonOperator operator = ComparisonOperator.findBySymbol(name);
    if (operator == null) {
      throw SqlException.createUnsupported("operator " + name + " on row values");
    }
    List<Expression> leftFields = new ArrayList<>();
    List<Expression> rightFields = new ArrayList<>();
    List<Expression> comparisons = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      SqlType type = findComparisonType(left.get(i).type(), right.get(i).type());
      leftFields.add(convertForComparison(left.get(i), type));
      rightFields.add(convertForComparison(right.get(i), type));
      List<Expression> fields = List.of(leftFields.get(i), rightFields.get(i));
      comparisons.add(
          fields.stream().anyMatch(ComparisonBinder::isNullConstant)
                  && fields.stream().anyMatch(Expression::isVolatile)
              ? new Operations.NullResult(SqlType.BOOL, fields)
              : new Comparison(operator, List.of(leftFields.get(i)), List.of(rightFields.get(i))));
    }
    return switch (operator) {
      case EQUAL, NOT_EQUAL -> Junction.of(operator == ComparisonOperator.EQUAL, comparisons);
      default -> new Comparison(operator, leftFields, rightFields);
    };
  }

  /** Returns the type in which {@code =} compares values of the two types. */
  private static SqlType findComparisonType(SqlType left, SqlType right) {
    return Casts.findCommonType(
        Functions.resolveOperator("=", List.of(left, right)).parameterTypes(), "=");
  }

  private Expression convertForComparison(Expression expression, SqlType type) {
    return coercions.coerce(expression, type, CastContext.IMPLICIT);
  }

  Expression bindDistinctTest(DistinctTest test) {
    List<Expression> left = binder.bindRow(test.left());
    List<Expression> right = binder.bindRow(test.right());
    requireEqualLength(left, right);
    // A comparison with the literal NULL needs no operator, which json lacks.
    if (left.size() == 1
        && (test.left() instanceof ExpressionSyntax.NullLiteral
            || test.right() instanceof ExpressionSyntax.NullLiteral)) {
      Expression operand =
          (test.left() instanceof ExpressionSyntax.NullLiteral ? right : left).getFirst();
      if (operand.type().getScalarType() == SqlType.JSON) {
        return new Negation(new ValueTest(operand, null));
      }
    }
    List<Expression> tests = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      SqlType type = findComparisonType(left.get(i).type(), right.get(i).type());
      tests.add(
          new Distinctness(
              convertForComparison(left.get(i), type), convertForComparison(right.get(i), type)));
    }
    return Junction.of(false, tests);
  }

  Expression bindInList(InList syntax) {
    List<Expression> left = binder.bindRow(syntax.left());
    List<List<Expression>> rows = new ArrayList<>();
    for (ExpressionSyntax element : syntax.elements()) {
      rows.add(new ArrayList<>(binder.bindRow(element)));
      requireEqualLength(left, rows.getLast());
    }
    if (Stream.concat(left.stream(), rows.stream().flatMap(List::stream))
        .noneMatch(Expression::isVolatile)) {
      return compareWithStableList(left, rows);
    }
    // PostgreSQL compares with the single values that read no column of this query at once, and
    // first. It evaluates the left side again for each other element, until one is equal.
    BitSet localSlots = binder.scope().namespace().getSlots();
    List<Aggregation.Aggregate> aggregates = binder.aggregates();
    if (aggregates != null) {
      aggregates.forEach(aggregate -> localSlots.set(aggregate.slot()));
    }
    Map<Boolean, List<List<Expression>>> rowsByIsLocal =
        rows.stream()
            .collect(
                Collectors.partitioningBy(
                    row -> row.size() > 1 || row.getFirst().getSlots().intersects(localSlots)));
    List<List<Expression>> otherRows = Objects.requireNonNull(rowsByIsLocal.get(false));
    List<List<Expression>> localRows = Objects.requireNonNull(rowsByIsLocal.get(true));
    if (otherRows.size() < 2) {
      return compareWithEach(left, rows);
    }
    Expression membership = compareWithList(left, otherRows, false);
    return localRows.isEmpty()
        ? membership
        : Junction.of(false, List.of(membership, compareWithEach(left, localRows)));
  }

  /**
   * As in PostgreSQL, two or more single values that read no column of this query get their common
   * type with {@code left}. The list is split only if its columns do not fit that type.
   */
  private Expression compareWithStableList(List<Expression> left, List<List<Expression>> rows) {
    if (left.size() > 1) {
      return compareWithList(left, rows, true);
    }
    Map<Boolean, List<List<Expression>>> rowsByIsLocal =
        rows.stream().collect(Collectors.partitioningBy(row -> readsLocalSlots(row.getFirst())));
    List<List<Expression>> otherRows = Objects.requireNonNull(rowsByIsLocal.get(false));
    List<List<Expression>> localRows = Objects.requireNonNull(rowsByIsLocal.get(true));
    if (localRows.isEmpty()
        || otherRows.size() < 2
        || findElementType(left.getFirst(), rows, 0, true) != SqlType.UNKNOWN) {
      return compareWithList(left, rows, !localRows.isEmpty());
    }
    return binder.shareValue(
        left.getFirst(),
        value ->
            Junction.of(
                false,
                List.of(
                    compareWithList(List.of(value), otherRows, false),
                    compareWithEach(List.of(value), localRows))));
  }

  /** Returns whether {@code element} reads more than the columns of enclosing queries. */
  private boolean readsLocalSlots(Expression element) {
    var slots = new BitSet();
    element.collectSlots(slots);
    if (!slots.isEmpty() && !slots.intersects(binder.scope().namespace().getSlots())) {
      for (Scope outer = binder.scope().parent(); outer != null; outer = outer.parent()) {
        slots.andNot(outer.namespace().getSlots());
      }
    }
    return !slots.isEmpty();
  }

  /** {@code canHaveColumns} is false if {@code rows} read no column of this query. */
  private Expression compareWithList(
      List<Expression> left, List<List<Expression>> rows, boolean canHaveColumns) {
    List<SqlType> elementTypes = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      elementTypes.add(findElementType(left.get(i), rows, i, canHaveColumns));
    }
    if (rows.size() == 1 || elementTypes.contains(SqlType.UNKNOWN)) {
      return left.size() == 1
          ? binder.shareValue(left.getFirst(), value -> compareWithEach(List.of(value), rows))
          : compareWithEach(left, rows);
    }
    List<Expression> leftFields = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      SqlType type = findComparisonType(left.get(i).type(), elementTypes.get(i));
      leftFields.add(convertForComparison(left.get(i), type));
      for (List<Expression> row : rows) {
        Expression element = row.get(i);
        if (element.type() != elementTypes.get(i)) {
          element = convertForComparison(element, elementTypes.get(i));
        }
        row.set(i, convertForComparison(element, type));
      }
    }
    return new Membership(leftFields, cacheRows(new RowSource.OfList(rows)));
  }

  private Expression compareWithEach(List<Expression> left, List<List<Expression>> rows) {
    return Junction.of(false, rows.stream().map(row -> compareRows("=", left, row)).toList());
  }

  /**
   * Returns the common type of one field of an {@code IN} list, or {@code UNKNOWN} if none fits.
   */
  private SqlType findElementType(
      Expression left, List<List<Expression>> rows, int fieldIndex, boolean canHaveColumns) {
    List<SqlType> types = new ArrayList<>(List.of(left.type()));
    rows.forEach(row -> types.add(row.get(fieldIndex).type()));
    boolean hasColumns =
        canHaveColumns && rows.stream().anyMatch(row -> !row.get(fieldIndex).getSlots().isEmpty());
    List<SqlType> knownTypes =
        types.stream().filter(type -> type != SqlType.UNKNOWN).distinct().toList();
    // PostgreSQL compares rows and columns one by one, where a real and an exact number meet as
    // double
    // precision.
    if ((rows.getFirst().size() > 1 || hasColumns)
        && knownTypes.size() > 1
        && knownTypes.contains(SqlType.FLOAT4)) {
      return SqlType.UNKNOWN;
    }
    for (SqlType type : knownTypes) {
      // PostgreSQL compares with a column in that column's type.
      if (type.getCategory() != knownTypes.getFirst().getCategory()
          || (hasColumns
              && (left.type() == SqlType.UNKNOWN || !KeyCodec.isCompatible(type, left.type())))) {
        return SqlType.UNKNOWN;
      }
    }
    // Each row resolves its own operator. Only exact numbers compare alike in any common type.
    if (rows.getFirst().size() > 1
        && !knownTypes.stream().allMatch(type -> type.isInteger() || type == SqlType.NUMERIC)
        && knownTypes.size() > 1) {
      List<SqlType> comparisonTypes =
          types.stream()
              .skip(1)
              .distinct()
              .map(type -> findComparisonType(left.type(), type))
              .distinct()
              .toList();
      return comparisonTypes.size() == 1 ? comparisonTypes.getFirst() : SqlType.UNKNOWN;
    }
    if (state.hasTypedLists() && !hasColumns && types.stream().skip(1).distinct().count() == 1) {
      return types.getLast();
    }
    SqlType commonType = Casts.findCommonType(types, "IN");
    return knownTypes.stream().allMatch(type -> Casts.isImplicit(type, commonType))
        ? commonType
        : SqlType.UNKNOWN;
  }

  Expression bindQuantified(Quantified syntax) {
    boolean isMembership = syntax.operator().equals(syntax.isAll() ? "<>" : "=");
    QueryPlan query =
        syntax.right() instanceof Subquery subquery ? binder.planSubquery(subquery.query()) : null;
    List<Expression> left = binder.bindRow(syntax.left());
    if (left.size() > 1 && (query == null || !isMembership)) {
      throw SqlException.createUnsupported("a row value with ANY or ALL");
    }
    Expression result =
        query != null
            ? quantifyOverQuery(syntax, isMembership, left, query)
            : quantifyOverArray(syntax, isMembership, left.getFirst(), binder.bind(syntax.right()));
    return isMembership && syntax.isAll() ? new Negation(result) : result;
  }

  private Expression quantifyOverQuery(
      Quantified syntax, boolean isMembership, List<Expression> left, QueryPlan query) {
    Statement.Query querySyntax = ((Subquery) syntax.right()).query();
    if (query.outputs().size() != left.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "subquery has too "
              + (query.outputs().size() > left.size() ? "many" : "few")
              + " columns");
    }
    if (!isMembership) {
      return quantify(
          syntax,
          left.getFirst(),
          query.outputs().getFirst().type(),
          new RowSource.OfQuery(
              binder.createSubplan(querySyntax, query, SubqueryExpressions.SubplanKind.SCALAR)));
    }
    List<Expression> leftFields = new ArrayList<>();
    List<Expression> outputs = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      SqlType type = findComparisonType(left.get(i).type(), query.outputs().get(i).type());
      leftFields.add(convertForComparison(left.get(i), type));
      outputs.add(convertForComparison(query.outputs().get(i), type));
    }
    return new Membership(
        leftFields,
        cacheRows(
            new RowSource.OfQuery(
                binder.createSubplan(
                    querySyntax,
                    query.withOutputs(outputs),
                    SubqueryExpressions.SubplanKind.SCALAR))));
  }

  private Expression quantifyOverArray(
      Quantified syntax, boolean isMembership, Expression left, Expression array) {
    if (array.type() != SqlType.UNKNOWN && !array.type().isArray()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    SqlType elementType = array.type().isArray() ? array.type().getElementType() : SqlType.UNKNOWN;
    SqlType type =
        isMembership
            ? findComparisonType(left.type(), elementType)
            : Functions.resolveOperator(syntax.operator(), List.of(left.type(), elementType))
                .parameterTypes()
                .getLast();
    var source = new RowSource.OfArray(convertForComparison(array, type.getArrayType()));
    return isMembership
        ? new Membership(List.of(convertForComparison(left, type)), cacheRows(source))
        : quantify(syntax, left, type, source);
  }

  private Expression quantify(
      Quantified syntax, Expression left, SqlType elementType, RowSource source) {
    var element =
        state
            .getCollations()
            .inheritCollation(
                new Leaves.Temporary(state.allocateSlots(1), elementType), source.getOperands());
    return binder.shareValue(
        left,
        value -> {
          Expression condition = applyOperator(syntax.operator(), List.of(value, element));
          if (condition.type() != SqlType.BOOL) {
            throw new SqlException(
                SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL requires operator to yield boolean");
          }
          return new Quantification(syntax.isAll(), condition, element.slot(), cacheRows(source));
        });
  }

  private CachedRows cacheRows(RowSource source) {
    var slots = new BitSet();
    List<Expression> operands = source.getOperands();
    operands.forEach(operand -> operand.collectSlots(slots));
    return new CachedRows(
        source,
        operands.stream().anyMatch(Expression::isVolatile) ? null : state.allocateCache(slots));
  }

  private static void requireEqualLength(List<Expression> left, List<Expression> right) {
    if (left.size() != right.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
  }
}
