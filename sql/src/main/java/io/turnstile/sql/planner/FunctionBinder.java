package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.SequenceAccess;
import io.turnstile.sql.function.Aggregates;
import io.turnstile.sql.function.Functions;
import io.turnstile.sql.function.JsonConversions;
import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.function.WindowFunctions;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.systemcatalog.CatalogCall;
import io.turnstile.sql.systemcatalog.CatalogFunction;
import io.turnstile.sql.systemcatalog.CatalogFunctions;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds calls of scalar and sequence functions, and passes the other calls to their binders. */
final class FunctionBinder {
  private final ExpressionBinder binder;
  private final PlanningState state;
  private final Coercions coercions;

  FunctionBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.state = binder.state();
    this.coercions = binder.getCoercions();
  }

  Expression bindCall(FunctionCall call) {
    String name = call.name();
    if (call.window() != null) {
      WindowPlanner windows = binder.windows();
      if (windows == null) {
        throw new SqlException(
            SqlState.WINDOWING_ERROR, "window functions are not allowed in " + binder.clauseName());
      }
      return windows.bindCall(call, call.window(), binder);
    }
    if (WindowFunctions.isWindowFunction(name)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
    }
    if (Aggregates.isAggregate(name)) {
      return new AggregateBinder(binder).bindAggregate(call);
    }
    if (SetFunctionBinder.isSetFunction(name)) {
      return new SetFunctionBinder(binder).bindColumn(call);
    }
    List<Expression> arguments =
        new FunctionBinder(
                name.equals("coalesce") ? binder.withoutSetFunctions("COALESCE") : binder)
            .bindArguments(call);
    Expression result =
        switch (name) {
          case "coalesce", "greatest", "least" -> bindVariadic(name, arguments);
          case "nullif" -> bindNullIf(arguments);
          case "nextval", "currval", "setval", "lastval", "pg_get_serial_sequence" ->
              bindSequenceCall(name, arguments);
          default -> bindOrdinaryCall(name.equals("position") ? "strpos" : name, arguments);
        };
    requireScalarSyntax(call);
    if (result.isVolatile()) {
      state.recordVolatileCall();
    }
    return result;
  }

  List<Expression> bindArguments(FunctionCall call) {
    if (JsonConversions.acceptsRecords(call.name())) {
      return call.arguments().stream().map(new ContainerBinder(binder)::bindValueOrRecord).toList();
    }
    boolean isSequenceCall = isRelationArgumentFirst(call.name());
    return binder.bindAll(
        call.arguments().stream()
            .map(argument -> isSequenceCall ? stripRelationCast(argument) : argument)
            .toList());
  }

  private static boolean isRelationArgumentFirst(String functionName) {
    return Set.of("nextval", "currval", "setval").contains(functionName);
  }

  /**
   * Leaves the name in {@code 'name'::regclass}, so that a sequence call reads only its own entry.
   */
  private static ExpressionSyntax stripRelationCast(ExpressionSyntax argument) {
    return argument
                instanceof
                ExpressionSyntax.TypeCast(
                    ExpressionSyntax.Literal literal,
                    ExpressionSyntax.TypeName type)
            && type.builtInType() == SqlType.REGCLASS
            && literal.kind() == Token.Kind.STRING
        ? literal
        : argument;
  }

  private Expression bindOrdinaryCall(String name, List<Expression> arguments) {
    List<SqlType> types = Coercions.getTypes(arguments);
    if (CatalogFunctions.isCatalogFunction(name)) {
      CatalogFunction function = CatalogFunctions.resolve(name, types);
      return new CatalogCall(
          function,
          coercions.coerceArguments(arguments, function.parameterTypes()),
          state.getSystemCatalogSlot());
    }
    SqlType castType =
        SqlType.findByName(name)
            .filter(type -> type.getCatalogName().equals(name) && types.size() == 1)
            .orElse(null);
    Expression cast =
        castType == null
            ? null
            : coercions.tryCoerce(arguments.getFirst(), castType, CastContext.EXPLICIT);
    if (cast != null) {
      return cast;
    }
    ScalarFunction function = Functions.resolveFunction(name, types);
    return state
        .getCollations()
        .createCall(function, coercions.coerceArguments(arguments, function.parameterTypes()));
  }

  static void requireScalarSyntax(FunctionCall call) {
    if (call.hasAggregateSyntax()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, call.name() + " is not an aggregate function");
    }
  }

  private Expression bindVariadic(String name, List<Expression> arguments) {
    if (arguments.isEmpty()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires at least one argument");
    }
    List<Expression> operands =
        coercions.coerceToCommonType(arguments, name.toUpperCase(Locale.ROOT));
    SqlType type = operands.getFirst().type();
    if (!name.equals("coalesce")) {
      Coercions.requireComparable(operands.getFirst());
    }
    int modifier = Coercions.findCommonModifier(operands);
    return name.equals("coalesce")
        ? new Operations.Coalesce(type, modifier, operands)
        : new Operations.Extremum(name.equals("greatest"), type, modifier, operands);
  }

  private Expression bindNullIf(List<Expression> arguments) {
    if (arguments.size() != 2) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "nullif requires two arguments");
    }
    List<SqlType> types =
        Functions.resolveOperator("=", Coercions.getTypes(arguments)).parameterTypes();
    Expression first = arguments.getFirst();
    // PostgreSQL has operators that compare mixed integer or date types without a cast.
    boolean isMixed =
        (first.type().isInteger() && types.getFirst().isInteger())
            || (first.type().getCategory() == SqlType.Category.DATETIME
                && types.getFirst().getCategory() == SqlType.Category.DATETIME);
    Expression operand =
        isMixed ? first : coercions.coerce(first, types.getFirst(), CastContext.IMPLICIT);
    return binder.shareValue(
        operand,
        value ->
            new Operations.Conditional(
                value.type(),
                operand.typeModifier(),
                List.of(
                    new ComparisonBinder(binder)
                        .applyOperator("=", List.of(value, arguments.getLast())),
                    new Leaves.Constant(null, value.type()),
                    value)));
  }

  private Expression bindSequenceCall(String name, List<Expression> writtenArguments) {
    List<Expression> arguments = new ArrayList<>(writtenArguments);
    if (!arguments.isEmpty()
        && !name.equals("pg_get_serial_sequence")
        && Casts.isImplicit(arguments.getFirst().type(), SqlType.OID)
        && arguments.getFirst().type() != SqlType.UNKNOWN) {
      Expression relation =
          coercions.coerce(arguments.getFirst(), SqlType.REGCLASS, CastContext.EXPLICIT);
      arguments.set(0, coercions.coerce(relation, SqlType.TEXT, CastContext.EXPLICIT));
    }
    List<SqlType> types =
        switch (name) {
          case "lastval" -> List.of();
          case "pg_get_serial_sequence" -> List.of(SqlType.TEXT, SqlType.TEXT);
          case "setval" ->
              List.of(SqlType.TEXT, SqlType.INT8, SqlType.BOOL)
                  .subList(0, arguments.size() == 3 ? 3 : 2);
          default -> List.of(SqlType.TEXT);
        };
    requireSignature(name, arguments, types);
    // Only a literal is resolved at its definition. A name of type text follows the session's path.
    SequenceAccess.Source source =
        binder.isStored() && !arguments.isEmpty() && arguments.getFirst().type() == SqlType.UNKNOWN
            ? SequenceAccess.Source.STORED_TEXT
            : SequenceAccess.Source.STATEMENT;
    if (isRelationArgumentFirst(name)
        && arguments.getFirst() instanceof Leaves.Constant(String text, SqlType type)
        && type == SqlType.UNKNOWN) {
      state.addSequenceName(Parser.parseQualifiedName(text));
      // The literal is a regclass, so no cast to text may be written into the stored text.
      arguments.set(0, new Leaves.Constant(text, SqlType.TEXT));
    }
    return new Operations.SequenceCall(
        name,
        name.equals("pg_get_serial_sequence") ? SqlType.TEXT : SqlType.INT8,
        coercions.coerceArguments(arguments, types),
        switch (name) {
          case "nextval" ->
              (sequences, values) -> sequences.getNextValue((String) values[0], source);
          case "currval" ->
              (sequences, values) -> sequences.getCurrentValue((String) values[0], source);
          case "lastval" -> (sequences, _) -> sequences.getLastValue();
          case "setval" ->
              (sequences, values) ->
                  sequences.setValue(
                      (String) values[0],
                      source,
                      (Long) values[1],
                      values.length < 3 || (Boolean) values[2]);
          default ->
              (sequences, values) ->
                  sequences.findSerialSequence((String) values[0], (String) values[1]);
        });
  }

  static void requireSignature(String name, List<Expression> arguments, List<SqlType> types) {
    if (arguments.size() != types.size()
        || !IntStream.range(0, types.size())
            .allMatch(i -> Casts.isImplicit(arguments.get(i).type(), types.get(i)))) {
      throw createUndefinedFunction(name, arguments);
    }
  }

  static SqlException createUndefinedFunction(String name, List<Expression> arguments) {
    boolean isAmbiguous =
        SetFunctionBinder.isSetFunction(name)
            && !arguments.isEmpty()
            && arguments.stream().allMatch(argument -> argument.type() == SqlType.UNKNOWN);
    return new SqlException(
        isAmbiguous ? SqlState.AMBIGUOUS_FUNCTION : SqlState.UNDEFINED_FUNCTION,
        arguments.stream()
            .map(argument -> argument.type().getDisplayName())
            .collect(
                Collectors.joining(
                    ", ",
                    "function " + name + "(",
                    isAmbiguous ? ") is not unique" : ") does not exist")));
  }
}
