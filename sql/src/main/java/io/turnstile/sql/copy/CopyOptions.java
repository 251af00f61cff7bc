package io.turnstile.sql.copy;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Strings;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The validated options of a {@code COPY} statement.
 *
 * @param forcedColumns column names by {@code force_*} option; an empty list means all columns
 */
public record CopyOptions(
    boolean isBinary,
    boolean isCsv,
    char delimiter,
    String nullText,
    Header header,
    char quote,
    char escape,
    Charset charset,
    Map<String, List<String>> forcedColumns) {
  /** How the first line is treated. */
  public enum Header {
    ABSENT,
    PRESENT,
    /** Present, and must list the column names. */
    MATCH
  }

  private static final Set<String> BINARY_OPTIONS = Set.of("format", "freeze");
  private static final Set<String> TEXT_OPTIONS =
      Set.of("format", "delimiter", "null", "header", "encoding", "freeze");
  private static final Set<String> CSV_INPUT_OPTIONS =
      Set.of("quote", "escape", "force_not_null", "force_null");
  private static final Set<String> CSV_OUTPUT_OPTIONS = Set.of("quote", "escape", "force_quote");

  /** Encodings in which every ASCII byte is an ASCII character, by PostgreSQL's names. */
  private static final Map<String, String> CHARSET_NAMES =
      Map.of(
          "utf8",
          "UTF-8",
          "unicode",
          "UTF-8",
          "latin1",
          "ISO-8859-1",
          "iso88591",
          "ISO-8859-1",
          "latin2",
          "ISO-8859-2",
          "latin9",
          "ISO-8859-15",
          "win1250",
          "windows-1250",
          "win1251",
          "windows-1251",
          "win1252",
          "windows-1252",
          "windows1252",
          "windows-1252");

  /** Validates the options as written; {@code *} is an empty list of values. */
  public static CopyOptions create(Map<String, List<String>> options, boolean isInput) {
    String format = getValue(options, "format", "text");
    if (!Set.of("text", "csv", "binary").contains(format)) {
      throw createInvalid("COPY format \"" + format + "\" not recognized");
    }
    boolean isBinary = format.equals("binary");
    boolean isCsv = format.equals("csv");
    for (String name : options.keySet()) {
      if (!(isBinary ? BINARY_OPTIONS : TEXT_OPTIONS).contains(name)
          && !(isCsv && (isInput ? CSV_INPUT_OPTIONS : CSV_OUTPUT_OPTIONS).contains(name))) {
        throw SqlException.createUnsupported(
            "option \""
                + name
                + "\" for COPY "
                + (isInput ? "FROM" : "TO")
                + " in "
                + format
                + " format");
      }
    }
    char delimiter = getCharacter(options, "delimiter", isCsv ? ',' : '\t');
    char quote = getCharacter(options, "quote", '"');
    String nullText = getValue(options, "null", isCsv ? "" : "\\N");
    if ((isCsv ? "\r\n" + quote : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789").indexOf(delimiter)
        >= 0) {
      throw createInvalid("COPY delimiter cannot be \"" + delimiter + "\"");
    }
    if (nullText
        .chars()
        .anyMatch(
            character ->
                character == delimiter
                    || character == '\r'
                    || character == '\n'
                    || (isCsv && character == quote))) {
      throw createInvalid(
          "COPY null representation cannot contain the delimiter, the quote or a line break");
    }
    Map<String, List<String>> forcedColumns = new HashMap<>(options);
    forcedColumns.keySet().removeIf(name -> !name.startsWith("force_"));
    return new CopyOptions(
        isBinary,
        isCsv,
        delimiter,
        nullText,
        parseHeader(getValue(options, "header", "false"), isInput),
        quote,
        getCharacter(options, "escape", quote),
        parseEncoding(getValue(options, "encoding", "utf8")),
        forcedColumns);
  }

  /** Returns for each of {@code columns} whether the option {@code optionName} lists it. */
  boolean[] getForcedFlags(String optionName, List<ResultColumn> columns) {
    boolean[] flags = new boolean[columns.size()];
    List<String> names = forcedColumns.get(optionName);
    if (names != null) {
      Arrays.fill(flags, names.isEmpty());
      for (String name : names) {
        int index = columns.stream().map(ResultColumn::name).toList().indexOf(name);
        if (index < 0) {
          throw new SqlException(
              SqlState.INVALID_COLUMN_REFERENCE,
              optionName + " column \"" + name + "\" not referenced by COPY");
        }
        flags[index] = true;
      }
    }
    return flags;
  }

  private static Header parseHeader(String value, boolean isInput) {
    if (isInput && value.equalsIgnoreCase("match")) {
      return Header.MATCH;
    }
    return switch (Strings.toLowerCase(value)) {
      case "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.ABSENT;
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "header requires a Boolean value, or \"match\" for COPY FROM");
    };
  }

  private static Charset parseEncoding(String name) {
    String charsetName = CHARSET_NAMES.get(Strings.toLowerCase(name).replaceAll("[-_]", ""));
    if (charsetName == null) {
      throw SqlException.createUnsupported("COPY encoding \"" + name + "\"");
    }
    return Charset.forName(charsetName);
  }

  private static char getCharacter(
      Map<String, List<String>> options, String name, char defaultValue) {
    String value = getValue(options, name, String.valueOf(defaultValue));
    if (value.length() != 1 || value.charAt(0) > 127) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
    }
    return value.charAt(0);
  }

  private static String getValue(
      Map<String, List<String>> options, String name, String defaultValue) {
    List<String> values = options.getOrDefault(name, List.of(defaultValue));
    if (values.size() != 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "COPY option \"" + name + "\" requires one value");
    }
    return values.getFirst();
  }

  private static SqlException createInvalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
