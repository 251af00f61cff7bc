package io.turnstile.sql.function;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.sql.type.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a substring in linear time. {@link String#indexOf} can take the product of both lengths,
 * and cannot be canceled, so a long substring is found by the Knuth-Morris-Pratt algorithm.
 */
final class SubstringSearch {
  private static final int MAX_DIRECT_LENGTH = 32;

  private final String substring;

  /** For each prefix, the length of its longest proper suffix that is also a prefix. */
  private final int[] borderLengths;

  SubstringSearch(String substring) {
    this.substring = substring;
    LargeAllocations.reserve((long) Integer.BYTES * substring.length());
    borderLengths = new int[substring.length() > MAX_DIRECT_LENGTH ? substring.length() : 0];
    for (int index = 1; index < borderLengths.length; index++) {
      borderLengths[index] = extendMatch(borderLengths[index - 1], substring.charAt(index));
    }
  }

  /** Returns the index of the first occurrence at or after {@code startIndex}, or -1. */
  int findIndex(String text, int startIndex) {
    if (borderLengths.length == 0) {
      return text.indexOf(substring, startIndex);
    }
    int matchLength = 0;
    for (int index = startIndex; index < text.length(); index++) {
      matchLength = extendMatch(matchLength, text.charAt(index));
      if (matchLength == substring.length()) {
        return index + 1 - matchLength;
      }
    }
    return -1;
  }

  /** Returns the parts around the occurrences; the whole text if the substring is empty. */
  List<String> splitText(String text) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end; !substring.isEmpty() && (end = findIndex(text, start)) >= 0; ) {
      parts.add(text.substring(start, end));
      Limits.checkValueLength((long) Long.BYTES * (parts.size() + 1));
      start = end + substring.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  private int extendMatch(int matchLength, char next) {
    int length = matchLength;
    while (length > 0 && substring.charAt(length) != next) {
      length = borderLengths[length - 1];
    }
    return substring.charAt(length) == next ? length + 1 : 0;
  }
}
