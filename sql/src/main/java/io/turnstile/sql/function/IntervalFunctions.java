package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INTERVAL;
import static io.turnstile.sql.type.SqlType.TIMESTAMP;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code age}, {@code make_interval} and {@code date_bin}. */
final class IntervalFunctions {
  /** The units of the integer parameters of {@code make_interval}, from years to minutes. */
  private static final List<Interval> UNITS =
      List.of(
          new Interval(12, 0, 0),
          new Interval(1, 0, 0),
          new Interval(0, 7, 0),
          new Interval(0, 1, 0),
          new Interval(0, 0, DateTimes.MICROS_PER_HOUR),
          new Interval(0, 0, DateTimes.MICROS_PER_MINUTE));

  private IntervalFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.add(
        "age",
        TIMESTAMP,
        TIMESTAMP,
        INTERVAL,
        (Long end, Long start) -> computeAge(end, start, SqlTimeZone.UTC));
    registry.addZoned("age", TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL, IntervalFunctions::computeAge);
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.add(
          "age",
          List.of(type),
          INTERVAL,
          Volatility.STABLE,
          (context, arguments) ->
              computeAgeToday(context, FunctionRegistry.<Long>getArgument(arguments, 0), type));
      registry.add("date_bin", INTERVAL, type, type, type, IntervalFunctions::findBinStart);
    }
    // The parser supplies the omitted arguments.
    registry.add(
        "make_interval",
        List.of(INT4, INT4, INT4, INT4, INT4, INT4, FLOAT8),
        INTERVAL,
        Volatility.IMMUTABLE,
        (_, arguments) -> createInterval(arguments));
  }

  private static Interval computeAgeToday(FunctionContext context, long start, SqlType type) {
    long localNow =
        DateTimes.convertToLocal(context.getTransactionTimestamp(), context.getTimeZone());
    long midnight = DateTimes.convertDateToTimestamp(DateTimes.convertTimestampToDate(localNow));
    SqlTimeZone zone = type == TIMESTAMPTZ ? context.getTimeZone() : SqlTimeZone.UTC;
    return computeAge(DateTimes.convertToUtc(midnight, zone), start, zone);
  }

  /** Subtracts field by field, and borrows days from the month of the earlier timestamp. */
  private static Interval computeAge(Long end, Long start, SqlTimeZone zone) {
    if (DateTimes.isInfinite(end) || DateTimes.isInfinite(start)) {
      throw SqlException.createUnsupported("the age of an infinite value");
    }
    long later = DateTimes.convertToLocal(Math.max(end, start), zone);
    long earlier = DateTimes.convertToLocal(Math.min(end, start), zone);
    LocalDate laterDate = DateTimes.toLocalDate(DateTimes.convertTimestampToDate(later));
    LocalDate earlierDate = DateTimes.toLocalDate(DateTimes.convertTimestampToDate(earlier));
    long micros =
        Math.floorMod(later, DateTimes.MICROS_PER_DAY)
            - Math.floorMod(earlier, DateTimes.MICROS_PER_DAY);
    int days = laterDate.getDayOfMonth() - earlierDate.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        12 * (laterDate.getYear() - earlierDate.getYear())
            + laterDate.getMonthValue()
            - earlierDate.getMonthValue();
    var age =
        new Interval(
            months - (days < 0 ? 1 : 0),
            days + (days < 0 ? earlierDate.lengthOfMonth() : 0),
            Math.floorMod(micros, DateTimes.MICROS_PER_DAY));
    return end < start ? age.negate() : age;
  }

  private static Interval createInterval(@Nullable Object[] arguments) {
    Interval sum = Interval.ZERO;
    for (int index = 0; index < arguments.length; index++) {
      sum =
          sum.add(
              index < UNITS.size()
                  ? multiplyUnit(
                      UNITS.get(index), FunctionRegistry.<Long>getArgument(arguments, index))
                  : new Interval(0, 0, DateTimes.MICROS_PER_SECOND)
                      .multiply(FunctionRegistry.<Double>getArgument(arguments, index)));
    }
    return sum;
  }

  /** Unlike {@link Interval#multiply}, it keeps every microsecond of a large product. */
  private static Interval multiplyUnit(Interval unit, long count) {
    return unit.microseconds() == 0
        ? unit.multiply((double) count)
        : new Interval(0, 0, unit.microseconds() * count);
  }

  private static long findBinStart(Interval stride, Long timestamp, Long origin) {
    if (DateTimes.isInfinite(timestamp)) {
      return timestamp;
    }
    if (DateTimes.isInfinite(origin)) {
      throw DateTimes.createOutOfRange("origin");
    }
    if (stride.months() != 0) {
      throw SqlException.createUnsupported("date_bin with a stride of months or years");
    }
    if (stride.getSpanMicros().signum() <= 0) {
      throw DateTimes.createOutOfRange("stride");
    }
    try {
      long remainder =
          Math.floorMod(
              Math.subtractExact(timestamp, origin), stride.getSpanMicros().longValueExact());
      return DateTimes.checkTimestamp(Math.subtractExact(timestamp, remainder));
    } catch (ArithmeticException _) {
      throw DateTimes.createOutOfRange("interval");
    }
  }
}
