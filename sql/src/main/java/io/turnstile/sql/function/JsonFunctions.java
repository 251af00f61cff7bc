package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.JSONB;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TEXT_ARRAY;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Json;
import io.turnstile.sql.type.JsonText;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.SqlType;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Operators and functions on {@code jsonb}. */
final class JsonFunctions {
  private static final Pattern ARRAY_INDEX = Pattern.compile("[+-]?[0-9]{1,10}");

  private JsonFunctions() {}

  static void register(FunctionRegistry registry) {
    addAccessors(registry, "->", TEXT, JsonFunctions::getChild);
    addAccessors(registry, "->", INT4, JsonFunctions::getChild);
    addAccessors(registry, "#>", TEXT_ARRAY, JsonFunctions::followPath);
    addContainment(registry, "@>", 0);
    addContainment(registry, "<@", 1);
    registry.add(
        "?", JSONB, TEXT, BOOL, (String document, String key) -> getKeys(document).contains(key));
    registry.add(
        "?|",
        JSONB,
        TEXT_ARRAY,
        BOOL,
        (String document, List<?> keys) ->
            keys.stream().filter(Objects::nonNull).anyMatch(getKeys(document)::contains));
    registry.add(
        "?&",
        JSONB,
        TEXT_ARRAY,
        BOOL,
        (String document, List<?> keys) ->
            keys.stream().filter(Objects::nonNull).allMatch(getKeys(document)::contains));
    registry.add("||", JSONB, JSONB, JSONB, JsonFunctions::concatenate);
    registry.add(
        "-",
        JSONB,
        TEXT,
        JSONB,
        (String document, String key) -> removeKeys(document, List.of(key)));
    registry.add("-", JSONB, TEXT_ARRAY, JSONB, JsonFunctions::removeKeys);
    JsonEditing.register(registry);
    registry.add(
        "jsonb_pretty",
        JSONB,
        TEXT,
        (String document) ->
            appendIndented(new StringBuilder(), Json.parse(document), "\n").toString());
    registry.add("jsonb_typeof", JSONB, TEXT, JsonText::getTypeName);
    registry.add("jsonb_array_length", JSONB, INT4, JsonFunctions::getArrayLength);
  }

  /** Returns an element of a path as a key or, within an array, as an index if it is one. */
  static Object parsePathStep(String step, boolean isInArray) {
    return isInArray && ARRAY_INDEX.matcher(step).matches() ? Long.valueOf(step) : step;
  }

  private static <K> void addAccessors(
      FunctionRegistry registry,
      String name,
      SqlType keyType,
      FunctionRegistry.Binary<Object, K> accessor) {
    registry.add(
        name,
        JSONB,
        keyType,
        JSONB,
        (String document, K key) -> {
          Object node = accessor.apply(Json.parse(document), key);
          return node == null ? null : Json.format(node);
        });
    registry.add(
        name + ">",
        JSONB,
        keyType,
        TEXT,
        (String document, K key) ->
            switch (accessor.apply(Json.parse(document), key)) {
              case null -> null;
              case Json.Null _ -> null;
              case String text -> text;
              case Object node -> Json.format(node);
            });
  }

  private static @Nullable Object getChild(Object node, Object key) {
    if (node instanceof Map<?, ?> members) {
      return key instanceof String ? members.get(key) : null;
    }
    // PostgreSQL stores a top-level scalar as an array of one element.
    List<?> elements = toElements(node);
    return key instanceof Long index && index >= -elements.size() && index < elements.size()
        ? elements.get(Math.floorMod(index, elements.size()))
        : null;
  }

  private static @Nullable Object followPath(Object document, List<?> path) {
    Object node = document;
    for (Object step : path) {
      if (step == null || node == null || Json.isScalar(node)) {
        return null;
      }
      node = getChild(node, parsePathStep((String) step, node instanceof List));
    }
    return node;
  }

  private static void addContainment(FunctionRegistry registry, String name, int outerIndex) {
    registry.add(
        name,
        List.of(JSONB, JSONB),
        BOOL,
        Volatility.IMMUTABLE,
        (context, arguments) ->
            containsDocument(
                FunctionRegistry.getArgument(arguments, outerIndex),
                FunctionRegistry.getArgument(arguments, 1 - outerIndex),
                context));
  }

  private static boolean containsDocument(
      String outerText, String innerText, FunctionContext context) {
    Object outer = Json.parse(outerText);
    Object inner = Json.parse(innerText);
    return containsNode(
        outer, outer instanceof List && Json.isScalar(inner) ? List.of(inner) : inner, context);
  }

  /** Two arrays take the product of their lengths. */
  private static boolean containsNode(
      @Nullable Object outer, Object inner, FunctionContext context) {
    context.checkCancellation();
    return switch (inner) {
      case Map<?, ?> members ->
          outer instanceof Map<?, ?> outerMembers
              && members.entrySet().stream()
                  .allMatch(
                      member ->
                          containsNode(
                              outerMembers.get(member.getKey()), member.getValue(), context));
      case List<?> elements ->
          outer instanceof List<?> outerElements
              && elements.stream()
                  .allMatch(
                      element ->
                          outerElements.stream()
                              .anyMatch(candidate -> containsNode(candidate, element, context)));
      default -> outer != null && Json.compareNodes(outer, inner) == 0;
    };
  }

  private static Collection<?> getKeys(String document) {
    Object node = Json.parse(document);
    return node instanceof Map<?, ?> members
        ? members.keySet()
        : toElements(node).stream().filter(String.class::isInstance).collect(Collectors.toSet());
  }

  private static String concatenate(String leftText, String rightText) {
    Object left = Json.parse(leftText);
    Object right = Json.parse(rightText);
    if (left instanceof Map<?, ?> leftMembers && right instanceof Map<?, ?> rightMembers) {
      Map<String, Object> members = Json.createObject();
      leftMembers.forEach((key, value) -> members.put((String) key, value));
      rightMembers.forEach((key, value) -> members.put((String) key, value));
      return Json.format(members);
    }
    return Json.format(
        Stream.concat(toElements(left).stream(), toElements(right).stream()).toList());
  }

  private static String removeKeys(String document, List<?> keyList) {
    Set<Object> keys = keyList.stream().filter(Objects::nonNull).collect(Collectors.toSet());
    Object node = Json.parse(document);
    switch (node) {
      case Map<?, ?> members -> members.keySet().removeIf(keys::contains);
      case List<?> elements -> elements.removeIf(keys::contains);
      default ->
          throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "cannot delete from scalar");
    }
    return Json.format(node);
  }

  private static long getArrayLength(String document) {
    if (Json.parse(document) instanceof List<?> elements) {
      return elements.size();
    }
    throw new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "cannot get array length of a non-array");
  }

  /** {@code lineStart} is a line break and the indentation of {@code node}. */
  private static StringBuilder appendIndented(StringBuilder text, Object node, String lineStart) {
    Limits.checkValueLength(text.length());
    if (Json.isScalar(node)) {
      return text.append(Json.format(node));
    }
    String childStart = lineStart + "    ";
    String separator = "";
    text.append(node instanceof Map ? '{' : '[');
    for (Object child : node instanceof Map<?, ?> members ? members.entrySet() : (List<?>) node) {
      text.append(separator).append(childStart);
      if (child instanceof Map.Entry<?, ?> member) {
        text.append(Json.format(member.getKey())).append(": ");
        appendIndented(text, member.getValue(), childStart);
      } else {
        appendIndented(text, child, childStart);
      }
      separator = ",";
    }
    return text.append(lineStart).append(node instanceof Map ? '}' : ']');
  }

  private static List<?> toElements(Object node) {
    return node instanceof List<?> elements ? elements : List.of(node);
  }
}
