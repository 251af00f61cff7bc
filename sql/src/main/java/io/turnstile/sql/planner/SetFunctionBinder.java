package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.FunctionScan;
import io.turnstile.sql.executor.FunctionScan.SetFunction;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.function.Functions;
import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.function.SetFunctions;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.systemcatalog.CatalogCall;
import io.turnstile.sql.systemcatalog.CatalogFunction;
import io.turnstile.sql.systemcatalog.CatalogFunctions;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Binds calls of set-returning functions. */
final class SetFunctionBinder {
  private final ExpressionBinder binder;
  private final PlanningState state;
  private final Coercions coercions;

  SetFunctionBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.state = binder.state();
    this.coercions = binder.getCoercions();
  }

  static boolean isSetFunction(String name) {
    return name.equals("generate_series")
        || name.equals("unnest")
        || CatalogFunctions.isSetFunction(name)
        || SetFunctions.isSetFunction(name);
  }

  /** Binds a call in the select list. */
  Expression bindColumn(FunctionCall call) {
    Map<Integer, SetFunction> setFunctions = binder.setFunctions();
    if (setFunctions == null) {
      throw SqlException.createUnsupported("a set-returning function in " + binder.clauseName());
    }
    List<SetFunction> functions = bindFunctions(call);
    if (functions.size() > 1) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "unnest takes several arrays only in FROM");
    }
    SetFunction function = functions.getFirst();
    int slot =
        setFunctions.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().getClass() == function.getClass()
                        && function.arguments().stream().noneMatch(Expression::isVolatile)
                        && state
                            .getEquivalence()
                            .isEquivalent(entry.getValue().arguments(), function.arguments()))
            .map(Map.Entry::getKey)
            .findAny()
            .orElseGet(() -> state.allocateSlots(1));
    setFunctions.putIfAbsent(slot, function);
    return state
        .getCollations()
        .inheritCollation(
            new Leaves.Column(
                slot, functions.getFirst().getResultType(), TypeModifiers.NONE, call.name()),
            functions.getFirst().arguments());
  }

  /**
   * Returns one function for each array of {@code unnest}, and otherwise only that of {@code call}.
   */
  List<SetFunction> bindFunctions(FunctionCall call) {
    FunctionBinder.requireScalarSyntax(call);
    List<Expression> arguments =
        binder.withoutSetFunctions("a function's arguments").bindAll(call.arguments());
    if (call.name().equals("generate_series")) {
      return List.of(bindSeries(arguments));
    }
    if (CatalogFunctions.isSetFunction(call.name())) {
      CatalogFunction function =
          CatalogFunctions.resolve(call.name(), Coercions.getTypes(arguments));
      return List.of(
          new FunctionScan.ListScan(
              new CatalogCall(
                  function,
                  coercions.coerceArguments(arguments, function.parameterTypes()),
                  state.getSystemCatalogSlot()),
              function.resultType()));
    }
    if (!call.name().equals("unnest")) {
      ScalarFunction function = SetFunctions.resolve(call.name(), Coercions.getTypes(arguments));
      return List.of(
          new FunctionScan.ListScan(
              new Operations.Call(
                  function, coercions.coerceArguments(arguments, function.parameterTypes())),
              function.resultType()));
    }
    if (arguments.isEmpty()
        || !arguments.stream().allMatch(argument -> argument.type().isArray())) {
      throw FunctionBinder.createUndefinedFunction("unnest", arguments);
    }
    return arguments.stream()
        .<SetFunction>map(array -> new FunctionScan.ListScan(array, array.type().getElementType()))
        .toList();
  }

  private SetFunction bindSeries(List<Expression> arguments) {
    List<SqlType> types = Coercions.getTypes(arguments);
    if (types.size() < 2 || types.size() > 3 || types.stream().allMatch(SqlType.UNKNOWN::equals)) {
      throw FunctionBinder.createUndefinedFunction("generate_series", arguments);
    }
    boolean isTemporal =
        types.getLast() == SqlType.INTERVAL
            || types.stream().anyMatch(type -> type.getCategory() == SqlType.Category.DATETIME);
    SqlType type;
    if (isTemporal) {
      type =
          types.contains(SqlType.TIMESTAMP) && !types.contains(SqlType.TIMESTAMPTZ)
              ? SqlType.TIMESTAMP
              : SqlType.TIMESTAMPTZ;
    } else {
      type =
          types.contains(SqlType.NUMERIC)
              ? SqlType.NUMERIC
              : types.contains(SqlType.INT8) ? SqlType.INT8 : SqlType.INT4;
    }
    List<SqlType> signature = List.of(type, type, isTemporal ? SqlType.INTERVAL : type);
    FunctionBinder.requireSignature(
        "generate_series", arguments, signature.subList(0, isTemporal ? 3 : types.size()));
    List<Expression> operands = new ArrayList<>(arguments);
    if (operands.size() == 2) {
      operands.add(new Leaves.Constant(1L, SqlType.INT4));
    }
    return new FunctionScan.Series(
        coercions.coerceArguments(operands, signature),
        Functions.resolveOperator("+", signature.subList(1, 3)),
        isTemporal
            ? new Interval(0, 0, 0)
            : type == SqlType.NUMERIC ? BigDecimal.ZERO : Long.valueOf(0));
  }
}
