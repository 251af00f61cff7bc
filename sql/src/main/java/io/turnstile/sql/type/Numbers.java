package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Pattern;

/** Text format and range checks of the numeric types. */
public final class Numbers {
  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;
  public static final long MAX_OID = 0xFFFF_FFFFL;
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?+(?:[0-9]++\\.?+[0-9]*+|\\.[0-9]++)(?:[eE][+-]?+[0-9]++)?+");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|[+-]?inf(inity)?");
  private static final Pattern NONZERO_MANTISSA = Pattern.compile("[^eE1-9]*+[1-9]");

  private Numbers() {}

  /** Returns {@code value}, or fails with {@code 22003} if the integer type cannot hold it. */
  public static long checkRange(SqlType type, long value) {
    if (!isInRange(type, value)) {
      throw createOutOfRange(type);
    }
    return value;
  }

  /** Returns a valid {@code numeric} value, or fails with {@code 22003}. */
  public static BigDecimal checkNumeric(BigDecimal value) {
    if (value.signum() == 0 && value.scale() < 0) {
      return BigDecimal.ZERO;
    }
    if ((long) value.precision() - value.scale() > MAX_INTEGER_DIGITS
        || value.scale() > MAX_SCALE) {
      throw createNumericOverflow();
    }
    CancellationChecks.checkIfLong((long) value.precision() - value.scale());
    return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
  }

  public static SqlException createOutOfRange(SqlType type) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.getDisplayName() + " out of range");
  }

  static long parseInteger(SqlType type, String text) {
    String digits = Strings.stripWhitespace(text);
    int start = digits.startsWith("-") || digits.startsWith("+") ? 1 : 0;
    int end = start;
    while (end < digits.length() && digits.charAt(end) >= '0' && digits.charAt(end) <= '9') {
      end++;
    }
    if (end == start) {
      throw TextFormat.createInvalidSyntax(type, text);
    }
    long value;
    try {
      value = Long.parseLong(digits, 0, end, 10);
    } catch (NumberFormatException exception) {
      throw createInputOutOfRange(type, text);
    }
    if (!isInRange(type, value)) {
      throw createInputOutOfRange(type, text);
    }
    if (end < digits.length()) {
      throw TextFormat.createInvalidSyntax(type, text);
    }
    return value;
  }

  /** Accepts negative numbers as PostgreSQL does, by their two's complement. */
  static long parseOid(String text) {
    long value = parseInteger(SqlType.INT8, text);
    if (value < Integer.MIN_VALUE || value > MAX_OID) {
      throw createInputOutOfRange(SqlType.OID, text);
    }
    return value & MAX_OID;
  }

  /** Rounds to the precision of {@code real}, or fails with {@code 22003}. */
  public static double roundToFloat4(double value) {
    float rounded = (float) value;
    if ((Float.isInfinite(rounded) && Double.isFinite(value)) || (rounded == 0 && value != 0)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range: " + (rounded == 0 ? "underflow" : "overflow"));
    }
    return rounded;
  }

  static double parseFloat(SqlType type, String text) {
    String number = Strings.stripWhitespace(text);
    if (DECIMAL.matcher(number).matches()) {
      double value = type == SqlType.FLOAT4 ? Float.parseFloat(number) : Double.parseDouble(number);
      if (Double.isInfinite(value)
          || (value == 0 && NONZERO_MANTISSA.matcher(number).lookingAt())) {
        throw createInputOutOfRange(type, text);
      }
      return value;
    }
    if (!NON_FINITE.matcher(number).matches()) {
      throw TextFormat.createInvalidSyntax(type, text);
    }
    if (number.equalsIgnoreCase("nan")) {
      return Double.NaN;
    }
    return number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
  }

  static BigDecimal parseNumeric(String text) {
    String number = Strings.stripWhitespace(text);
    if (!DECIMAL.matcher(number).matches()) {
      throw NON_FINITE.matcher(number).matches()
          ? createNonFiniteNumeric()
          : TextFormat.createInvalidSyntax(SqlType.NUMERIC, text);
    }
    if (number.length() > MAX_INTEGER_DIGITS + MAX_SCALE + 16) {
      throw createNumericOverflow();
    }
    try {
      return checkNumeric(new BigDecimal(number));
    } catch (NumberFormatException exception) {
      throw createNumericOverflow();
    }
  }

  /** Formats the shortest decimal that reads back as {@code value}. */
  static String formatFloat(SqlType type, double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return Math.copySign(1, value) < 0 ? "-0" : "0";
    }
    BigDecimal decimal = findShortestDecimal(type == SqlType.FLOAT4, value).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -4 && exponent < (type == SqlType.FLOAT4 ? 6 : 15)) {
      return decimal.toPlainString();
    }
    return decimal.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  /**
   * Java prints at least two digits, and accepts a decimal halfway between two values. PostgreSQL
   * does neither, which matters only for subnormal values and from 2^53 on.
   */
  private static BigDecimal findShortestDecimal(boolean isSingle, double value) {
    double magnitude = Math.abs(value);
    if (isSingle && magnitude >= Float.MIN_NORMAL && magnitude < 0x1p24) {
      return new BigDecimal(Float.toString((float) value));
    }
    if (!isSingle && magnitude >= Double.MIN_NORMAL && magnitude < 0x1p53) {
      return BigDecimal.valueOf(value);
    }
    double previous = isSingle ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude);
    double step = isSingle ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
    var exact = new BigDecimal(magnitude);
    BigDecimal low = exact.subtract(new BigDecimal(magnitude - previous).divide(BigDecimal.TWO));
    BigDecimal high = exact.add(new BigDecimal(step).divide(BigDecimal.TWO));
    for (int precision = 1; ; precision++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal rounded = exact.round(new MathContext(precision, mode));
        if (rounded.compareTo(low) > 0 && rounded.compareTo(high) < 0) {
          return value < 0 ? rounded.negate() : rounded;
        }
      }
    }
  }

  static SqlException createNonFiniteNumeric() {
    return SqlException.createUnsupported("NaN or infinity as a numeric value");
  }

  private static boolean isInRange(SqlType type, long value) {
    return type == SqlType.INT8 || value == (type == SqlType.INT4 ? (int) value : (short) value);
  }

  private static SqlException createNumericOverflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  private static SqlException createInputOutOfRange(SqlType type, String text) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"" + text + "\" is out of range for type " + type.getDisplayName());
  }
}
