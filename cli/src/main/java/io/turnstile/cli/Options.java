package io.turnstile.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Checks of option values. */
public final class Options {
  /**
   * A scheme and a slash, as in {@code s3://bucket}, {@code file:/data} or {@code jdbc:x://host}.
   */
  private static final Pattern URL_PREFIX = Pattern.compile("\\s*[A-Za-z][A-Za-z0-9+.:_-]*:/");

  private Options() {}

  /**
   * Converts the value of every option that takes a path, from any source. Each refused form would
   * silently be relative to the working directory.
   */
  static Path parsePath(String text) {
    if (text.isBlank()) {
      throw new TypeConversionException("the path is empty");
    }
    if (text.startsWith("~") || text.startsWith("$")) {
      throw new TypeConversionException(
          "'" + text + "' has a ~ or a variable that no shell has expanded; give the full path");
    }
    if (URL_PREFIX.matcher(text).lookingAt()) {
      throw new TypeConversionException(
          "'" + text + "' is a URL; give a path on a local or mounted file system");
    }
    return Path.of(text);
  }

  public static CommandException createUsageError(String message) {
    return new CommandException(ExitCode.INVALID_ARGUMENTS, message);
  }

  /** Requires {@code minimum <= value <= maximum}. */
  public static void checkRange(String optionName, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createInvalidValueError(
          optionName, value + " is not between " + minimum + " and " + maximum);
    }
  }

  public static void checkMinimumSize(String optionName, long sizeBytes, long minimumBytes) {
    if (sizeBytes < minimumBytes) {
      throw createInvalidValueError(
          optionName,
          Units.formatSize(sizeBytes) + " is less than " + Units.formatSize(minimumBytes));
    }
  }

  public static CommandException createInvalidValueError(String optionName, String reason) {
    return createUsageError("Invalid value for option '" + optionName + "': " + reason);
  }
}
