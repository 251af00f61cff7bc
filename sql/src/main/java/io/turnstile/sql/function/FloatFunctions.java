package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.IMMUTABLE;
import static io.turnstile.sql.type.SqlType.FLOAT4;
import static io.turnstile.sql.type.SqlType.FLOAT8;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Numbers;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.hipparchus.util.FastMath;

/** Arithmetic on {@code real} and {@code float8}, where overflow and underflow are errors. */
final class FloatFunctions {
  private FloatFunctions() {}

  private static void addOperator(
      FunctionRegistry registry, String name, DoubleBinaryOperator operator) {
    registry.add(
        name, FLOAT8, FLOAT8, FLOAT8, (Double a, Double b) -> operator.applyAsDouble(a, b));
    registry.add(
        name, FLOAT4, FLOAT8, FLOAT8, (Double a, Double b) -> operator.applyAsDouble(a, b));
    registry.add(
        name, FLOAT8, FLOAT4, FLOAT8, (Double a, Double b) -> operator.applyAsDouble(a, b));
    registry.add(
        name,
        FLOAT4,
        FLOAT4,
        FLOAT4,
        (Double a, Double b) -> Numbers.roundToFloat4(operator.applyAsDouble(a, b)));
  }

  static void register(FunctionRegistry registry) {
    addOperator(registry, "+", FloatFunctions::add);
    addOperator(registry, "-", (a, b) -> add(a, -b));
    addOperator(registry, "*", (a, b) -> checkRange(a * b, a, b));
    addOperator(registry, "/", FloatFunctions::divide);
    registry.add("^", FLOAT8, FLOAT8, FLOAT8, FloatFunctions::raiseToPower);
    for (SqlType type : List.of(FLOAT4, FLOAT8)) {
      registry.add("+", type, type, (Double value) -> value);
      registry.add("-", type, type, (Double value) -> -value);
      registry.add("abs", type, type, (Double value) -> Math.abs(value));
    }
    registry.add("ceil", FLOAT8, FLOAT8, (Double value) -> Math.ceil(value));
    registry.add("floor", FLOAT8, FLOAT8, (Double value) -> Math.floor(value));
    registry.add("round", FLOAT8, FLOAT8, (Double value) -> Math.rint(value));
    registry.add(
        "trunc",
        FLOAT8,
        FLOAT8,
        (Double value) -> value < 0 ? Math.ceil(value) : Math.floor(value));
    registry.add(
        "sign", FLOAT8, FLOAT8, (Double value) -> value > 0 ? 1.0 : value < 0 ? -1.0 : 0.0);
    registry.add("sqrt", FLOAT8, FLOAT8, FloatFunctions::computeSquareRoot);
    // The results of java.lang.Math differ between JDKs and processors, and these can be index
    // keys.
    registry.add(
        "exp", FLOAT8, FLOAT8, (Double value) -> checkRange(FastMath.exp(value), value, 1));
    registry.add(
        "ln", FLOAT8, FLOAT8, (Double value) -> FastMath.log(checkLogarithmArgument(value)));
    registry.add(
        "log", FLOAT8, FLOAT8, (Double value) -> FastMath.log10(checkLogarithmArgument(value)));
    registry.addAlias("log10", "log");
    registry.add("pi", List.of(), FLOAT8, IMMUTABLE, (_, _) -> Math.PI);
  }

  static double add(double left, double right) {
    double sum = left + right;
    return sum == 0 ? sum : checkRange(sum, left, right);
  }

  private static double divide(Double dividend, Double divisor) {
    if (divisor == 0 && !dividend.isNaN()) {
      throw IntegerFunctions.createDivisionByZero();
    }
    return checkRange(dividend / divisor, dividend, divisor);
  }

  private static double raiseToPower(Double base, Double exponent) {
    if ((base == 0 && exponent < 0) || (base < 0 && Math.floor(exponent) < exponent)) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "power is undefined for base " + base + " and exponent " + exponent);
    }
    if (base == 1 || (base == -1 && exponent.isInfinite())) {
      return 1;
    }
    return checkRange(FastMath.pow(base, exponent), base, exponent);
  }

  private static double computeSquareRoot(Double value) {
    if (value < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
    return Math.sqrt(value);
  }

  private static double checkLogarithmArgument(double value) {
    if (value <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of zero or a negative number");
    }
    return value;
  }

  private static double checkRange(double result, double left, double right) {
    boolean isUnderflow = result == 0 && left != 0 && right != 0;
    if ((Double.isInfinite(result) || isUnderflow)
        && Double.isFinite(left)
        && Double.isFinite(right)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range: " + (isUnderflow ? "underflow" : "overflow"));
    }
    return result;
  }
}
