package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.function.IntUnaryOperator;

/**
 * PostgreSQL's collations that order by code point. They differ only in which characters have a
 * case and a class. Each character maps to one character, so the upper case of U+00DF is itself.
 */
public enum Collation {
  /** {@code C.UTF-8}: all of Unicode. */
  DEFAULT(Character.MAX_CODE_POINT),
  /** ASCII only. */
  C(0x7F);

  /** ASCII is the same in every JDK, and needs no {@link UnicodeData}. */
  private static final int MAX_ASCII = 0x7F;

  private final int maxCodePoint;

  Collation(int maxCodePoint) {
    this.maxCodePoint = maxCodePoint;
  }

  public static boolean isCollatable(SqlType type) {
    SqlType.Category category = type.getScalarType().getCategory();
    return category == SqlType.Category.STRING || category == SqlType.Category.UNKNOWN;
  }

  public static void requireCollatable(SqlType type) {
    if (!isCollatable(type)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + type);
    }
  }

  /** Returns the last character that can have a case or a class. */
  public int getMaxCodePoint() {
    return maxCodePoint;
  }

  public int toLowerCase(int codePoint) {
    if (codePoint <= MAX_ASCII) {
      return Character.toLowerCase(codePoint);
    }
    return this == C ? codePoint : UnicodeData.toLowerCase(codePoint);
  }

  public String toLowerCase(String text) {
    return mapCodePoints(text, this::toLowerCase);
  }

  public int toUpperCase(int codePoint) {
    if (codePoint <= MAX_ASCII) {
      return Character.toUpperCase(codePoint);
    }
    return this == C ? codePoint : UnicodeData.toUpperCase(codePoint);
  }

  public String toUpperCase(String text) {
    return mapCodePoints(text, this::toUpperCase);
  }

  public boolean isAlphanumeric(int codePoint) {
    return codePoint <= maxCodePoint && UnicodeData.isInClass("alnum", codePoint);
  }

  private static String mapCodePoints(String text, IntUnaryOperator mapping) {
    var result = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      result.appendCodePoint(mapping.applyAsInt(codePoint));
      index += Character.charCount(codePoint);
    }
    return result.toString();
  }
}
