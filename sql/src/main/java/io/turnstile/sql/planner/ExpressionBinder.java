package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.Aggregation;
import io.turnstile.sql.executor.FunctionScan;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.executor.SubqueryExpressions.SubplanKind;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Leaves.Constant;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.Predicates.Junction;
import io.turnstile.sql.expression.Predicates.Negation;
import io.turnstile.sql.expression.Predicates.ValueTest;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.ExpressionSyntax.ArrayConstructor;
import io.turnstile.sql.parser.ExpressionSyntax.BooleanLiteral;
import io.turnstile.sql.parser.ExpressionSyntax.BooleanTest;
import io.turnstile.sql.parser.ExpressionSyntax.Case;
import io.turnstile.sql.parser.ExpressionSyntax.ColumnReference;
import io.turnstile.sql.parser.ExpressionSyntax.DefaultValue;
import io.turnstile.sql.parser.ExpressionSyntax.DistinctTest;
import io.turnstile.sql.parser.ExpressionSyntax.Exists;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.ExpressionSyntax.InList;
import io.turnstile.sql.parser.ExpressionSyntax.Literal;
import io.turnstile.sql.parser.ExpressionSyntax.Logical;
import io.turnstile.sql.parser.ExpressionSyntax.Not;
import io.turnstile.sql.parser.ExpressionSyntax.NullLiteral;
import io.turnstile.sql.parser.ExpressionSyntax.NullTest;
import io.turnstile.sql.parser.ExpressionSyntax.Operator;
import io.turnstile.sql.parser.ExpressionSyntax.Parameter;
import io.turnstile.sql.parser.ExpressionSyntax.Quantified;
import io.turnstile.sql.parser.ExpressionSyntax.Row;
import io.turnstile.sql.parser.ExpressionSyntax.Star;
import io.turnstile.sql.parser.ExpressionSyntax.Subquery;
import io.turnstile.sql.parser.ExpressionSyntax.TypeCast;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names and types of the expressions in one clause.
 *
 * @param clauseName names the clause in error messages
 * @param isStored whether the text comes from the catalog, so that its literals are constants
 * @param aggregates collects the aggregate calls; null where they are not allowed
 * @param windows collects the window function calls; null where they are not allowed
 * @param setFunctions collects the set-returning calls; null where they are not allowed
 */
record ExpressionBinder(
    PlanningState state,
    Scope scope,
    String clauseName,
    boolean isStored,
    @Nullable List<Aggregation.Aggregate> aggregates,
    @Nullable Map<Integer, FunctionScan.SetFunction> setFunctions,
    @Nullable WindowPlanner windows) {

  static ExpressionBinder create(PlanningState state, Scope scope, String clauseName) {
    return new ExpressionBinder(state, scope, clauseName, false, null, null, null);
  }

  static ExpressionBinder createForStoredText(PlanningState state, Scope scope, String clauseName) {
    return new ExpressionBinder(state, scope, clauseName, true, null, null, null);
  }

  Coercions getCoercions() {
    return new Coercions(state);
  }

  List<Expression> bindAll(List<ExpressionSyntax> expressions) {
    return expressions.stream().map(this::bind).toList();
  }

  /** Binds a boolean clause; an absent one is true. */
  Expression bindCondition(@Nullable ExpressionSyntax syntax) {
    return syntax == null ? Constant.TRUE : bindBoolean(syntax, clauseName);
  }

  List<Expression> bindConjuncts(@Nullable ExpressionSyntax syntax) {
    return syntax == null ? List.of() : Junction.splitConjuncts(bindCondition(syntax));
  }

  private Expression bindBoolean(ExpressionSyntax syntax, String constructName) {
    return getCoercions().coerceClause(bind(syntax), SqlType.BOOL, constructName);
  }

  Expression bind(ExpressionSyntax syntax) {
    state.countNodes(1);
    Expression expression = state.planNested(1, () -> bindNode(syntax));
    if (aggregates != null || clauseName.equals(AggregateBinder.ARGUMENTS_CLAUSE_NAME)) {
      expression = state.replaceVolatileGroupKey(scope, expression);
    }
    if (windows != null) {
      expression = state.replaceVolatileSortKey(scope, expression);
    }
    TypeAnnotator annotator = state.getTypeAnnotator();
    return annotator == null ? expression : annotator.recordBinding(syntax, expression);
  }

  private Expression bindNode(ExpressionSyntax syntax) {
    return switch (syntax) {
      case ColumnReference column -> bindColumn(column);
      case Literal literal -> bindLiteral(literal);
      case BooleanLiteral literal -> new Constant(literal.value(), SqlType.BOOL);
      case NullLiteral _ -> new Constant(null, SqlType.UNKNOWN);
      case Parameter parameter ->
          state.getParameter(isStored ? Integer.MAX_VALUE : parameter.number());
      case Operator operator -> new ComparisonBinder(this).bindOperator(operator);
      case Logical logical -> bindLogical(logical);
      case Not not -> negateCondition(bindBoolean(not.operand(), "NOT"));
      case NullTest test -> bindNullTest(test);
      case BooleanTest test -> new ValueTest(bindBoolean(test.operand(), "IS"), test.expected());
      case DistinctTest test -> new ComparisonBinder(this).bindDistinctTest(test);
      case InList in -> new ComparisonBinder(this).bindInList(in);
      case Quantified quantified -> new ComparisonBinder(this).bindQuantified(quantified);
      case Exists exists ->
          createSubplan(exists.query(), planSubquery(exists.query()), SubplanKind.EXISTS);
      case Subquery subquery -> bindColumnSubquery(subquery.query(), SubplanKind.SCALAR);
      case ExpressionSyntax.ArrayQuery array ->
          bindColumnSubquery(array.query(), SubplanKind.ARRAY);
      case ExpressionSyntax.Subscript subscript ->
          new ContainerBinder(this).bindSubscript(subscript);
      case ExpressionSyntax.FieldSelection selection ->
          new ContainerBinder(this).bindFieldSelection(selection);
      case ExpressionSyntax.Collate collate -> bindCollate(collate);
      case Case conditional -> bindCase(conditional);
      case TypeCast cast -> bindCast(cast);
      case FunctionCall call -> new FunctionBinder(this).bindCall(call);
      case ArrayConstructor array -> new ContainerBinder(this).bindArray(array);
      case DefaultValue _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
      case Row _, Star _ ->
          throw SqlException.createUnsupported(
              "a row value outside a comparison or a JSON function");
    };
  }

  /**
   * As in PostgreSQL, a volatile {@code NOT IN} is a conjunction, which a filter ends at a null.
   */
  private static Expression negateCondition(Expression condition) {
    return condition instanceof Junction(boolean isAnd, List<Expression> operands)
            && !isAnd
            && condition.isVolatile()
        ? new Junction(true, operands.stream().map(ExpressionBinder::negateCondition).toList())
        : new Negation(condition);
  }

  /** PostgreSQL folds constant operands, so they precede a subquery that has side effects. */
  private Expression bindLogical(Logical logical) {
    List<Expression> operands =
        logical.operands().stream()
            .map(operand -> bindBoolean(operand, logical.isAnd() ? "AND" : "OR"))
            .toList();
    if (operands.stream().anyMatch(Projection::containsVolatileSubquery)) {
      operands =
          operands.stream().sorted(Comparator.comparing(operand -> !isFoldable(operand))).toList();
    }
    return new Junction(logical.isAnd(), operands);
  }

  private static boolean isFoldable(Expression expression) {
    return expression.getSlots().isEmpty() && Immutability.isImmutable(expression);
  }

  private Expression bindColumn(ColumnReference column) {
    Namespace.Field field = scope.resolveColumn(column.tableName(), column.columnName());
    findViewAnalyzer().ifPresent(analyzer -> analyzer.recordColumn(column, field, scope));
    state.getEquivalence().putResolvedColumn(column, field.expression());
    return useField(field.expression());
  }

  private Expression bindCollate(ExpressionSyntax.Collate collate) {
    Expression operand = bind(collate.operand());
    Collation.requireCollatable(operand.type());
    // All references to a column share one instance.
    return state
        .getCollations()
        .setExplicit(
            operand instanceof Leaves.Column(int slot, SqlType type, int modifier, String name)
                ? new Leaves.Column(slot, type, modifier, name)
                : operand,
            collate.collation());
  }

  /** Returns the analyzer of a new view, if the text that is being bound is that view's. */
  private Optional<ViewAnalyzer> findViewAnalyzer() {
    return state.getViewAnalyzer().filter(_ -> !isStored);
  }

  Expression useField(Expression field) {
    findViewAnalyzer().ifPresent(analyzer -> analyzer.recordUse(field));
    if (!isStored) {
      state.getRequirements().addRead(field);
    }
    state.markUsed(field.getSlots());
    return field;
  }

  private Expression bindLiteral(Literal literal) {
    SqlType type =
        switch (literal.kind()) {
          case INT4 -> SqlType.INT4;
          case INT8 -> SqlType.INT8;
          case NUMERIC -> SqlType.NUMERIC;
          default -> SqlType.UNKNOWN;
        };
    return isStored || literal.literalIndex() < 0
        ? new Constant(state.countValue(type.parseText(literal.text(), SqlTimeZone.UTC)), type)
        : state.bindLiteral(literal.literalIndex(), literal.text(), type);
  }

  private Expression bindNullTest(NullTest test) {
    List<Expression> tests = new ArrayList<>();
    for (Expression field : bindRow(test.operand())) {
      if (field.type().getKind() == SqlType.Kind.RECORD) {
        throw SqlException.createUnsupported("IS NULL on a record");
      }
      Expression isNull = new ValueTest(field, null);
      tests.add(test.isNegated() ? new Negation(isNull) : isNull);
    }
    return Junction.of(true, tests);
  }

  /** Binds the fields of a row value, or a single value as a row of one field. */
  List<Expression> bindRow(ExpressionSyntax syntax) {
    return syntax instanceof Row row ? bindAll(row.fields()) : List.of(bind(syntax));
  }

  QueryPlan planSubquery(Statement.Query query) {
    if (isStored) {
      throw SqlException.createUnsupported("a subquery in " + clauseName);
    }
    return getCoercions().resolveUnknown(new QueryPlanner(state).planQuery(query, scope));
  }

  SubqueryExpressions.Subplan createSubplan(
      Statement.Query syntax, QueryPlan query, SubplanKind kind) {
    var subplan = new SubqueryExpressions.Subplan(query, kind, state.allocateCache(new BitSet()));
    state.getEquivalence().putSubquerySource(subplan, syntax, scope);
    return subplan;
  }

  private Expression bindColumnSubquery(Statement.Query subquery, SubplanKind kind) {
    QueryPlan query = planSubquery(subquery);
    if (query.outputs().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return createSubplan(subquery, query, kind);
  }

  /** Passes {@code bodyFactory} an expression for {@code value} that it can use repeatedly. */
  Expression shareValue(Expression value, Function<Expression, Expression> bodyFactory) {
    if (!value.isVolatile()
        && value.operands().stream().allMatch(operand -> operand.operands().isEmpty())) {
      return bodyFactory.apply(value);
    }
    int slot = state.allocateSlots(1);
    return new Operations.Let(
        slot,
        value,
        bodyFactory.apply(
            state
                .getCollations()
                .inheritCollation(new Leaves.Temporary(slot, value.type()), List.of(value))));
  }

  private Expression bindCase(Case syntax) {
    ExpressionBinder branchBinder = withoutSetFunctions("CASE");
    if (syntax.operand() == null) {
      return branchBinder.bindBranches(
          syntax, condition -> branchBinder.bindBoolean(condition, "CASE/WHEN"));
    }
    return shareValue(
        getCoercions().resolveUnknown(branchBinder.bind(syntax.operand())),
        operand ->
            branchBinder.bindBranches(
                syntax,
                value ->
                    new ComparisonBinder(this)
                        .applyOperator("=", List.of(operand, branchBinder.bind(value)))));
  }

  ExpressionBinder withoutSetFunctions(String constructName) {
    return setFunctions == null
        ? this
        : new ExpressionBinder(state, scope, constructName, isStored, aggregates, null, windows);
  }

  /**
   * Returns a binder for {@code constructName}, which allows aggregates but no other special calls.
   */
  ExpressionBinder withAggregatesOnly(String constructName) {
    return new ExpressionBinder(state, scope, constructName, isStored, aggregates, null, null);
  }

  private Expression bindBranches(
      Case syntax, Function<ExpressionSyntax, Expression> conditionBinder) {
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (int i = 0; i < syntax.conditions().size(); i++) {
      conditions.add(conditionBinder.apply(syntax.conditions().get(i)));
      results.add(bind(syntax.results().get(i)));
    }
    // PostgreSQL considers the default result first when it chooses the type.
    results.addFirst(bind(syntax.defaultResult()));
    results = getCoercions().coerceToCommonType(results, "CASE");
    List<Expression> operands = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      operands.add(conditions.get(i));
      operands.add(results.get(i + 1));
    }
    operands.add(results.getFirst());
    return new Operations.Conditional(
        results.getFirst().type(), Coercions.findCommonModifier(results), operands);
  }

  private Expression bindCast(TypeCast cast) {
    SqlType type = (isStored ? state.getStoredNames() : state.getNames()).resolveType(cast.type());
    if (cast.type().isSerial()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "a serial type exists only in a column definition");
    }
    Expression result =
        cast.operand() instanceof ArrayConstructor array && type.isArray() && !type.isVector()
            ? new ContainerBinder(this).bindArray(array, type)
            : getCoercions().coerce(bind(cast.operand()), type, CastContext.EXPLICIT);
    return Coercions.applyModifier(result, cast.type().modifier(), true);
  }
}
