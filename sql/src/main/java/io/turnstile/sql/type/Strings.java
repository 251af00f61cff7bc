package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** String operations with PostgreSQL's semantics for UTF-8 and the C collation. */
public final class Strings {
  public static final int MAX_NAME_BYTES = 63;

  private Strings() {}

  /** Shortens an identifier or a value of type {@code name}. */
  public static String truncateName(String name) {
    return truncate(name, MAX_NAME_BYTES);
  }

  /** Returns the longest prefix of whole characters that takes at most {@code maxBytes}. */
  public static String truncate(String text, int maxBytes) {
    if (text.length() * 3L <= maxBytes) {
      return text;
    }
    var input = CharBuffer.wrap(text);
    StandardCharsets.UTF_8.newEncoder().encode(input, ByteBuffer.allocate(maxBytes), true);
    return text.substring(0, input.position());
  }

  /** Decodes client input, refusing invalid UTF-8 and the NUL character with {@code 22021}. */
  public static String decodeUtf8(byte[] bytes, int offset, int length) {
    String text;
    try {
      text =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(bytes, offset, length))
              .toString();
    } catch (CharacterCodingException exception) {
      throw new SqlException(
              SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"")
          .withHint("Convert the input to UTF-8.");
    }
    return requireNoNul(text);
  }

  /** Returns {@code text}, or fails with {@code 22021} if it contains the NUL character. */
  public static String requireNoNul(String text) {
    if (text.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": 0x00");
    }
    return text;
  }

  /** Compares by code point, which is the byte order of UTF-8 and not the order of UTF-16. */
  public static int compare(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** Removes the trailing spaces of a {@code char} value. */
  public static String stripPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  public static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  public static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  /** Removes leading and trailing ASCII whitespace. */
  public static String stripWhitespace(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isWhitespace(text.charAt(start))) {
      start++;
    }
    while (end > start && isWhitespace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  /** Converts only ASCII letters, as the C collation does. */
  public static String toLowerCase(String text) {
    return Collation.C.toLowerCase(text);
  }

  /** Converts only ASCII letters, as the C collation does. */
  public static String toUpperCase(String text) {
    return Collation.C.toUpperCase(text);
  }
}
