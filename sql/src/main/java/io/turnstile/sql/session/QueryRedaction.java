package io.turnstile.sql.session;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps passwords out of the query text that is shown or logged. It needs no valid statement,
 * because a session also shows the query that has failed.
 */
public final class QueryRedaction {
  /** A keyword, and the start of a string literal or of a comment before one. */
  private static final Pattern SECRET_START =
      Pattern.compile(
          "\\b(?:connection|password)\\b(?=\\s*+(?:(?:e|u&)?['\"]|\\$\\D|/\\*|--))",
          Pattern.CASE_INSENSITIVE);

  /**
   * {@code SELECT}, {@code INSERT}, {@code UPDATE}, {@code DELETE}, {@code WITH}, {@code BEGIN}.
   */
  private static final String FREQUENT_INITIALS = "SIUDWBsiudwb";

  private QueryRedaction() {}

  /** Returns {@code text} up to its first password or connection string. */
  public static String removeSecrets(String text) {
    if (text.isEmpty() || (FREQUENT_INITIALS.indexOf(text.charAt(0)) >= 0 && isSingle(text))) {
      return text;
    }
    Matcher start = SECRET_START.matcher(text);
    return start.find() ? text.substring(0, start.end()) + " <redacted>" : text;
  }

  private static boolean isSingle(String text) {
    int index = text.indexOf(';');
    return index < 0 || index == text.length() - 1;
  }
}
