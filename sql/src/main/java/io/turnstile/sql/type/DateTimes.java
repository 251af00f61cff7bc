package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/** Conversions and text output of {@code date}, {@code timestamp} and {@code timestamptz}. */
public final class DateTimes {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  /** 2000-01-01 in days since 1970-01-01. */
  public static final long EPOCH_DAY = 10_957;

  /** 2000-01-01 in seconds since 1970-01-01. */
  public static final long EPOCH_SECOND = EPOCH_DAY * 86_400;

  private static final long MIN_DATE = fromLocalDate(LocalDate.of(-4713, 11, 24));
  private static final long MAX_DATE = fromLocalDate(LocalDate.of(5_874_897, 12, 31));
  private static final long TIMESTAMP_END_DATE = fromLocalDate(LocalDate.of(294_277, 1, 1));

  private DateTimes() {}

  public static boolean isInfinite(long value) {
    return value == Long.MIN_VALUE || value == Long.MAX_VALUE;
  }

  public static long checkDate(long date) {
    if (date < MIN_DATE || date > MAX_DATE) {
      throw createOutOfRange("date");
    }
    return date;
  }

  public static long checkTimestamp(long timestamp) {
    if (timestamp < MIN_DATE * MICROS_PER_DAY || timestamp >= TIMESTAMP_END_DATE * MICROS_PER_DAY) {
      throw createOutOfRange("timestamp");
    }
    return timestamp;
  }

  public static SqlException createOutOfRange(String typeName) {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }

  public static long fromLocalDate(LocalDate date) {
    return date.toEpochDay() - EPOCH_DAY;
  }

  public static LocalDate toLocalDate(long date) {
    return LocalDate.ofEpochDay(date + EPOCH_DAY);
  }

  public static long fromInstant(Instant instant) {
    return (instant.getEpochSecond() - EPOCH_SECOND) * MICROS_PER_SECOND + instant.getNano() / 1000;
  }

  public static long convertDateToTimestamp(long date) {
    if (isInfinite(date)) {
      return date;
    }
    if (date < MIN_DATE || date >= TIMESTAMP_END_DATE) {
      throw createOutOfRange("timestamp");
    }
    return date * MICROS_PER_DAY;
  }

  public static long convertTimestampToDate(long timestamp) {
    return isInfinite(timestamp) ? timestamp : Math.floorDiv(timestamp, MICROS_PER_DAY);
  }

  /** Converts a time in UTC to the local time in {@code timeZone}. */
  public static long convertToLocal(long timestamp, SqlTimeZone timeZone) {
    return isInfinite(timestamp)
        ? timestamp
        : timestamp + getOffsetSeconds(timestamp, timeZone) * MICROS_PER_SECOND;
  }

  /** Converts a local time to UTC. An ambiguous time takes the offset after the transition. */
  public static long convertToUtc(long timestamp, SqlTimeZone timeZone) {
    if (isInfinite(timestamp)) {
      return timestamp;
    }
    if (timeZone.rules().isFixedOffset()) {
      return checkTimestamp(timestamp - getOffsetSeconds(0, timeZone) * MICROS_PER_SECOND);
    }
    long localSecond = Math.floorDiv(timestamp, MICROS_PER_SECOND) + EPOCH_SECOND;
    var local = LocalDateTime.ofEpochSecond(localSecond, 0, ZoneOffset.UTC);
    List<ZoneOffset> offsets = timeZone.rules().getValidOffsets(local);
    // A time in a gap has no valid offset, and takes the one before the transition.
    ZoneOffset offset = offsets.isEmpty() ? timeZone.rules().getOffset(local) : offsets.getLast();
    return checkTimestamp(timestamp - offset.getTotalSeconds() * MICROS_PER_SECOND);
  }

  public static int getOffsetSeconds(long timestamp, SqlTimeZone timeZone) {
    long epochSecond = Math.floorDiv(timestamp, MICROS_PER_SECOND) + EPOCH_SECOND;
    return timeZone.rules().getOffset(Instant.ofEpochSecond(epochSecond)).getTotalSeconds();
  }

  static String format(SqlType type, long value, SqlTimeZone timeZone) {
    if (type == SqlType.TIME) {
      var text = new StringBuilder();
      appendTime(text, value);
      return text.toString();
    }
    if (isInfinite(value)) {
      return value < 0 ? "-infinity" : "infinity";
    }
    int offsetSeconds = type == SqlType.TIMESTAMPTZ ? getOffsetSeconds(value, timeZone) : 0;
    long local = value + offsetSeconds * MICROS_PER_SECOND;
    LocalDate date = toLocalDate(type == SqlType.DATE ? value : convertTimestampToDate(local));
    int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    var text = new StringBuilder(32);
    appendTwoDigits(text, year / 100);
    appendTwoDigits(text, year % 100);
    appendTwoDigits(text.append('-'), date.getMonthValue());
    appendTwoDigits(text.append('-'), date.getDayOfMonth());
    if (type != SqlType.DATE) {
      appendTime(text.append(' '), Math.floorMod(local, MICROS_PER_DAY));
    }
    if (type == SqlType.TIMESTAMPTZ) {
      int magnitude = Math.abs(offsetSeconds);
      appendTwoDigits(text.append(offsetSeconds < 0 ? '-' : '+'), magnitude / 3600);
      if (magnitude % 3600 != 0) {
        appendTwoDigits(text.append(':'), magnitude / 60 % 60);
      }
      if (magnitude % 60 != 0) {
        appendTwoDigits(text.append(':'), magnitude % 60);
      }
    }
    return text.append(date.getYear() > 0 ? "" : " BC").toString();
  }

  /** Appends the magnitude of {@code micros} as {@code HH:MM:SS[.fraction]}. */
  static void appendTime(StringBuilder text, long micros) {
    appendTwoDigits(text, Math.abs(micros / MICROS_PER_HOUR));
    appendTwoDigits(text.append(':'), Math.abs(micros / MICROS_PER_MINUTE % 60));
    appendTwoDigits(text.append(':'), Math.abs(micros / MICROS_PER_SECOND % 60));
    long fraction = Math.abs(micros % MICROS_PER_SECOND);
    if (fraction != 0) {
      text.append('.');
      for (long unit = MICROS_PER_SECOND / 10; fraction != 0; unit /= 10) {
        text.append(fraction / unit);
        fraction %= unit;
      }
    }
  }

  private static void appendTwoDigits(StringBuilder text, long value) {
    if (value < 10) {
      text.append('0');
    }
    text.append(value);
  }
}
