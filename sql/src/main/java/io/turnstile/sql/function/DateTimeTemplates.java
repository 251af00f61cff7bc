package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.DATE;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.SqlTimeZone;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * {@code to_date} and {@code to_timestamp} with numeric fields. PostgreSQL also reads text that
 * departs from the template, by rules of its own; such text is refused.
 */
final class DateTimeTemplates {
  private static final List<String> FIELDS = List.of("YYYY", "MM", "DD", "HH24", "MI", "SS");
  private static final Pattern ELEMENT =
      Pattern.compile(String.join("|", FIELDS) + "|[-/.: ]|\"T\"");

  private DateTimeTemplates() {}

  static void register(FunctionRegistry registry) {
    registry.addZoned(
        "to_date",
        TEXT,
        TEXT,
        DATE,
        (String text, String template, SqlTimeZone _) ->
            DateTimes.convertTimestampToDate(parseTimestamp(text, template)));
    registry.addZoned(
        "to_timestamp",
        TEXT,
        TEXT,
        TIMESTAMPTZ,
        (String text, String template, SqlTimeZone zone) ->
            DateTimes.convertToUtc(parseTimestamp(text, template), zone));
  }

  private static long parseTimestamp(String text, String template) {
    int[] values = new int[FIELDS.size()];
    Arrays.fill(values, -1);
    int textIndex = 0;
    Matcher element = ELEMENT.matcher(template);
    for (int templateIndex = 0; templateIndex < template.length(); templateIndex = element.end()) {
      requireSupported(
          element.region(templateIndex, template.length()).lookingAt(), text, template);
      int fieldIndex = FIELDS.indexOf(element.group());
      if (fieldIndex < 0) {
        String separator = element.group().replace("\"", "");
        requireSupported(text.startsWith(separator, textIndex), text, template);
        textIndex += separator.length();
        continue;
      }
      int end = Math.min(text.length(), textIndex + (fieldIndex == 0 ? 4 : 2));
      String digits = text.substring(textIndex, end);
      requireSupported(
          values[fieldIndex] < 0
              && digits.length() == (fieldIndex == 0 ? 4 : 2)
              && digits.chars().allMatch(digit -> digit >= '0' && digit <= '9'),
          text,
          template);
      values[fieldIndex] = Integer.parseInt(digits);
      textIndex = end;
    }
    // PostgreSQL takes a year, month or day of 0 as absent.
    requireSupported(
        textIndex == text.length() && values[0] > 0 && values[1] != 0 && values[2] != 0,
        text,
        template);
    try {
      return DateTimes.fromInstant(
          LocalDateTime.of(
                  values[0],
                  Math.max(1, values[1]),
                  Math.max(1, values[2]),
                  Math.max(0, values[3]),
                  Math.max(0, values[4]),
                  Math.max(0, values[5]))
              .toInstant(ZoneOffset.UTC));
    } catch (DateTimeException _) {
      throw DateTimes.createOutOfRange("a field of \"" + text + "\"");
    }
  }

  private static void requireSupported(boolean isSupported, String text, String template) {
    if (!isSupported) {
      throw SqlException.createUnsupported(
              "reading \"" + text + "\" with the template \"" + template + "\"")
          .withHint("Use the fields " + String.join(", ", FIELDS) + ", each with all its digits.");
    }
  }
}
