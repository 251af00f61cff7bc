package io.turnstile.sql.parser;

import java.util.List;

/**
 * What the executions of a statement have in common: its text without comments, and with a
 * parameter for each literal. It therefore holds neither a row's values nor a password.
 *
 * @param queryId a hash of the whole text, which ignores white space and the case of keywords
 * @param text at most {@link #MAX_TEXT_LENGTH} characters, except of a schema change, which the
 *     audit log needs whole
 */
public record StatementShape(long queryId, String text) {
  public static final int MAX_TEXT_LENGTH = 1024;

  private static final long FNV_OFFSET_BASIS = 0xCBF29CE484222325L;
  private static final long FNV_PRIME = 0x100000001B3L;

  /** A schema change keeps its numbers, such as the length of a type. */
  public static StatementShape create(String text, List<Token> tokens) {
    boolean isSchemaChange = Parser.isSchemaChange(tokens);
    long parameterNumber =
        tokens.stream()
            .filter(token -> token.kind() == Token.Kind.PARAMETER)
            .mapToLong(token -> Long.parseLong(token.text()))
            .max()
            .orElse(0);
    var result = new StringBuilder();
    long hash = FNV_OFFSET_BASIS;
    int previousEnd = 0;

    for (Token token : tokens) {
      if (token.kind() == Token.Kind.END || token.matches(";")) {
        break;
      }
      boolean isHidden =
          switch (token.kind()) {
            case STRING -> true;
            case INT4, INT8, NUMERIC -> !isSchemaChange;
            default -> false;
          };

      hash = addToHash(hash, isHidden ? "$" : token.text());
      if (isSchemaChange || result.length() <= MAX_TEXT_LENGTH) {
        result.append(token.start() > previousEnd && !result.isEmpty() ? " " : "");
        if (isHidden) {
          result.append('$').append(++parameterNumber);
        } else {
          result.append(
              text, token.start(), Math.min(token.end(), token.start() + MAX_TEXT_LENGTH + 1));
        }
      }
      previousEnd = token.end();
    }
    var shape = new StatementShape(hash, result.toString());
    return isSchemaChange ? shape : shape.truncate();
  }

  /** Returns the shape with as much text as a node retains. */
  public StatementShape truncate() {
    return text.length() <= MAX_TEXT_LENGTH
        ? this
        : new StatementShape(queryId, truncateText(text));
  }

  /** Returns as much of a statement's {@code text} as a node shows and retains. */
  public static String truncateText(String text) {
    if (text.length() <= MAX_TEXT_LENGTH) {
      return text;
    }
    boolean isInsidePair = Character.isLowSurrogate(text.charAt(MAX_TEXT_LENGTH));
    return text.substring(0, MAX_TEXT_LENGTH - (isInsidePair ? 1 : 0));
  }

  private static long addToHash(long hash, String token) {
    long result = hash;
    for (int i = 0; i < token.length(); i++) {
      result = (result ^ token.charAt(i)) * FNV_PRIME;
    }
    return result * FNV_PRIME;
  }
}
