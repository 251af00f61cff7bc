package io.turnstile.sql.parser;

import io.turnstile.sql.type.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** PostgreSQL's rules for names. */
public final class Identifiers {

  /** The keywords that cannot name a table or column without quotes. */
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with
          """
              .split("\\s+"));

  /** The keywords that can name a column but no function or type. PostgreSQL prints them quoted. */
  private static final Set<String> COLUMN_NAME_KEYWORDS =
      Set.of(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float greatest
          grouping inout int integer interval least national nchar none normalize nullif numeric out
          overlay position precision real row setof smallint substring time timestamp treat trim values
          varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi
          xmlroot xmlserialize xmltable
          """
              .split("\\s+"));

  private static final Set<String> SYSTEM_COLUMN_NAMES =
      Set.of("tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");

  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private static final Pattern LIST_ELEMENT =
      Pattern.compile("\\G\\s*+(\"(?:[^\"]++|\"\")*+\"|[^\\s,\"][^\\s,]*+)\\s*+(?:,(?!\\s*$)|$)");

  private Identifiers() {}

  /** Parses names that are separated by commas. Returns empty if the syntax is invalid. */
  public static Optional<List<String>> parseList(String text) {
    List<String> names = new ArrayList<>();
    int end = 0;
    for (Matcher element = LIST_ELEMENT.matcher(text); element.find(); end = element.end()) {
      names.add(unquoteName(element.group(1)));
    }
    return text.substring(end).isBlank() ? Optional.of(names) : Optional.empty();
  }

  static String unquoteName(String text) {
    return Strings.truncateName(
        text.startsWith("\"")
            ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
            : foldCase(text));
  }

  /** Returns whether every PostgreSQL table has a hidden column called {@code name}. */
  public static boolean isSystemColumn(String name) {
    return SYSTEM_COLUMN_NAMES.contains(name);
  }

  /** Returns the words that need quotes somewhere, in alphabetical order. */
  public static List<String> listKeywords() {
    return Stream.concat(RESERVED_WORDS.stream(), COLUMN_NAME_KEYWORDS.stream()).sorted().toList();
  }

  public static boolean isReserved(String word) {
    return RESERVED_WORDS.contains(word);
  }

  /** Returns {@code name} in double quotes, so that it is never read as anything but a name. */
  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Converts only the ASCII letters to lower case. */
  static String foldCase(String word) {
    char[] characters = null;
    for (int i = 0; i < word.length(); i++) {
      char next = word.charAt(i);
      if (next >= 'A' && next <= 'Z') {
        characters = characters == null ? word.toCharArray() : characters;
        characters[i] = (char) (next + ('a' - 'A'));
      }
    }
    return characters == null ? word : new String(characters);
  }

  public static String quoteIfNeeded(String name) {
    return PLAIN_NAME.matcher(name).matches()
            && !isReserved(name)
            && !COLUMN_NAME_KEYWORDS.contains(name)
        ? name
        : quote(name);
  }

  /** Returns {@code text} as a string constant. */
  public static String quoteLiteral(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  public static boolean isWithinLimit(String name) {
    return Strings.truncateName(name).equals(name);
  }

  /** Returns {@code names} in parentheses. */
  public static String formatList(List<String> names) {
    return names.stream()
        .map(Identifiers::quoteIfNeeded)
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
