package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.NUMERIC;
import static io.turnstile.sql.type.SqlType.TEXT;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.SqlTimeZone;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} for exact numbers, with the template patterns of prices and counts. */
final class NumberFormatting {
  private static final int MAX_TEMPLATE_LENGTH = 200;

  /** {@code G} and {@code D} are the comma and the point of the C locale. */
  private static final Pattern TEMPLATE =
      Pattern.compile(
          "(?<fill>FM)?(?<prefix>[\\p{Sc} ]*)(?<integer>[90]+(?:[,G][90]+)*)"
              + "(?:[.D](?<fraction>[90]+))?(?<suffix>[\\p{Sc}% ]*)");

  private NumberFormatting() {}

  static void register(FunctionRegistry registry) {
    // Stable as in PostgreSQL, where it depends on the locale.
    registry.addZoned(
        "to_char",
        NUMERIC,
        TEXT,
        TEXT,
        (BigDecimal value, String template, SqlTimeZone _) -> formatNumber(value, template));
  }

  private static String formatNumber(BigDecimal value, String template) {
    Matcher parts = TEMPLATE.matcher(template);
    if (template.length() > MAX_TEMPLATE_LENGTH || !parts.matches()) {
      throw SqlException.createUnsupported("the to_char template \"" + template + "\"");
    }
    boolean isPadded = parts.group("fill") == null;
    String integerPattern = parts.group("integer").replace('G', ',');
    String fractionPattern = Objects.requireNonNullElse(parts.group("fraction"), "");
    BigDecimal rounded = value.setScale(fractionPattern.length(), RoundingMode.HALF_UP);
    String digits = rounded.abs().toPlainString();
    int pointIndex =
        digits.length() - (fractionPattern.isEmpty() ? 0 : fractionPattern.length() + 1);
    int positionCount = integerPattern.replace(",", "").length();
    if (pointIndex > positionCount) {
      digits =
          "#".repeat(positionCount)
              + (fractionPattern.isEmpty() ? "" : "." + "#".repeat(fractionPattern.length()));
      pointIndex = positionCount;
    }
    String fraction = digits.substring(pointIndex);
    // Without padding, trailing zeros stay only up to the last position with the pattern 0.
    while (!isPadded
        && fraction.endsWith("0")
        && fraction.length() > fractionPattern.lastIndexOf('0') + 2) {
      fraction = fraction.substring(0, fraction.length() - 1);
    }
    String integer = digits.substring(0, pointIndex);
    boolean isZeroOmitted = integer.equals("0") && fraction.length() > 1;
    String number =
        (rounded.signum() < 0 ? "-" : "")
            + fillPositions(integerPattern, isZeroOmitted ? "" : integer);
    return parts.group("prefix")
        + " ".repeat(isPadded ? integerPattern.length() + 1 - number.length() : 0)
        + number
        + fraction
        + parts.group("suffix");
  }

  /** Fills from the right, and with zeros up to the first position with the pattern 0. */
  private static String fillPositions(String pattern, String digits) {
    var result = new StringBuilder();
    int firstZeroIndex = pattern.contains("0") ? pattern.indexOf('0') : pattern.length();
    int remainingCount = digits.length();
    for (int index = pattern.length() - 1; remainingCount > 0 || index >= firstZeroIndex; index--) {
      result.append(
          pattern.charAt(index) == ','
              ? ','
              : remainingCount > 0 ? digits.charAt(--remainingCount) : '0');
    }
    return result.reverse().toString();
  }
}
