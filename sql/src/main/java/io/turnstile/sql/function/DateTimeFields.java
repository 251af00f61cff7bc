package io.turnstile.sql.function;

import static io.turnstile.sql.function.FunctionRegistry.getArgument;
import static io.turnstile.sql.type.SqlType.DATE;
import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INTERVAL;
import static io.turnstile.sql.type.SqlType.NUMERIC;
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
import io.turnstile.sql.type.Strings;
import io.turnstile.sql.type.TimeField;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** {@code extract}, {@code date_part} and {@code date_trunc}. */
final class DateTimeFields {
  private static final Set<String> NAMED_FIELDS =
      Set.of(
          "epoch",
          "dow",
          "isodow",
          "doy",
          "isoyear",
          "julian",
          "timezone",
          "timezone_hour",
          "timezone_minute");

  private DateTimeFields() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      Volatility volatility = type == TIMESTAMPTZ ? Volatility.STABLE : Volatility.IMMUTABLE;
      BiFunction<FunctionContext, @Nullable Object[], BigDecimal> extraction =
          (context, arguments) ->
              extractField(
                  type,
                  FunctionRegistry.getArgument(arguments, 0),
                  FunctionRegistry.getArgument(arguments, 1),
                  context.getTimeZone());
      registry.add("extract", List.of(TEXT, type), NUMERIC, volatility, extraction::apply);
      if (type != DATE) {
        registry.add(
            "date_part",
            List.of(TEXT, type),
            FLOAT8,
            volatility,
            (context, arguments) -> extraction.apply(context, arguments).doubleValue());
      }
    }
    registry.add(
        "date_part",
        TEXT,
        DATE,
        FLOAT8,
        (String field, Long date) ->
            extractField(TIMESTAMP, field, DateTimes.convertDateToTimestamp(date), SqlTimeZone.UTC)
                .doubleValue());
    registry.add(
        "date_trunc",
        TEXT,
        TIMESTAMP,
        TIMESTAMP,
        (String field, Long value) -> truncateTimestamp(field, value, SqlTimeZone.UTC));
    registry.addZoned(
        "date_trunc", TEXT, TIMESTAMPTZ, TIMESTAMPTZ, DateTimeFields::truncateTimestamp);
    registry.addUnsupported("date_trunc", TEXT, INTERVAL);
    registry.addWithZoneName(
        "date_trunc",
        List.of(TEXT, TIMESTAMPTZ, TEXT),
        TIMESTAMPTZ,
        (context, arguments) ->
            DateTimes.isInfinite(getArgument(arguments, 1))
                ? arguments[1]
                : truncateTimestamp(
                    getArgument(arguments, 0),
                    getArgument(arguments, 1),
                    DateTimeOperators.getZone(getArgument(arguments, 2), context)));
  }

  private static BigDecimal extractField(
      SqlType type, String fieldName, Object value, SqlTimeZone sessionZone) {
    String name = Strings.toLowerCase(fieldName);
    if (value instanceof Interval interval) {
      return extractIntervalField(name, interval);
    }
    if (type == TIME) {
      if (name.equals("epoch")) {
        return BigDecimal.valueOf((Long) value, 6);
      }
      if (NAMED_FIELDS.contains(name) || getField(name).compareTo(TimeField.DAY) >= 0) {
        throw createUnsupportedUnit(name, type);
      }
      return extractTimeField(getField(name), (Long) value);
    }
    if (DateTimes.isInfinite((Long) value)) {
      throw SqlException.createUnsupported("extracting a field from an infinite value");
    }
    long timestamp = type == DATE ? DateTimes.convertDateToTimestamp((Long) value) : (Long) value;
    long local = type == TIMESTAMPTZ ? DateTimes.convertToLocal(timestamp, sessionZone) : timestamp;
    LocalDate date = DateTimes.toLocalDate(DateTimes.convertTimestampToDate(local));
    if (name.equals("epoch")) {
      return BigDecimal.valueOf(timestamp, 6)
          .add(BigDecimal.valueOf(DateTimes.EPOCH_SECOND))
          .setScale(type == DATE ? 0 : 6, RoundingMode.UNNECESSARY);
    }
    if (NAMED_FIELDS.contains(name)) {
      if (type != TIMESTAMPTZ && name.startsWith("timezone")) {
        throw createUnsupportedUnit(name, type);
      }
      long offsetSeconds = (local - timestamp) / DateTimes.MICROS_PER_SECOND;
      return BigDecimal.valueOf(
          switch (name) {
            case "dow" -> date.getDayOfWeek().getValue() % 7;
            case "isodow" -> date.getDayOfWeek().getValue();
            case "doy" -> date.getDayOfYear();
            case "isoyear" -> skipYearZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case "timezone" -> offsetSeconds;
            case "timezone_hour" -> offsetSeconds / 3600;
            case "timezone_minute" -> offsetSeconds / 60 % 60;
            default -> throw createUnsupportedUnit(name, type);
          });
    }
    TimeField field = getField(name);
    if (field.compareTo(TimeField.DAY) < 0) {
      if (type == DATE) {
        throw createUnsupportedUnit(name, type);
      }
      return extractTimeField(field, Math.floorMod(local, DateTimes.MICROS_PER_DAY));
    }
    return BigDecimal.valueOf(
        switch (field) {
          case DAY -> date.getDayOfMonth();
          case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
          case MONTH -> date.getMonthValue();
          case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
          case DECADE -> Math.floorDiv(date.getYear(), 10);
          default -> skipYearZero(Math.ceilDiv(date.getYear(), field.getLength().months() / 12));
        });
  }

  private static BigDecimal extractIntervalField(String name, Interval interval) {
    if (name.equals("epoch")) {
      long quarterDays =
          1461L * (interval.months() / 12) + 120L * (interval.months() % 12) + 4L * interval.days();
      return BigDecimal.valueOf(quarterDays * 21_600)
          .add(BigDecimal.valueOf(interval.microseconds(), 6));
    }
    if (NAMED_FIELDS.contains(name)) {
      throw createUnsupportedUnit(name, INTERVAL);
    }
    TimeField field = getField(name);
    return switch (field) {
      case DAY -> BigDecimal.valueOf(interval.days());
      case MONTH -> BigDecimal.valueOf(interval.months() % 12);
      case WEEK, QUARTER -> throw createUnsupportedUnit(name, INTERVAL);
      case YEAR, DECADE, CENTURY, MILLENNIUM ->
          BigDecimal.valueOf(interval.months() / field.getLength().months());
      default -> extractTimeField(field, interval.microseconds());
    };
  }

  private static BigDecimal extractTimeField(TimeField field, long micros) {
    long secondMicros = micros % DateTimes.MICROS_PER_MINUTE;
    return switch (field) {
      case MICROSECOND -> BigDecimal.valueOf(secondMicros);
      case MILLISECOND -> BigDecimal.valueOf(secondMicros, 3);
      case SECOND -> BigDecimal.valueOf(secondMicros, 6);
      case MINUTE -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_MINUTE % 60);
      default -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_HOUR);
    };
  }

  private static long truncateTimestamp(String fieldName, Long timestamp, SqlTimeZone zone) {
    if (DateTimes.isInfinite(timestamp)) {
      return timestamp;
    }
    String name = Strings.toLowerCase(fieldName);
    if (name.startsWith("timezone")) {
      throw createUnsupportedUnit(name, TIMESTAMP);
    }
    TimeField field = getField(name);
    long local = DateTimes.convertToLocal(timestamp, zone);
    if (field.compareTo(TimeField.DAY) < 0) {
      return timestamp - Math.floorMod(local, field.getLength().microseconds());
    }
    LocalDate date = DateTimes.toLocalDate(DateTimes.convertTimestampToDate(local));
    int year = date.getYear();
    LocalDate start =
        switch (field) {
          case DAY -> date;
          case WEEK -> date.with(DayOfWeek.MONDAY);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case DECADE -> LocalDate.of(year - Math.floorMod(year, 10), 1, 1);
          default ->
              LocalDate.of(year - Math.floorMod(year - 1, field.getLength().months() / 12), 1, 1);
        };
    return DateTimes.convertToUtc(
        DateTimes.convertDateToTimestamp(DateTimes.fromLocalDate(start)), zone);
  }

  private static long skipYearZero(long year) {
    return year > 0 ? year : year - 1;
  }

  private static TimeField getField(String name) {
    return TimeField.findByName(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "unit \"" + name + "\" not recognized"));
  }

  private static SqlException createUnsupportedUnit(String name, SqlType type) {
    return SqlException.createUnsupported(
        "unit \"" + name + "\" for type " + type.getDisplayName());
  }
}
