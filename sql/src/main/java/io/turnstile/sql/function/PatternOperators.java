package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.IMMUTABLE;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.BYTEA;
import static io.turnstile.sql.type.SqlType.CHAR;
import static io.turnstile.sql.type.SqlType.TEXT;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import java.util.Collections;
import java.util.List;

/** {@code LIKE} and regular expression matching. Neither takes exponential time. */
final class PatternOperators {
  private static final int STEPS_PER_CANCELLATION_CHECK = 1 << 14;

  private PatternOperators() {}

  static void register(FunctionRegistry registry, Collation collation) {
    for (SqlType type : List.of(TEXT, CHAR)) {
      for (String suffix : List.of("", "*")) {
        boolean isCaseInsensitive = !suffix.isEmpty();
        for (String prefix : List.of("", "!")) {
          boolean isMatchExpected = prefix.isEmpty();
          registry.add(
              prefix + "~~" + suffix,
              List.of(type, TEXT),
              BOOL,
              IMMUTABLE,
              (context, arguments) -> {
                String text = FunctionRegistry.getArgument(arguments, 0);
                String pattern = FunctionRegistry.getArgument(arguments, 1);
                return isMatchExpected
                    == (isCaseInsensitive
                        ? matchesLike(
                            collation.toLowerCase(text), collation.toLowerCase(pattern), context)
                        : matchesLike(text, pattern, context));
              });
          registry.add(
              prefix + "~" + suffix,
              List.of(type, TEXT),
              BOOL,
              IMMUTABLE,
              (context, arguments) ->
                  isMatchExpected
                      == RegularExpressions.hasMatch(
                          FunctionRegistry.getArgument(arguments, 0),
                          FunctionRegistry.getArgument(arguments, 1),
                          isCaseInsensitive,
                          collation,
                          context));
        }
      }
    }
    registry.addUnsupported("~~", BYTEA, BYTEA);
    registry.addUnsupported("!~~", BYTEA, BYTEA);
    for (int count = 3; count <= 4; count++) {
      registry.add(
          "regexp_replace",
          Collections.nCopies(count, TEXT),
          TEXT,
          IMMUTABLE,
          (context, arguments) ->
              RegularExpressions.replaceMatches(
                  FunctionRegistry.getArgument(arguments, 0),
                  FunctionRegistry.getArgument(arguments, 1),
                  FunctionRegistry.getArgument(arguments, 2),
                  arguments.length > 3 ? FunctionRegistry.getArgument(arguments, 3) : "",
                  collation,
                  context));
    }
    registry.add("like_escape", TEXT, TEXT, TEXT, PatternOperators::convertEscapes);
  }

  /** On a mismatch, only the most recent {@code %} needs to consume another character. */
  private static boolean matchesLike(String text, String pattern, FunctionContext context) {
    int textIndex = 0;
    int patternIndex = 0;
    int retryTextIndex = 0;
    int retryPatternIndex = -1;
    int stepCount = 0;
    while (textIndex < text.length()) {
      if (++stepCount % STEPS_PER_CANCELLATION_CHECK == 0) {
        context.checkCancellation();
      }
      int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : -1;
      boolean isEscaped = symbol == '\\';
      if (isEscaped) {
        if (patternIndex == pattern.length()) {
          throw new SqlException(
              SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
        }
        symbol = pattern.charAt(patternIndex++);
      }
      if (symbol == '%' && !isEscaped) {
        retryPatternIndex = patternIndex;
        retryTextIndex = textIndex;
      } else if (symbol == '_' && !isEscaped) {
        textIndex += Character.charCount(text.codePointAt(textIndex));
      } else if (symbol == text.charAt(textIndex)) {
        textIndex++;
      } else if (retryPatternIndex < 0) {
        return false;
      } else {

        retryTextIndex = findRetryIndex(text, retryTextIndex, pattern, retryPatternIndex);
        textIndex = retryTextIndex;
        patternIndex = retryPatternIndex;
      }
    }
    while (pattern.startsWith("%", patternIndex)) {
      patternIndex++;
    }
    return patternIndex == pattern.length();
  }

  /** Returns the next index after {@code textIndex} at which the rest of the pattern can match. */
  private static int findRetryIndex(String text, int textIndex, String pattern, int patternIndex) {
    if (patternIndex == pattern.length()) {
      return text.length();
    }
    int nextIndex = textIndex + Character.charCount(text.codePointAt(textIndex));
    char symbol = pattern.charAt(patternIndex);
    if (symbol == '_' || symbol == '\\') {
      return nextIndex;
    }
    int symbolIndex = text.indexOf(symbol, nextIndex);
    return symbolIndex < 0 ? text.length() : symbolIndex;
  }

  /** Rewrites a pattern with the given escape character to one with a backslash. */
  private static String convertEscapes(String pattern, String escape) {
    if (Strings.countCharacters(escape) > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string")
          .withHint("Escape string must be empty or one character.");
    }
    var result = new StringBuilder();
    boolean followsEscape = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      boolean isEscape = !followsEscape && !escape.isEmpty() && codePoint == escape.codePointAt(0);
      if (isEscape || (codePoint == '\\' && !followsEscape)) {
        result.append('\\');
      }
      if (!isEscape) {
        result.appendCodePoint(codePoint);
      }
      followsEscape = isEscape;
    }
    return result.toString();
  }
}
