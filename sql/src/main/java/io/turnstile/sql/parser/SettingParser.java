package io.turnstile.sql.parser;

import java.util.Optional;
import java.util.stream.Collectors;

/** Parses the names and values of settings and options. */
public final class SettingParser {
  private SettingParser() {}

  public static String parseName(TokenStream stream) {
    var name = new StringBuilder(stream.parseIdentifier());
    while (stream.accept(".")) {
      name.append('.').append(stream.parseLabel());
    }
    return name.toString();
  }

  /** Returns empty for {@code DEFAULT}. */
  public static Optional<String> parseValue(TokenStream stream, String name) {
    if (stream.accept("default") || (name.equals("timezone") && stream.accept("local"))) {
      return Optional.empty();
    }
    return Optional.of(
        stream.parseList(() -> parseOptionValue(stream)).stream()
            .map(value -> name.equals("search_path") ? Identifiers.quoteIfNeeded(value) : value)
            .collect(Collectors.joining(", ")));
  }

  /** Parses a word, a string or a signed number. */
  public static String parseOptionValue(TokenStream stream) {
    String sign = stream.isAtAny("-", "+") ? stream.next().text() : "";
    return switch (stream.peek().kind()) {
      case WORD, QUOTED_IDENTIFIER, STRING, INT4, INT8, NUMERIC -> sign + stream.next().text();
      case PARAMETER, OPERATOR, PUNCTUATION, END -> throw stream.createSyntaxError();
    };
  }
}
