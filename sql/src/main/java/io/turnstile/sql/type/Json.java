package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * Parses, formats and orders {@code jsonb} documents. A node is {@link Null}, a {@link String}, a
 * {@link BigDecimal}, a {@link Boolean}, a {@link List} or a map from {@link #createObject}.
 */
public final class Json {
  /** The JSON null. */
  public enum Null {
    INSTANCE
  }

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(tools.jackson.core.TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .recyclerPool(tools.jackson.core.util.JsonRecyclerPools.newBoundedPool(16))
          .build();
  private static final List<String> TYPE_ORDER =
      List.of("null", "string", "number", "boolean", "array", "object");
  private static final Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(key -> key.getBytes(StandardCharsets.UTF_8).length)
          .thenComparing(Strings::compare);

  private Json() {}

  /** Returns an empty object whose keys iterate as in PostgreSQL: by length, then by bytes. */
  public static Map<String, Object> createObject() {
    return new TreeMap<>(KEY_ORDER);
  }

  public static Object parse(String text) {
    return readDocument(
        text, parser -> parseNode(parser, parser.currentToken(), new ElementCounter()));
  }

  /** Runs {@code reader} from the first token of {@code text}, which it must read to the end. */
  static <T> T readDocument(String text, Function<JsonParser, T> reader) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      if (parser.nextToken() == null) {
        throw createInvalidSyntax("The input string ended unexpectedly.");
      }
      T document = reader.apply(parser);
      if (parser.nextToken() != null) {
        throw createInvalidSyntax("Expected end of input.");
      }
      return document;
    } catch (StreamConstraintsException exception) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "JSON document exceeds a limit")
          .withDetail(exception.getOriginalMessage());
    } catch (JacksonException exception) {
      throw createInvalidSyntax(exception.getOriginalMessage());
    }
  }

  public static String format(Object node) {
    return appendNode(new StringBuilder(), node, false).toString();
  }

  public static String getTypeName(Object node) {
    return switch (node) {
      case String _ -> "string";
      case BigDecimal _ -> "number";
      case Boolean _ -> "boolean";
      case List<?> _ -> "array";
      case Map<?, ?> _ -> "object";
      default -> "null";
    };
  }

  /** Returns the position of the type of {@code node} in the order of {@link #compareNodes}. */
  public static int getTypeRank(Object node) {
    return TYPE_ORDER.indexOf(getTypeName(node));
  }

  public static boolean isScalar(Object node) {
    return !(node instanceof List || node instanceof Map);
  }

  /** Orders two nodes: by type, then by size, then by content. */
  public static int compareNodes(Object left, Object right) {
    int order = getTypeRank(left) - getTypeRank(right);
    if (order != 0) {
      return order;
    }
    return switch (left) {
      case String text -> Strings.compare(text, (String) right);
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case Boolean flag -> flag.compareTo((Boolean) right);
      case List<?> elements -> compareLists(elements, (List<?>) right);
      case Map<?, ?> members ->
          compareLists(flattenMembers(members), flattenMembers((Map<?, ?>) right));
      default -> 0;
    };
  }

  /** As {@link #compareNodes}, except that PostgreSQL sorts an empty top-level array first. */
  static int compareDocuments(Object left, Object right) {
    int order = Boolean.compare(right.equals(List.of()), left.equals(List.of()));
    return order != 0 ? order : compareNodes(left, right);
  }

  static String formatWithoutTrailingZeros(Object node) {
    return appendNode(new StringBuilder(), node, true).toString();
  }

  private static Object parseNode(
      JsonParser parser, @Nullable JsonToken token, ElementCounter counter) {
    if (token == null) {
      throw createInvalidSyntax("The input string ended unexpectedly.");
    }
    return switch (token) {
      case VALUE_NULL -> Null.INSTANCE;
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      case VALUE_STRING -> checkString(parser.getString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> Numbers.parseNumeric(parser.getString());
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(counter.countElement(parseNode(parser, parser.currentToken(), counter)));
        }
        yield elements;
      }
      case START_OBJECT -> {
        Map<String, Object> members = createObject();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          members.put(
              counter.countElement(checkString(parser.currentName())),
              counter.countElement(parseNode(parser, parser.nextToken(), counter)));
        }
        yield members;
      }
      default -> throw createInvalidSyntax("Unexpected token " + token + ".");
    };
  }

  private static String checkString(String text) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = text.codePointAt(index);
      if (codePoint == 0) {
        throw new SqlException(
            SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
      }
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw createInvalidSyntax("Unicode surrogates must occur in pairs.");
      }
      index += Character.charCount(codePoint);
    }
    return text;
  }

  private static StringBuilder appendNode(
      StringBuilder text, Object node, boolean shouldStripZeros) {
    String separator = "";
    switch (node) {
      case String string -> appendString(text, string);
      case BigDecimal number ->
          text.append((shouldStripZeros ? number.stripTrailingZeros() : number).toPlainString());
      case Boolean flag -> text.append(flag);
      case List<?> elements -> {
        text.append('[');
        for (Object element : elements) {
          appendNode(text.append(separator), element, shouldStripZeros);
          separator = ", ";
        }
        text.append(']');
      }
      case Map<?, ?> members -> {
        text.append('{');
        for (Map.Entry<?, ?> member : members.entrySet()) {
          appendString(text.append(separator), (String) member.getKey());
          appendNode(text.append(": "), member.getValue(), shouldStripZeros);
          separator = ", ";
        }
        text.append('}');
      }
      default -> text.append("null");
    }
    Limits.checkValueLength(text.length());
    return text;
  }

  private static void appendString(StringBuilder text, String string) {
    text.append('"');
    for (int index = 0; index < string.length(); index++) {
      char character = string.charAt(index);
      if (character >= ' ' && character != '"' && character != '\\') {
        text.append(character);
        continue;
      }
      int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
      text.append('\\')
          .append(
              escapeIndex >= 0
                  ? "\"\\bfnrt".substring(escapeIndex, escapeIndex + 1)
                  : "u" + HexFormat.of().toHexDigits(character));
    }
    text.append('"');
  }

  private static List<Object> flattenMembers(Map<?, ?> members) {
    List<Object> keysAndValues = new ArrayList<>();
    members.forEach((key, value) -> Collections.addAll(keysAndValues, key, value));
    return keysAndValues;
  }

  private static int compareLists(List<?> left, List<?> right) {
    int order = Integer.compare(left.size(), right.size());
    for (int index = 0; order == 0 && index < left.size(); index++) {
      order = compareNodes(left.get(index), right.get(index));
    }
    return order;
  }

  private static SqlException createInvalidSyntax(String detail) {
    return new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .withDetail(detail);
  }
}
