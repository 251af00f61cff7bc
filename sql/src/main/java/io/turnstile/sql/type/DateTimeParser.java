package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses date and timestamp input: ISO 8601, month-day-year order, and month names, each with an
 * optional time, zone and era. It scans by hand because {@code COPY} calls it for every row.
 */
final class DateTimeParser {
  private static final int MAX_LENGTH = 128;
  private static final Pattern LEADING_DATE = Pattern.compile("[0-9]+[-/]\\w+[-/][0-9]+ ");
  private static final Pattern LEADING_TIME = Pattern.compile("[0-9]+:");

  /** Forms that PostgreSQL reads and this parser does not, in lower case. */
  private static final Pattern UNSUPPORTED_FORM =
      Pattern.compile(
          String.join(
              "|",
              // A Julian day, a day of the year, and YYMMDD.
              "^(j|jd|julian) ?[0-9]",
              "^([0-9]{4}[-./ ]?[0-3][0-9]{2}|[0-9]{2}[01][0-9][0-3][0-9])($|[ t])",
              // A time before the date, a zone before the year, and MM:SS.FFF.
              "^[0-9]+:[0-9:.]+ .*[a-z]{3}.* [0-9]{4}$",
              ":[0-9]{2} ([a-z]+|[-+][0-9]+) [0-9]{4}$",
              "(^| )[0-9]{1,2}:[0-9]{2}\\.[0-9]",
              "\\b(today|tomorrow|yesterday|allballs)\\b",
              "\\b(sept|tues|weds|thurs?|at|on)\\b.*[0-9]",
              "[0-9],? (mon|tue|wed|thu|fri|sat|sun)([a-z]*day)?\\b"));

  private final SqlType type;
  private final String input;
  private final String text;
  private int index;
  private int year;
  private int month;
  private int day;
  private boolean hasTwoDigitYear;
  private boolean isYearLast;
  private long timeMicros;

  private DateTimeParser(SqlType type, String input) {
    this.type = type;
    this.input = input;
    this.text = Strings.stripWhitespace(input);
  }

  static long parse(SqlType type, String input, SqlTimeZone timeZone) {
    return new DateTimeParser(type, input).parseValue(timeZone);
  }

  private long parseValue(SqlTimeZone sessionTimeZone) {
    if (text.length() > MAX_LENGTH) {
      throw createInvalidSyntax();
    }
    if (type == SqlType.TIME) {
      return parseTimeOfDay(sessionTimeZone);
    }
    if (!isDigit()) {
      Long specialValue = findSpecialValue();
      if (specialValue != null) {
        return specialValue;
      }
    }
    parseDate();
    boolean isBeforeChrist = acceptEra();
    if (accept('T') || accept('t') || isDigit()) {
      parseTime();
    }
    if (isYearLast) {
      parseYear();
    }
    isBeforeChrist |= acceptEra();
    SqlTimeZone timeZone = index < text.length() ? parseZone(sessionTimeZone) : sessionTimeZone;
    isBeforeChrist |= acceptEra();
    if (index < text.length()) {
      throw createInvalidSyntax();
    }
    long date = computeDate(isBeforeChrist);
    if (type == SqlType.DATE) {
      return date;
    }
    long local = DateTimes.checkTimestamp(DateTimes.convertDateToTimestamp(date) + timeMicros);
    return type == SqlType.TIMESTAMP ? local : DateTimes.convertToUtc(local, timeZone);
  }

  /** Reads a time, and ignores a date before it and a zone after it. */
  private long parseTimeOfDay(SqlTimeZone sessionTimeZone) {
    if (LEADING_DATE.matcher(text).lookingAt()) {
      parseDate();
      computeDate(false);
      skipSpaces();
    } else if (!isDigit() && findSpecialValue() == null && text.contains(".")) {
      throw SqlException.createUnsupported("the time input \"" + input + "\"");
    }
    parseTime();
    if (index < text.length()) {
      parseZone(sessionTimeZone);
    }
    acceptEra();
    if (index < text.length()) {
      throw createInvalidSyntax();
    }
    return timeMicros;
  }

  private @Nullable Long findSpecialValue() {
    return switch (Strings.toLowerCase(text)) {
      case "infinity", "+infinity" -> Long.MAX_VALUE;
      case "-infinity" -> Long.MIN_VALUE;
      case "epoch" -> -DateTimes.EPOCH_DAY * (type == SqlType.DATE ? 1 : DateTimes.MICROS_PER_DAY);
      case "now", "today", "tomorrow", "yesterday" ->
          throw SqlException.createUnsupported("the date and time input \"" + text + "\"")
              .withHint("Use now() or current_date.");
      default -> null;
    };
  }

  private void parseDate() {
    if (!isDigit()) {
      skipWeekday();
    }
    if (!isDigit()) {
      month = parseMonthName();
      skipDateSeparator();
      day = parseNumber();
      skipDateSeparator();
      isYearLast = LEADING_TIME.matcher(text).region(index, text.length()).lookingAt();
      if (!isYearLast) {
        parseYear();
      }
      return;
    }
    int start = index;
    int first = parseNumber();
    int digitCount = index - start;
    if (digitCount == 8) {
      year = first / 10_000;
      month = first / 100 % 100;
      day = first % 100;
      return;
    }
    skipDateSeparator();
    boolean hasMonthName = !isDigit();
    int second = hasMonthName ? parseMonthName() : parseNumber();
    skipDateSeparator();
    if (digitCount > 2) {
      year = first;
      month = second;
      day = parseNumber();
    } else {
      month = hasMonthName ? second : first;
      day = hasMonthName ? first : second;
      parseYear();
    }
  }

  private void skipWeekday() {
    for (DayOfWeek weekday : DayOfWeek.values()) {
      if (acceptWord(weekday.name()) || acceptWord(weekday.name().substring(0, 3))) {
        accept(',');
        skipSpaces();
        return;
      }
    }
  }

  private void parseYear() {
    int start = index;
    year = parseNumber();
    hasTwoDigitYear = index - start <= 2;
  }

  private long computeDate(boolean isBeforeChrist) {
    int fullYear = hasTwoDigitYear && !isBeforeChrist ? year + (year < 70 ? 2000 : 1900) : year;
    if (fullYear == 0) {
      throw createFieldOverflow();
    }
    try {
      LocalDate date = LocalDate.of(isBeforeChrist ? 1 - fullYear : fullYear, month, day);
      return DateTimes.checkDate(DateTimes.fromLocalDate(date));
    } catch (DateTimeException exception) {
      throw createFieldOverflow();
    }
  }

  private void parseTime() {
    int start = index;
    int hour = parseNumber();
    int minute;
    int second;
    boolean hasSecond;
    if (accept(':')) {
      minute = parseNumber();
      hasSecond = accept(':');
      second = hasSecond ? parseNumber() : 0;
    } else if (index - start == 4 || index - start == 6) {
      hasSecond = index - start == 6;
      int digits = hasSecond ? hour : hour * 100;
      hour = digits / 10_000;
      minute = digits / 100 % 100;
      second = digits % 100;
    } else {
      throw createInvalidSyntax();
    }
    long fractionMicros = hasSecond && accept('.') ? parseFractionMicros() : 0;
    boolean isAfternoon = acceptWord("pm");
    if (isAfternoon || acceptWord("am")) {
      if (hour > 12) {
        throw createFieldOverflow();
      }
      hour = hour % 12 + (isAfternoon ? 12 : 0);
    }
    timeMicros =
        ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND + fractionMicros;
    if (hour > 24 || minute > 59 || second > 60 || timeMicros > DateTimes.MICROS_PER_DAY) {
      throw createFieldOverflow();
    }
  }

  private long parseFractionMicros() {
    int start = index;
    long micros = 0;
    for (long unit = 100_000; isDigit(); unit /= 10) {
      micros += (text.charAt(index++) - '0') * unit;
    }
    return index - start <= 6
        ? micros
        : (long) Math.rint(Double.parseDouble(text.substring(start - 1, index)) * 1e6);
  }

  private SqlTimeZone parseZone(SqlTimeZone sessionTimeZone) {
    boolean isNegative = accept('-');
    if (!isNegative && !accept('+')) {
      int start = index;
      while (index < text.length() && text.charAt(index) != ' ') {
        index++;
      }
      String name = text.substring(start, index);
      if (name.isEmpty() || !Character.isLetter(name.charAt(0))) {
        throw createInvalidSyntax();
      }
      return TimeZones.findByAbbreviationOrName(name, sessionTimeZone)
          .orElseThrow(
              () ->
                  name.contains("/") ? TimeZones.createUnrecognized(name) : createInvalidSyntax());
    }
    int start = index;
    int hours = parseNumber();
    int minutes = 0;
    if (index - start > 2) {
      minutes = hours % 100;
      hours /= 100;
    } else if (accept(':')) {
      minutes = parseNumber();
    }
    int seconds = accept(':') ? parseNumber() : 0;
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + input + "\"");
    }
    int totalSeconds = hours * 3600 + minutes * 60 + seconds;
    return sessionTimeZone.withOffset(
        ZoneOffset.ofTotalSeconds(isNegative ? -totalSeconds : totalSeconds));
  }

  private int parseMonthName() {
    for (Month candidate : Month.values()) {
      if (acceptWord(candidate.name()) || acceptWord(candidate.name().substring(0, 3))) {
        return candidate.getValue();
      }
    }
    throw createInvalidSyntax();
  }

  private int parseNumber() {
    if (!isDigit()) {
      throw createInvalidSyntax();
    }
    int value = 0;
    while (isDigit()) {
      if (value >= 100_000_000) {
        throw createFieldOverflow();
      }
      value = value * 10 + text.charAt(index++) - '0';
    }
    return value;
  }

  private void skipDateSeparator() {
    if (!accept('-') && !accept('/') && !accept('.')) {
      accept(',');
      skipSpaces();
    }
  }

  /** Returns whether {@code BC} follows, and skips an era and the surrounding spaces. */
  private boolean acceptEra() {
    boolean isBeforeChrist = !acceptWord("ad") && acceptWord("bc");
    skipSpaces();
    return isBeforeChrist;
  }

  private boolean acceptWord(String word) {
    skipSpaces();
    int end = index + word.length();
    if (!text.regionMatches(true, index, word, 0, word.length())
        || (end < text.length() && Character.isLetter(text.charAt(end)))) {
      return false;
    }
    index = end;
    return true;
  }

  private boolean accept(char expected) {
    boolean isPresent = index < text.length() && text.charAt(index) == expected;
    index += isPresent ? 1 : 0;
    return isPresent;
  }

  private void skipSpaces() {
    while (index < text.length() && Strings.isWhitespace(text.charAt(index))) {
      index++;
    }
  }

  private boolean isDigit() {
    return index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
  }

  private SqlException createInvalidSyntax() {
    return text.length() <= MAX_LENGTH && UNSUPPORTED_FORM.matcher(Strings.toLowerCase(text)).find()
        ? SqlException.createUnsupported("the date and time input \"" + text + "\"")
            .withHint("Use ISO 8601, as in 2027-01-31 19:30:00+01.")
        : TextFormat.createInvalidSyntax(type, input);
  }

  private SqlException createFieldOverflow() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + input + "\"");
  }
}
