package io.turnstile.sql.sort;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The setting {@code temp_file_limit}, which bounds the temporary files of one statement. */
public final class TemporaryFileLimit {
  public static final String SETTING_NAME = "temp_file_limit";
  public static final String UNLIMITED = "-1";

  private static final List<String> UNITS = List.of("kB", "MB", "GB", "TB");
  private static final Pattern SIZE =
      Pattern.compile("\\s*([0-9]{1,6}(?=\\s*TB)|[0-9]{1,9}(?!\\s*TB))\\s*(kB|MB|GB|TB|)\\s*");

  private TemporaryFileLimit() {}

  /** Validates {@code value}, and returns it in the largest unit that is exact. */
  public static String normalizeValue(String value) {
    if (value.equals(UNLIMITED)) {
      return value;
    }
    long count = parseBytes(value) >> 10;
    int unitIndex = 0;
    for (; count > 0 && count % 1024 == 0 && unitIndex + 1 < UNITS.size(); unitIndex++) {
      count /= 1024;
    }
    return count == 0 ? "0" : count + UNITS.get(unitIndex);
  }

  /** Fails with {@code 53400} if {@code sizeBytes} exceeds the setting's {@code value}. */
  public static void checkSize(@Nullable String value, long sizeBytes) {
    if (value != null && !value.equals(UNLIMITED) && sizeBytes > parseBytes(value)) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "temporary file size exceeds temp_file_limit (" + value + ")");
    }
  }

  private static long parseBytes(String value) {
    Matcher matcher = SIZE.matcher(value);
    if (!matcher.matches()) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid value for parameter \"" + SETTING_NAME + "\": \"" + value + "\"")
          .withHint("Use -1, or a size such as 500MB or 20GB.");
    }
    return Long.parseLong(matcher.group(1))
        << (10 * (1 + Math.max(0, UNITS.indexOf(matcher.group(2)))));
  }
}
