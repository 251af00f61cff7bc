package io.turnstile.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats sizes, durations and progress. */
public final class Units {
  private static final Pattern SIZE = Pattern.compile("([0-9]{1,15})([kKmMgGtT]?)(?:[iI]?[bB])?");

  private static final Pattern DURATION = Pattern.compile("([0-9]{1,9})(ms|s|m|h)");
  private static final String SIZE_PREFIXES = "KMGT";

  /** Converts an option's value to bytes. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseSizeBytes(text);
    }
  }

  private Units() {}

  /** Parses a size such as {@code 512MiB}. All prefixes are powers of 1024. */
  public static long parseSizeBytes(String text) {
    Matcher matcher = SIZE.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not an integer size such as 512MiB or 8GiB");
    }
    String prefix = matcher.group(2).toUpperCase(Locale.ROOT);
    int shift = prefix.isEmpty() ? 0 : 10 * (SIZE_PREFIXES.indexOf(prefix) + 1);
    long count = Long.parseLong(matcher.group(1));
    if (count > Long.MAX_VALUE >> shift) {
      throw new TypeConversionException("'" + text + "' exceeds the range of a 64-bit size");
    }
    return count << shift;
  }

  /** Parses a duration such as {@code 500ms}, {@code 30s}, {@code 5m} or {@code 2h}. */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration such as 500ms, 30s, 5m or 2h");
    }
    long count = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      default -> Duration.ofHours(count);
    };
  }

  public static String formatProgressBar(double fraction, int width) {
    int filledWidth = Math.clamp((long) (width * fraction), 0, width);
    return "[" + "#".repeat(filledWidth) + ".".repeat(width - filledWidth) + "]";
  }

  public static String formatSize(long sizeBytes) {
    int exponent =
        Math.min((63 - Long.numberOfLeadingZeros(sizeBytes | 1)) / 10, SIZE_PREFIXES.length());
    return exponent == 0
        ? sizeBytes + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            sizeBytes / Math.pow(1024, exponent),
            SIZE_PREFIXES.charAt(exponent - 1));
  }

  /** Parses ISO 8601, and the form in which PostgreSQL prints a {@code timestamptz}. */
  static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text.strip().replaceFirst(" ", "T")).toInstant();
    } catch (DateTimeParseException e) {
      throw new TypeConversionException(
          "'"
              + text
              + "' is not a time with a UTC offset, such as 2030-06-01T20:15:00Z or '2030-06-01 22:15:00+02'");
    }
  }
}
