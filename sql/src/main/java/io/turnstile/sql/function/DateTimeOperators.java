package io.turnstile.sql.function;

import static io.turnstile.sql.function.FunctionRegistry.getArgument;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.DATE;
import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INTERVAL;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TIME;
import static io.turnstile.sql.type.SqlType.TIMESTAMP;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TimeZones;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;

/** Date and time arithmetic, and conversions between time zones. */
final class DateTimeOperators {
  private DateTimeOperators() {}

  static void register(FunctionRegistry registry) {
    registry.add("+", DATE, INT4, DATE, (Long date, Long days) -> addDays(date, days));
    registry.add("+", INT4, DATE, DATE, (Long days, Long date) -> addDays(date, days));
    registry.add("-", DATE, INT4, DATE, (Long date, Long days) -> addDays(date, -days));
    registry.add("-", DATE, DATE, INT4, DateTimeOperators::subtractFinite);
    for (SqlType type : List.of(DATE, TIMESTAMP)) {
      FunctionRegistry.Binary<Long, Interval> addition =
          (value, interval) ->
              addInterval(
                  type == DATE ? DateTimes.convertDateToTimestamp(value) : value,
                  interval,
                  SqlTimeZone.UTC);
      registry.add("+", type, INTERVAL, TIMESTAMP, addition);
      registry.add(
          "+",
          INTERVAL,
          type,
          TIMESTAMP,
          (Interval interval, Long value) -> addition.apply(value, interval));
      registry.add(
          "-",
          type,
          INTERVAL,
          TIMESTAMP,
          (Long value, Interval interval) -> addition.apply(value, interval.negate()));
    }
    registry.addZoned("+", TIMESTAMPTZ, INTERVAL, TIMESTAMPTZ, DateTimeOperators::addInterval);
    registry.addZoned(
        "+",
        INTERVAL,
        TIMESTAMPTZ,
        TIMESTAMPTZ,
        (Interval interval, Long value, SqlTimeZone zone) -> addInterval(value, interval, zone));
    registry.addZoned(
        "-",
        TIMESTAMPTZ,
        INTERVAL,
        TIMESTAMPTZ,
        (Long value, Interval interval, SqlTimeZone zone) ->
            addInterval(value, interval.negate(), zone));
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.add("-", type, type, INTERVAL, DateTimeOperators::subtractTimestamps);
    }
    for (SqlType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
      registry.add("isfinite", type, BOOL, (Long value) -> !DateTimes.isInfinite(value));
    }
    registerTimeOfDay(registry);
    registry.add("isfinite", INTERVAL, BOOL, (Interval _) -> true);
    registry.add("+", INTERVAL, INTERVAL, INTERVAL, Interval::add);
    registry.add("-", INTERVAL, INTERVAL, INTERVAL, (Interval a, Interval b) -> a.add(b.negate()));
    registry.add("-", INTERVAL, INTERVAL, Interval::negate);
    registry.add(
        "*",
        INTERVAL,
        FLOAT8,
        INTERVAL,
        (Interval interval, Double factor) -> interval.multiply(factor));
    registry.add(
        "*",
        FLOAT8,
        INTERVAL,
        INTERVAL,
        (Double factor, Interval interval) -> interval.multiply(factor));
    registry.add("/", INTERVAL, FLOAT8, INTERVAL, DateTimeOperators::divideInterval);
    registry.addWithZoneName(
        "timezone",
        List.of(TEXT, TIMESTAMPTZ),
        TIMESTAMP,
        (context, arguments) ->
            DateTimes.convertToLocal(
                getArgument(arguments, 1), getZone(getArgument(arguments, 0), context)));
    registry.addWithZoneName(
        "timezone",
        List.of(TEXT, TIMESTAMP),
        TIMESTAMPTZ,
        (context, arguments) ->
            DateTimes.convertToUtc(
                getArgument(arguments, 1), getZone(getArgument(arguments, 0), context)));
    registry.add(
        "timezone",
        INTERVAL,
        TIMESTAMPTZ,
        TIMESTAMP,
        (Interval zone, Long value) -> DateTimes.convertToLocal(value, getOffset(zone)));
    registry.add(
        "timezone",
        INTERVAL,
        TIMESTAMP,
        TIMESTAMPTZ,
        (Interval zone, Long value) -> DateTimes.convertToUtc(value, getOffset(zone)));
    registry.add("to_timestamp", FLOAT8, TIMESTAMPTZ, DateTimeOperators::convertEpochSeconds);
    registry.add("make_date", INT4, INT4, INT4, DATE, DateTimeOperators::createDate);
  }

  private static void registerTimeOfDay(FunctionRegistry registry) {
    registry.add("+", DATE, TIME, TIMESTAMP, DateTimeOperators::combineDateAndTime);
    registry.add(
        "+", TIME, DATE, TIMESTAMP, (Long time, Long date) -> combineDateAndTime(date, time));
    registry.add(
        "+",
        TIME,
        INTERVAL,
        TIME,
        (Long time, Interval interval) ->
            Math.floorMod(time + interval.microseconds(), DateTimes.MICROS_PER_DAY));
    registry.add(
        "+",
        INTERVAL,
        TIME,
        TIME,
        (Interval interval, Long time) ->
            Math.floorMod(time + interval.microseconds(), DateTimes.MICROS_PER_DAY));
    registry.add(
        "-",
        TIME,
        INTERVAL,
        TIME,
        (Long time, Interval interval) ->
            Math.floorMod(time - interval.microseconds(), DateTimes.MICROS_PER_DAY));
    registry.add(
        "-", TIME, TIME, INTERVAL, (Long left, Long right) -> new Interval(0, 0, left - right));
    registry.addUnsupported("timezone", TEXT, TIME);
  }

  private static SqlTimeZone getOffset(Interval zone) {
    if (zone.months() != 0 || zone.days() != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "an interval time zone must not include months or days");
    }
    long seconds = zone.microseconds() / DateTimes.MICROS_PER_SECOND;
    if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw SqlException.createUnsupported("a time zone offset above 18 hours");
    }
    return SqlTimeZone.UTC.withOffset(ZoneOffset.ofTotalSeconds((int) seconds));
  }

  private static long combineDateAndTime(Long date, Long time) {
    return addInterval(
        DateTimes.convertDateToTimestamp(date), new Interval(0, 0, time), SqlTimeZone.UTC);
  }

  private static long addDays(long date, long days) {
    return DateTimes.isInfinite(date) ? date : DateTimes.checkDate(date + days);
  }

  /** Adds months and then days on the local calendar, and then the elapsed time. */
  private static long addInterval(Long timestamp, Interval interval, SqlTimeZone zone) {
    if (DateTimes.isInfinite(timestamp)) {
      return timestamp;
    }
    long result = timestamp;
    if (interval.months() != 0) {
      result = shiftDate(result, zone, date -> date.plusMonths(interval.months()));
    }
    if (interval.days() != 0) {
      result = shiftDate(result, zone, date -> date.plusDays(interval.days()));
    }
    try {
      return DateTimes.checkTimestamp(Math.addExact(result, interval.microseconds()));
    } catch (ArithmeticException exception) {
      throw DateTimes.createOutOfRange("timestamp");
    }
  }

  private static long shiftDate(
      long timestamp, SqlTimeZone zone, java.util.function.UnaryOperator<LocalDate> shift) {
    long local = DateTimes.convertToLocal(timestamp, zone);
    LocalDate date = shift.apply(DateTimes.toLocalDate(DateTimes.convertTimestampToDate(local)));
    long midnight = DateTimes.convertDateToTimestamp(DateTimes.fromLocalDate(date));
    return DateTimes.convertToUtc(midnight + Math.floorMod(local, DateTimes.MICROS_PER_DAY), zone);
  }

  private static long subtractFinite(Long left, Long right) {
    if (DateTimes.isInfinite(left) || DateTimes.isInfinite(right)) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates or timestamps");
    }
    try {
      return Math.subtractExact(left, right);
    } catch (ArithmeticException exception) {
      throw DateTimes.createOutOfRange("interval");
    }
  }

  private static Interval subtractTimestamps(Long left, Long right) {
    long micros = subtractFinite(left, right);
    return new Interval(
        0, (int) (micros / DateTimes.MICROS_PER_DAY), micros % DateTimes.MICROS_PER_DAY);
  }

  private static Interval divideInterval(Interval interval, Double divisor) {
    if (divisor == 0) {
      throw IntegerFunctions.createDivisionByZero();
    }
    return interval.divide(divisor);
  }

  private static long convertEpochSeconds(Double seconds) {
    if (seconds.isNaN()) {
      throw DateTimes.createOutOfRange("timestamp");
    }
    long timestamp = (long) Math.rint((seconds - (double) DateTimes.EPOCH_SECOND) * 1e6);
    return seconds.isInfinite() ? timestamp : DateTimes.checkTimestamp(timestamp);
  }

  private static long createDate(Long year, Long month, Long day) {
    if (year == 0) {
      throw DateTimes.createOutOfRange("date field value");
    }
    try {
      LocalDate date =
          LocalDate.of(year.intValue() + (year < 0 ? 1 : 0), month.intValue(), day.intValue());
      return DateTimes.checkDate(DateTimes.fromLocalDate(date));
    } catch (DateTimeException exception) {
      throw DateTimes.createOutOfRange("date field value");
    }
  }

  static SqlTimeZone getZone(String name, FunctionContext context) {
    return TimeZones.findByAbbreviationOrName(name, context.getTimeZone())
        .orElseThrow(() -> TimeZones.createUnrecognized(name));
  }
}
