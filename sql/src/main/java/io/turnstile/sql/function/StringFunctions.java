package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.IMMUTABLE;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.CHAR;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TEXT_ARRAY;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Functions on text. Indexes count code points from 1. */
final class StringFunctions {
  private StringFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.add("||", TEXT, TEXT, TEXT, StringFunctions::concatenate);
    for (String name : List.of("length", "char_length", "character_length")) {
      registry.add(name, TEXT, INT4, (String text) -> (long) Strings.countCharacters(text));
    }
    for (SqlType type : List.of(TEXT, CHAR)) {
      registry.add(
          "octet_length",
          type,
          INT4,
          (String text) -> (long) text.getBytes(StandardCharsets.UTF_8).length);
    }

    registry.add(
        "reverse", TEXT, TEXT, (String text) -> new StringBuilder(text).reverse().toString());
    registry.add(
        "ascii", TEXT, INT4, (String text) -> text.isEmpty() ? 0L : (long) text.codePointAt(0));
    registry.add("chr", INT4, TEXT, StringFunctions::convertCodePoint);
    registry.add(
        "starts_with", TEXT, TEXT, BOOL, (String text, String prefix) -> text.startsWith(prefix));
    registry.add("strpos", TEXT, TEXT, INT4, StringFunctions::findPosition);
    registry.add("replace", TEXT, TEXT, TEXT, TEXT, StringFunctions::replaceAll);
    registry.add("translate", TEXT, TEXT, TEXT, TEXT, StringFunctions::translateCharacters);
    registry.add("split_part", TEXT, TEXT, INT4, TEXT, StringFunctions::getSplitPart);
    registry.addNonStrict(
        "string_to_array",
        List.of(TEXT, TEXT),
        TEXT_ARRAY,
        IMMUTABLE,
        (_, arguments) -> splitText((String) arguments[0], (String) arguments[1]));
    registry.add("repeat", TEXT, INT4, TEXT, StringFunctions::repeatText);
    for (String name : List.of("substr", "substring")) {
      registry.add(
          name,
          TEXT,
          INT4,
          TEXT,
          (String text, Long start) -> slice(text, start - 1, Long.MAX_VALUE));
      registry.add(
          name,
          TEXT,
          INT4,
          INT4,
          TEXT,
          (String text, Long start, Long count) ->
              slice(text, start - 1, start - 1 + checkSubstringLength(count)));
    }
    registry.addUnsupported("substring", TEXT, TEXT);
    registry.addUnsupported("substring", TEXT, TEXT, TEXT);
    registry.add(
        "left",
        TEXT,
        INT4,
        TEXT,
        (String text, Long count) ->
            slice(text, 0, count < 0 ? Strings.countCharacters(text) + count : count));
    registry.add(
        "right",
        TEXT,
        INT4,
        TEXT,
        (String text, Long count) ->
            slice(
                text, count < 0 ? -count : Strings.countCharacters(text) - count, Long.MAX_VALUE));
    for (String name : List.of("ltrim", "rtrim", "btrim")) {
      boolean isLeft = !name.equals("rtrim");
      boolean isRight = !name.equals("ltrim");
      registry.add(name, TEXT, TEXT, (String text) -> trim(text, " ", isLeft, isRight));
      registry.add(
          name,
          TEXT,
          TEXT,
          TEXT,
          (String text, String characters) -> trim(text, characters, isLeft, isRight));
    }
    for (String name : List.of("lpad", "rpad")) {
      boolean isLeft = name.equals("lpad");
      registry.add(
          name, TEXT, INT4, TEXT, (String text, Long length) -> pad(text, length, " ", isLeft));
      registry.add(
          name,
          TEXT,
          INT4,
          TEXT,
          TEXT,
          (String text, Long length, String fill) -> pad(text, length, fill, isLeft));
    }
  }

  static void registerCaseMappings(FunctionRegistry registry, Collation collation) {
    registry.add("lower", TEXT, TEXT, (String text) -> collation.toLowerCase(text));
    registry.add("upper", TEXT, TEXT, (String text) -> collation.toUpperCase(text));
    registry.add("initcap", TEXT, TEXT, (String text) -> capitalizeWords(text, collation));
  }

  static String concatenate(String left, String right) {
    Limits.checkValueLength((long) left.length() + right.length());
    return left.concat(right);
  }

  static long checkSubstringLength(long length) {
    if (length < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return length;
  }

  /** Returns the code points from {@code start} to {@code end} (exclusive), counted from 0. */
  private static String slice(String text, long start, long end) {
    int length = Strings.countCharacters(text);
    int first = Math.clamp(start, 0, length);
    int startIndex = text.offsetByCodePoints(0, first);
    return text.substring(
        startIndex, text.offsetByCodePoints(startIndex, Math.clamp(end, first, length) - first));
  }

  private static long findPosition(String text, String substring) {
    int index = new SubstringSearch(substring).findIndex(text, 0);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
  }

  private static String replaceAll(String text, String target, String replacement) {
    if (target.isEmpty()) {
      return text;
    }
    var search = new SubstringSearch(target);
    var result = new StringBuilder();
    int start = 0;
    for (int end; (end = search.findIndex(text, start)) >= 0; start = end + target.length()) {
      Limits.checkValueLength((long) result.length() + end - start + replacement.length());
      result.append(text, start, end).append(replacement);
    }
    Limits.checkValueLength((long) result.length() + text.length() - start);
    return result.append(text, start, text.length()).toString();
  }

  private static String translateCharacters(String text, String from, String to) {
    int[] sources = from.codePoints().toArray();
    int[] targets = to.codePoints().toArray();
    Map<Integer, String> replacements = new HashMap<>();
    for (int index = 0; index < sources.length; index++) {
      replacements.putIfAbsent(
          sources[index], index < targets.length ? Character.toString(targets[index]) : "");
    }
    var result = new StringBuilder();
    text.codePoints()
        .forEach(
            codePoint ->
                result.append(replacements.getOrDefault(codePoint, Character.toString(codePoint))));
    return result.toString();
  }

  private static String getSplitPart(String text, String delimiter, Long position) {
    if (position == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    List<String> parts = new SubstringSearch(delimiter).splitText(text);
    long index = position > 0 ? position - 1 : parts.size() + position;
    return index >= 0 && index < parts.size() ? parts.get((int) index) : "";
  }

  /** Splits at {@code delimiter}, or into characters if that is null. */
  private static @Nullable List<String> splitText(
      @Nullable String text, @Nullable String delimiter) {
    if (text == null || text.isEmpty()) {
      return text == null ? null : List.of();
    }
    if (delimiter == null) {
      Limits.checkValueLength((long) Long.BYTES * text.length());
      return text.codePoints().mapToObj(Character::toString).toList();
    }
    return new SubstringSearch(delimiter).splitText(text);
  }

  private static String repeatText(String text, Long count) {
    Limits.checkValueLength(text.length() * count);
    return text.repeat((int) Math.max(count, 0));
  }

  private static String trim(String text, String characters, boolean isLeft, boolean isRight) {
    var codePoints = new BitSet();
    characters.codePoints().forEach(codePoints::set);
    int start = 0;
    int end = text.length();
    while (isLeft && start < end && codePoints.get(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (isRight && end > start && codePoints.get(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String pad(String text, long length, String fill, boolean isLeft) {
    long missingCount = length - Strings.countCharacters(text);
    if (missingCount <= 0 || fill.isEmpty()) {
      return slice(text, 0, length);
    }
    String padding =
        slice(
            repeatText(fill, Math.ceilDiv(missingCount, Strings.countCharacters(fill))),
            0,
            missingCount);
    return isLeft ? padding + text : text + padding;
  }

  private static String capitalizeWords(String text, Collation collation) {
    var result = new StringBuilder(text.length());
    boolean isInWord = false;
    for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
      int codePoint = text.codePointAt(index);
      result.appendCodePoint(
          isInWord ? collation.toLowerCase(codePoint) : collation.toUpperCase(codePoint));
      isInWord = collation.isAlphanumeric(codePoint);
    }
    return result.toString();
  }

  private static String convertCodePoint(Long codePoint) {
    if (codePoint <= 0
        || codePoint > Character.MAX_CODE_POINT
        || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
      throw new SqlException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "character number " + codePoint + " is not valid");
    }
    return Character.toString(codePoint.intValue());
  }
}
