package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Lengths, precisions and scales, encoded in one integer as in {@code pg_attribute.atttypmod}. */
public final class TypeModifiers {
  public static final int NONE = -1;
  private static final int HEADER_SIZE = 4;
  private static final int MAX_LENGTH = 10_485_760;
  private static final int MAX_PRECISION = 1000;
  private static final int MAX_TIMESTAMP_PRECISION = 6;

  private TypeModifiers() {}

  /** Encodes the parenthesized arguments of a type name. The parser supplies the 1 of bare CHAR. */
  public static int encode(SqlType type, List<Integer> arguments) {
    if (arguments.isEmpty()) {
      return NONE;
    }
    if (type.isArray()) {
      return encode(type.getElementType(), arguments);
    }
    if (arguments.size() > (type == SqlType.NUMERIC ? 2 : 1)) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier");
    }
    int first = arguments.getFirst();
    return switch (type.getKind()) {
      case VARCHAR, CHAR -> checkArgument(type, "length", first, 1, MAX_LENGTH) + HEADER_SIZE;
      case NUMERIC -> {
        int scale = arguments.size() == 2 ? arguments.get(1) : 0;
        checkArgument(type, "precision", first, 1, MAX_PRECISION);
        checkArgument(type, "scale", scale, -MAX_PRECISION, MAX_PRECISION);
        yield (first << 16 | (scale & 0x7ff)) + HEADER_SIZE;
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          Math.min(
              checkArgument(type, "precision", first, 0, Integer.MAX_VALUE),
              MAX_TIMESTAMP_PRECISION);
      case INTERVAL, FLOAT8 ->
          throw SqlException.createUnsupported("a precision for type " + type.getDisplayName());
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "type modifier is not allowed for type \"" + type.getCatalogName() + "\"");
    };
  }

  /**
   * Rounds, pads or checks {@code value}.
   *
   * @param isExplicit whether this is an explicit cast, which truncates a string that is too long
   */
  public static Object apply(SqlType type, int modifier, Object value, boolean isExplicit) {
    if (modifier == NONE) {
      return value;
    }
    return switch (type.getKind()) {
      case VARCHAR, CHAR -> applyLength(type, modifier, (String) value, isExplicit);
      case NUMERIC -> applyPrecision(modifier, (BigDecimal) value);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> roundTimestamp(modifier, (Long) value);
      default ->
          type.isArray()
              ? ArrayValues.mapElements(
                  value, element -> apply(type.getElementType(), modifier, element, isExplicit))
              : value;
    };
  }

  /**
   * Returns whether {@link #apply} with {@code modifier} changes no value that has {@code
   * oldModifier}.
   */
  public static boolean isWidening(SqlType type, int oldModifier, int modifier) {
    return oldModifier != NONE
        && modifier >= oldModifier
        && type.getScalarType() != SqlType.CHAR
        && (type.getScalarType() != SqlType.NUMERIC || getScale(oldModifier) == getScale(modifier));
  }

  /** Returns the result of PostgreSQL's {@code format_type}. */
  public static String formatType(SqlType type, int modifier) {
    if (type.isArray() && !type.isVector()) {
      return formatType(type.getElementType(), modifier) + "[]";
    }
    String name = type.getDisplayName();
    if (modifier == NONE) {
      return type == SqlType.CHAR ? type.getCatalogName() : name;
    }
    return switch (type.getKind()) {
      case NUMERIC -> name + "(" + getPrecision(modifier) + "," + getScale(modifier) + ")";
      case TIME, TIMESTAMP, TIMESTAMPTZ -> name.replaceFirst(" ", "(" + modifier + ") ");
      default -> name + "(" + getLength(modifier) + ")";
    };
  }

  private static String applyLength(SqlType type, int modifier, String text, boolean isExplicit) {
    int limit = getLength(modifier);
    int length = Strings.countCharacters(text);
    if (type == SqlType.CHAR && length < limit) {
      Limits.checkValueLength(limit);
      return text + " ".repeat(limit - length);
    }
    if (length <= limit) {
      return text;
    }
    int end = text.offsetByCodePoints(0, limit);
    if (!isExplicit && Strings.stripPadding(text).length() > end) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "value too long for type " + formatType(type, modifier));
    }
    return text.substring(0, end);
  }

  private static BigDecimal applyPrecision(int modifier, BigDecimal value) {
    BigDecimal rounded = value.setScale(getScale(modifier), RoundingMode.HALF_UP);
    if (rounded.precision() > getPrecision(modifier)) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
          .withDetail("The value does not fit type " + formatType(SqlType.NUMERIC, modifier) + ".");
    }
    return Numbers.checkNumeric(rounded);
  }

  private static long roundTimestamp(int precision, long timestamp) {
    if (DateTimes.isInfinite(timestamp)) {
      return timestamp;
    }
    long unit = Math.powExact(10L, MAX_TIMESTAMP_PRECISION - precision);
    return (timestamp + Long.signum(timestamp) * (unit / 2)) / unit * unit;
  }

  public static int getLength(int modifier) {
    return modifier - HEADER_SIZE;
  }

  public static int getPrecision(int modifier) {
    return (modifier - HEADER_SIZE) >> 16;
  }

  /** Sign-extends the low 11 bits. */
  public static int getScale(int modifier) {
    return ((modifier - HEADER_SIZE) << 21) >> 21;
  }

  private static int checkArgument(SqlType type, String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s %d for type %s must be between %d and %d"
              .formatted(name, value, type.getDisplayName(), minimum, maximum));
    }
    return value;
  }
}
