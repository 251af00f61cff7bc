package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One-dimensional array values and their text format. */
public final class ArrayValues {
  private static final Pattern NEEDS_QUOTES = Pattern.compile("[{}\",\\\\\\s]|^$|^(?i)null$");

  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  private ArrayValues() {}

  /** Applies {@code mapper} to each non-null element. */
  public static List<@Nullable Object> mapElements(Object array, UnaryOperator<Object> mapper) {
    List<@Nullable Object> result = new ArrayList<>();
    var counter = new ElementCounter();
    for (Object element : (List<?>) array) {
      result.add(counter.countElement(element == null ? null : mapper.apply(element)));
    }
    return array instanceof ZeroBasedList ? new ZeroBasedList(result) : result;
  }

  static String formatVector(List<?> elements) {
    return elements.stream().map(String::valueOf).collect(Collectors.joining(" "));
  }

  static ZeroBasedList parseVector(SqlType elementType, String text) {
    var counter = new ElementCounter();
    return new ZeroBasedList(
        WHITESPACE
            .splitAsStream(text)
            .filter(element -> !element.isEmpty())
            .map(element -> counter.countElement(elementType.parseText(element, SqlTimeZone.UTC)))
            .toList());
  }

  static String format(SqlType elementType, List<?> elements, OutputStyle style) {
    var result = new StringBuilder();
    formatInPieces(
        elementType,
        elements,
        style,
        piece -> Limits.checkValueLength(result.append(piece).length()));
    return result.toString();
  }

  /** Passes an array's text, of any length, to {@code sink}. A piece has at most one element. */
  public static void formatInPieces(
      SqlType elementType, List<?> elements, OutputStyle style, Consumer<String> sink) {
    boolean hasBounds = elements instanceof ZeroBasedList && !elements.isEmpty();
    sink.accept(hasBounds ? "[0:" + (elements.size() - 1) + "]={" : "{");
    boolean isFirst = true;
    for (Object element : elements) {
      if (!isFirst) {
        sink.accept(",");
      }
      isFirst = false;
      if (element == null) {
        sink.accept("NULL");
        continue;
      }
      String text = elementType.formatText(element, style);
      sink.accept(
          NEEDS_QUOTES.matcher(text).find()
              ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
              : text);
    }
    sink.accept("}");
  }

  static List<@Nullable Object> parse(SqlType elementType, String text, SqlTimeZone timeZone) {
    String literal = Strings.stripWhitespace(text);
    if (literal.startsWith("[")) {
      throw SqlException.createUnsupported("an array with explicit bounds");
    }
    if (!literal.startsWith("{") || !literal.endsWith("}")) {
      throw createMalformed(text);
    }
    String body = literal.substring(1, literal.length() - 1);
    List<@Nullable Object> elements = new ArrayList<>();
    int index = skipWhitespace(body, 0);
    if (index == body.length()) {
      return elements;
    }
    if (body.charAt(index) == '{') {
      throw SqlException.createUnsupported("a multidimensional array");
    }
    var counter = new ElementCounter();
    while (true) {
      boolean isQuoted = body.startsWith("\"", index);
      boolean isLiteral = isQuoted;
      index += isQuoted ? 1 : 0;
      var element = new StringBuilder();
      int significantLength = 0;
      while (index < body.length() && body.charAt(index) != (isQuoted ? '"' : ',')) {
        char character = body.charAt(index++);
        boolean isEscaped = character == '\\';
        if (isEscaped ? index == body.length() : (!isQuoted && "{}\"".indexOf(character) >= 0)) {
          throw createMalformed(text);
        }
        element.append(isEscaped ? body.charAt(index++) : character);
        isLiteral |= isEscaped;
        if (isQuoted || !Strings.isWhitespace(character)) {
          significantLength = element.length();
        }
      }
      if (isQuoted ? index == body.length() : significantLength == 0) {
        throw createMalformed(text);
      }
      String value = element.substring(0, significantLength);
      boolean isNull = !isLiteral && value.equalsIgnoreCase("null");
      elements.add(counter.countElement(isNull ? null : elementType.parseText(value, timeZone)));
      index = skipWhitespace(body, index + (isQuoted ? 1 : 0));
      if (index == body.length()) {
        return elements;
      }
      if (body.charAt(index) != ',') {
        throw createMalformed(text);
      }
      index = skipWhitespace(body, index + 1);
    }
  }

  private static int skipWhitespace(String text, int start) {
    int index = start;
    while (index < text.length() && Strings.isWhitespace(text.charAt(index))) {
      index++;
    }
    return index;
  }

  private static SqlException createMalformed(String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
  }
}
