package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TIMESTAMP;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.Strings;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code to_char} for timestamps, with the common template patterns. Any other letter is refused.
 */
final class DateTimeFormatting {
  /** A pattern with its {@code FM} prefix, quoted text, a literal character, or a refused one. */
  private static final Pattern ELEMENT =
      Pattern.compile(
          "(FM)?(IYYY|YYYY|YY|MONTH|Month|month|MON|Mon|mon|MM|DAY|Day|day|DY|Dy|dy|DDD|DD|D|ID|IW|Q|HH24|HH12|HH|MI|SS(?!SS)|MS|US|AM|PM|am|pm|OF|TZH|TZM)"
              + "|\"([^\"\\\\]*)\"|([^A-Za-z\"\\\\])|.",
          Pattern.DOTALL);

  /** Full names are padded to the length of the longest. */
  private static final int NAME_WIDTH = 9;

  private DateTimeFormatting() {}

  static void register(FunctionRegistry registry) {
    registry.addZoned(
        "to_char",
        TIMESTAMP,
        TEXT,
        TEXT,
        (Long value, String template, SqlTimeZone _) ->
            formatTimestamp(value, template, SqlTimeZone.UTC));
    registry.addZoned("to_char", TIMESTAMPTZ, TEXT, TEXT, DateTimeFormatting::formatTimestamp);
  }

  private static @Nullable String formatTimestamp(Long value, String template, SqlTimeZone zone) {
    long timestamp = DateTimes.convertToLocal(value, zone);
    if (DateTimes.isInfinite(timestamp) || template.isEmpty()) {
      return null;
    }
    LocalDateTime time =
        DateTimes.toLocalDate(DateTimes.convertTimestampToDate(timestamp))
            .atStartOfDay()
            .plus(Math.floorMod(timestamp, DateTimes.MICROS_PER_DAY), ChronoUnit.MICROS);
    if (time.getYear() <= 1) {
      throw SqlException.createUnsupported("to_char of a date before the year 2");
    }
    int offsetSeconds = DateTimes.getOffsetSeconds(value, zone);
    var result = new StringBuilder();
    for (Matcher element = ELEMENT.matcher(template); element.find(); ) {
      if (element.group(2) != null) {
        result.append(formatField(element.group(2), element.group(1) == null, time, offsetSeconds));
      } else if (element.group(3) != null) {
        result.append(element.group(3));
      } else if (element.group(4) == null) {
        throw SqlException.createUnsupported("the to_char template \"" + template + "\"");
      } else {
        result.append(element.group(4));
      }
      Limits.checkValueLength(result.length());
    }
    return result.toString();
  }

  private static String formatField(
      String pattern, boolean isPadded, LocalDateTime time, int offsetSeconds) {
    String offsetSign = offsetSeconds < 0 ? "-" : "+";
    int offsetMinutes = Math.abs(offsetSeconds) / 60;
    int twoDigits = isPadded ? 2 : 1;
    return switch (Strings.toUpperCase(pattern)) {
      case "YYYY" -> pad(time.getYear(), isPadded ? 4 : 1);
      case "IYYY" -> pad(time.get(IsoFields.WEEK_BASED_YEAR), isPadded ? 4 : 1);
      case "YY" -> pad(time.getYear() % 100, twoDigits);
      case "Q" -> pad(time.get(IsoFields.QUARTER_OF_YEAR), 1);
      case "MM" -> pad(time.getMonthValue(), twoDigits);
      case "MONTH" -> formatName(time.getMonth().name(), pattern, isPadded ? NAME_WIDTH : 1);
      case "MON" -> formatName(time.getMonth().name().substring(0, 3), pattern, 1);
      case "IW" -> pad(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), twoDigits);
      case "DAY" -> formatName(time.getDayOfWeek().name(), pattern, isPadded ? NAME_WIDTH : 1);
      case "DY" -> formatName(time.getDayOfWeek().name().substring(0, 3), pattern, 1);
      case "DDD" -> pad(time.getDayOfYear(), isPadded ? 3 : 1);
      case "DD" -> pad(time.getDayOfMonth(), twoDigits);
      case "D" -> pad(time.getDayOfWeek().getValue() % 7 + 1, 1);
      case "ID" -> pad(time.getDayOfWeek().getValue(), 1);
      case "HH24" -> pad(time.getHour(), twoDigits);
      case "HH12", "HH" -> pad((time.getHour() + 11) % 12 + 1, twoDigits);
      case "MI" -> pad(time.getMinute(), twoDigits);
      case "SS" -> pad(time.getSecond(), twoDigits);
      case "MS" -> pad(time.get(ChronoField.MILLI_OF_SECOND), 3);
      case "US" -> pad(time.get(ChronoField.MICRO_OF_SECOND), 6);
      case "TZH" -> offsetSign + pad(offsetMinutes / 60, 2);
      case "TZM" -> pad(offsetMinutes % 60, 2);
      case "OF" ->
          offsetSign
              + pad(offsetMinutes / 60, twoDigits)
              + (offsetSeconds % 3600 == 0 ? "" : ":" + pad(offsetMinutes % 60, 2));
      default -> formatName(time.getHour() < 12 ? "AM" : "PM", pattern, 1);
    };
  }

  private static String pad(int value, int width) {
    String digits = Integer.toString(value);
    return "0".repeat(Math.max(0, width - digits.length())) + digits;
  }

  /** Gives {@code name}, which is in upper case, the case of {@code pattern}. */
  private static String formatName(String name, String pattern, int width) {
    int upperCount =
        Character.isUpperCase(pattern.charAt(1))
            ? name.length()
            : Character.isUpperCase(pattern.charAt(0)) ? 1 : 0;
    return name.substring(0, upperCount)
        + Strings.toLowerCase(name.substring(upperCount))
        + " ".repeat(Math.max(0, width - name.length()));
  }
}
