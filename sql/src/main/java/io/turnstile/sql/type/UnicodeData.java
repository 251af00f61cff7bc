package io.turnstile.sql.type;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The character classes and case mappings of Unicode 16. Index keys depend on them, so they do not
 * come from the JDK. A line of the resource has a name and pairs of hexadecimal code points: the
 * inclusive ranges of a class, or a character and its mapping.
 */
public final class UnicodeData {
  private static final int CASED_CODE_POINT_LIMIT = 0x1E944;
  private static final int[] LOWER_CASE_OFFSETS = new int[CASED_CODE_POINT_LIMIT];
  private static final int[] UPPER_CASE_OFFSETS = new int[CASED_CODE_POINT_LIMIT];
  private static final Map<String, BitSet> CLASSES = new HashMap<>();

  static {
    try (InputStream input = UnicodeData.class.getResourceAsStream("unicode-16.txt")) {
      new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.US_ASCII)
          .lines()
          .forEach(line -> addPairs(line.split(" ", -1)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private UnicodeData() {}

  /** {@code className} is alnum, upper, lower, space or print. */
  public static boolean isInClass(String className, int codePoint) {
    return Objects.requireNonNull(CLASSES.get(className)).get(codePoint);
  }

  static int toLowerCase(int codePoint) {
    return codePoint + (codePoint < CASED_CODE_POINT_LIMIT ? LOWER_CASE_OFFSETS[codePoint] : 0);
  }

  static int toUpperCase(int codePoint) {
    return codePoint + (codePoint < CASED_CODE_POINT_LIMIT ? UPPER_CASE_OFFSETS[codePoint] : 0);
  }

  private static void addPairs(String[] words) {
    for (int i = 1; i < words.length; i += 2) {
      int first = Integer.parseInt(words[i], 16);
      int second = Integer.parseInt(words[i + 1], 16);
      switch (words[0]) {
        case "tolower" -> LOWER_CASE_OFFSETS[first] = second - first;
        case "toupper" -> UPPER_CASE_OFFSETS[first] = second - first;
        default -> CLASSES.computeIfAbsent(words[0], _ -> new BitSet()).set(first, second + 1);
      }
    }
  }
}
