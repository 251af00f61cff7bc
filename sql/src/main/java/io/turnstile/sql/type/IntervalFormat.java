package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Period;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses intervals in PostgreSQL's and ISO 8601's formats, and writes PostgreSQL's. */
final class IntervalFormat {
  private static final int MAX_LENGTH = 256;
  private static final String NUMBER = "[+-]?(?:[0-9]+\\.?[0-9]*|\\.[0-9]+)";
  private static final Pattern FIELD =
      Pattern.compile(
          "\\s*(?:(?<sign>[+-]?)(?:(?<hour>[0-9]+):(?<minute>[0-9]+)(?::(?<second>[0-9]+(?:\\.[0-9]*)?))?"
              + "|(?<year>[0-9]+)-(?<month>[0-9]+))|(?<number>"
              + NUMBER
              + ")\\s*(?<unit>[a-z]*)),?");
  private static final Pattern OTHER_PUNCTUATION = Pattern.compile("[^\\w\\s@,.:+-]");
  private static final Pattern DIGIT = Pattern.compile("[0-9]");
  private static final Pattern ISO_FIELD = Pattern.compile("(" + NUMBER + ")([YMWDHS])");

  private static final Pattern SEPARATED_SIGN = Pattern.compile("(?<![^\\s])([+-])\\s+(?=[0-9])");
  private static final Pattern ISO_ALTERNATIVE =
      Pattern.compile("P([0-9]+)-([0-9]+)-([0-9]+)(?:T([0-9]+):([0-9]+):([0-9]+(?:\\.[0-9]*)?))?");

  private final String input;
  private final Set<String> seenUnits = new HashSet<>();

  /** Whether a time of day or fractional seconds were read, which exclude the smaller units. */
  private boolean hasSubsecondDigits;

  private Interval total = Interval.ZERO;

  private IntervalFormat(String input) {
    this.input = input;
  }

  static Interval parse(String input) {
    var parser = new IntervalFormat(input);
    if (input.length() > MAX_LENGTH) {
      throw parser.createInvalidSyntax();
    }
    try {
      if (input.startsWith("P")) {
        parser.parseIso();
      } else {
        parser.parseFields();
      }
    } catch (ArithmeticException exception) {
      throw parser.createFieldOverflow();
    }
    if (parser.seenUnits.isEmpty()
        || (parser.hasSubsecondDigits
            && (parser.seenUnits.contains(TimeField.MILLISECOND.name())
                || parser.seenUnits.contains(TimeField.MICROSECOND.name())))) {
      throw parser.createInvalidSyntax();
    }
    return parser.total;
  }

  static String format(Interval interval) {
    int[] values = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    var text = new StringBuilder();
    boolean followsNegative = false;
    for (int index = 0; index < values.length; index++) {
      int value = values[index];
      if (value != 0) {
        text.append(text.isEmpty() ? "" : " ").append(followsNegative && value > 0 ? "+" : "");
        text.append(value).append(units[index]).append(value == 1 ? "" : "s");
        followsNegative = value < 0;
      }
    }
    if (interval.microseconds() != 0 || text.isEmpty()) {
      text.append(text.isEmpty() ? "" : " ");
      text.append(interval.microseconds() < 0 ? "-" : followsNegative ? "+" : "");
      DateTimes.appendTime(text, interval.microseconds());
    }
    return text.toString();
  }

  static String formatIso(Interval interval) {
    Period period = Period.of(interval.months() / 12, interval.months() % 12, interval.days());
    String time = Duration.of(interval.microseconds(), ChronoUnit.MICROS).toString();
    return period.isZero()
        ? time
        : period + (interval.microseconds() == 0 ? "" : time.substring(1));
  }

  private void parseFields() {
    if (OTHER_PUNCTUATION.matcher(input).find() && DIGIT.matcher(input).find()) {
      // PostgreSQL skips other punctuation, which hides typing errors.
      throw SqlException.createUnsupported("the punctuation in interval \"" + input + "\"");
    }
    String text =
        SEPARATED_SIGN
            .matcher(Strings.toLowerCase(Strings.stripWhitespace(input)))
            .replaceAll("$1");
    boolean isNegated = text.endsWith(" ago");
    int end = text.length() - (isNegated ? 4 : 0);
    Matcher matcher = FIELD.matcher(text);
    for (int index = text.startsWith("@") ? 1 : 0; index < end; index = matcher.end()) {
      boolean followsDigit = index > 0 && Character.isDigit(text.charAt(index - 1));
      if (!matcher.region(index, end).lookingAt()
          || (followsDigit && !Strings.isWhitespace(text.charAt(index)))) {
        throw createInvalidSyntax();
      }
      String sign = matcher.group("sign");
      if (matcher.group("hour") != null) {
        addField(sign + matcher.group("hour"), "hour");
        addBoundedField(sign, matcher.group("minute"), "minute", 60);
        addBoundedField(
            sign, Objects.requireNonNullElse(matcher.group("second"), "0"), "second", 61);
        hasSubsecondDigits = true;
      } else if (matcher.group("year") != null) {
        addField(sign + matcher.group("year"), "year");
        addBoundedField(sign, matcher.group("month"), "month", 12);
      } else if (!matcher.group("unit").isEmpty()) {
        addField(matcher.group("number"), matcher.group("unit"));
      } else if (matcher.end() == end || text.indexOf(':', matcher.end()) >= 0) {
        addField(matcher.group("number"), matcher.end() == end ? "second" : "day");
      } else {
        throw createInvalidSyntax();
      }
    }
    total = isNegated ? total.negate() : total;
  }

  private void parseIso() {
    Matcher alternative = ISO_ALTERNATIVE.matcher(input);
    if (alternative.matches()) {
      List<String> units = List.of("year", "month", "day", "hour", "minute", "second");
      for (int i = 0; i < units.size() && alternative.group(i + 1) != null; i++) {
        addField(alternative.group(i + 1), units.get(i));
      }
      return;
    }
    Matcher matcher = ISO_FIELD.matcher(input);
    boolean isTime = false;
    int index = 1;
    while (index < input.length()) {
      if (!isTime && input.charAt(index) == 'T') {
        isTime = true;
        index++;
      } else if (matcher.region(index, input.length()).lookingAt()
          && (isTime ? "HMS" : "YMWD").contains(matcher.group(2))) {
        String unit = Strings.toLowerCase(matcher.group(2));
        addField(matcher.group(1), unit.equals("m") && !isTime ? "month" : unit);
        index = matcher.end();
      } else {
        throw createInvalidSyntax();
      }
    }
  }

  private void addBoundedField(String sign, String number, String unit, int exclusiveLimit) {
    if (Double.parseDouble(number) >= exclusiveLimit) {
      throw createFieldOverflow();
    }
    addField(sign + number, unit);
  }

  private void addField(String number, String unitName) {
    TimeField unit = TimeField.findByName(unitName).orElseThrow(this::createInvalidSyntax);
    if (!seenUnits.add(unit.name()) || unit == TimeField.QUARTER) {
      throw createInvalidSyntax();
    }
    Interval length = unit.getLength();
    BigDecimal count = new BigDecimal(number);
    if (unit == TimeField.SECOND && count.remainder(BigDecimal.ONE).signum() != 0) {
      hasSubsecondDigits = true;
    }

    BigDecimal months = count.multiply(BigDecimal.valueOf(length.months()));
    if (length.months() > 1) {
      months = months.setScale(0, RoundingMode.HALF_EVEN);
    }
    BigDecimal days = carryFraction(months, Interval.DAYS_PER_MONTH, count, length.days());
    BigDecimal micros = carryFraction(days, DateTimes.MICROS_PER_DAY, count, length.microseconds());
    // Only the total of years and months overflows with another SQLSTATE, as in PostgreSQL.
    total =
        new Interval(
                total.months(),
                Math.addExact(total.days(), days.toBigInteger().intValueExact()),
                Math.addExact(
                    total.microseconds(),
                    micros.setScale(0, RoundingMode.HALF_DOWN).longValueExact()))
            .add(new Interval(months.toBigInteger().intValueExact(), 0, 0));
  }

  private static BigDecimal carryFraction(
      BigDecimal largerField, long ratio, BigDecimal count, long unitLength) {
    return largerField
        .remainder(BigDecimal.ONE)
        .multiply(BigDecimal.valueOf(ratio))
        .add(count.multiply(BigDecimal.valueOf(unitLength)));
  }

  private SqlException createInvalidSyntax() {
    return TextFormat.createInvalidSyntax(SqlType.INTERVAL, input);
  }

  private SqlException createFieldOverflow() {
    return new SqlException(
        SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + input + "\"");
  }
}
