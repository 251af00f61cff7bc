package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.IMMUTABLE;
import static io.turnstile.sql.function.Volatility.STABLE;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.CHAR_CODE;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.NAME;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.UNKNOWN;

import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.ZeroBasedList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions on one-dimensional arrays, which are instantiated for the types of each call. */
public final class ArrayFunctions {
  /** Makes a {@code name} subscriptable. Only its ASCII characters can be read that way. */
  public static final ScalarFunction NAME_BYTES =
      new ScalarFunction(
          "name_bytes",
          List.of(NAME),
          CHAR_CODE.getArrayType(),
          IMMUTABLE,
          true,
          (_, arguments) -> {
            byte[] bytes =
                Arrays.copyOf(
                    FunctionRegistry.<String>getArgument(arguments, 0)
                        .getBytes(StandardCharsets.UTF_8),
                    NAME.getSizeBytes());
            return new ZeroBasedList(
                IntStream.range(0, bytes.length).mapToObj(i -> formatByte(bytes[i])).toList());
          });

  /** The functions whose array and element arguments are converted to a common type. */
  private static final Set<String> COMBINING_FUNCTIONS =
      Set.of("||", "array_cat", "array_append", "array_prepend", "array_remove", "array_position");

  private ArrayFunctions() {}

  private static String formatByte(byte value) {
    return value == 0
        ? ""
        : value > 0 ? Character.toString(value) : "\\" + Integer.toOctalString(value & 0xFF);
  }

  /**
   * Adds the overloads that a call of {@code name} with an array among {@code argumentTypes} can
   * have.
   */
  static void instantiate(FunctionRegistry registry, String name, List<SqlType> argumentTypes) {
    if (!COMBINING_FUNCTIONS.contains(name)) {
      argumentTypes.stream()
          .filter(SqlType::isArray)
          .findFirst()
          .ifPresent(type -> registerInspection(registry, type));
      return;
    }
    List<SqlType> scalarTypes = argumentTypes.stream().map(SqlType::getScalarType).toList();
    if (scalarTypes.stream()
            .filter(type -> type != UNKNOWN)
            .map(SqlType::getCategory)
            .distinct()
            .count()
        == 1) {
      registerCombination(registry, Casts.findCommonType(scalarTypes, name));
    }
  }

  private static void registerInspection(FunctionRegistry registry, SqlType type) {
    SqlType elementType = type.getElementType();
    registry.add("cardinality", type, INT4, (List<?> array) -> (long) array.size());
    registry.add("array_ndims", type, INT4, (List<?> array) -> array.isEmpty() ? null : 1L);
    addDimensionFunction(registry, "array_length", type, List::size);
    addDimensionFunction(registry, "array_lower", type, ZeroBasedList::getLowerBound);
    addDimensionFunction(
        registry,
        "array_upper",
        type,
        array -> ZeroBasedList.getLowerBound(array) + array.size() - 1);
    for (List<SqlType> parameters : List.of(List.of(type, TEXT), List.of(type, TEXT, TEXT))) {
      registry.addNonStrict(
          "array_to_string",
          parameters,
          TEXT,
          STABLE,
          (context, arguments) -> joinElements(elementType, arguments, context.getOutputStyle()));
    }
    if (type.isComparable()) {
      registry.add(
          "@>",
          type,
          type,
          BOOL,
          (List<?> outer, List<?> inner) ->
              inner.stream().allMatch(createLookup(elementType, outer)));
      registry.add(
          "<@",
          type,
          type,
          BOOL,
          (List<?> inner, List<?> outer) ->
              inner.stream().allMatch(createLookup(elementType, outer)));
      registry.add(
          "&&",
          type,
          type,
          BOOL,
          (List<?> left, List<?> right) ->
              left.stream().anyMatch(createLookup(elementType, right)));
    }
  }

  private static void addDimensionFunction(
      FunctionRegistry registry, String name, SqlType type, ToLongFunction<List<?>> getter) {
    registry.add(
        name,
        type,
        INT4,
        INT4,
        (List<?> array, Long dimension) ->
            dimension == 1 && !array.isEmpty() ? Long.valueOf(getter.applyAsLong(array)) : null);
  }

  /** Returns a test for membership in {@code array}, which a null never passes. */
  private static Predicate<@Nullable Object> createLookup(SqlType elementType, List<?> array) {
    Set<Object> keys =
        array.stream()
            .filter(Objects::nonNull)
            .map(elementType::normalize)
            .collect(Collectors.toSet());
    return element -> element != null && keys.contains(elementType.normalize(element));
  }

  private static void registerCombination(FunctionRegistry registry, SqlType elementType) {
    SqlType type = elementType.getArrayType();
    for (String name : List.of("||", "array_cat")) {
      registry.addNonStrict(
          name,
          List.of(type, type),
          type,
          IMMUTABLE,
          (_, arguments) -> concatenate((List<?>) arguments[0], (List<?>) arguments[1]));
    }
    for (String name : List.of("||", "array_append")) {
      registry.addNonStrict(
          name,
          List.of(type, elementType),
          type,
          IMMUTABLE,
          (_, arguments) ->
              concatenate((List<?>) arguments[0], Collections.singletonList(arguments[1])));
    }
    for (String name : List.of("||", "array_prepend")) {
      registry.addNonStrict(
          name,
          List.of(elementType, type),
          type,
          IMMUTABLE,
          (_, arguments) ->
              concatenate(Collections.singletonList(arguments[0]), (List<?>) arguments[1]));
    }
    if (elementType.isComparable()) {
      registry.addNonStrict(
          "array_remove",
          List.of(type, elementType),
          type,
          IMMUTABLE,
          (_, arguments) ->
              arguments[0] instanceof List<?> array
                  ? array.stream()
                      .filter(element -> !isSame(elementType, element, arguments[1]))
                      .toList()
                  : null);
      registry.addNonStrict(
          "array_position",
          List.of(type, elementType),
          INT4,
          IMMUTABLE,
          (_, arguments) ->
              arguments[0] instanceof List<?> array
                  ? findPosition(elementType, array, arguments[1])
                  : null);
    }
  }

  private static boolean isSame(SqlType type, @Nullable Object left, @Nullable Object right) {
    return (left == null || right == null)
        ? Objects.equals(left, right)
        : type.compare(left, right) == 0;
  }

  private static @Nullable Long findPosition(
      SqlType elementType, List<?> array, @Nullable Object value) {
    for (int i = 0; i < array.size(); i++) {
      if (isSame(elementType, array.get(i), value)) {
        return i + ZeroBasedList.getLowerBound(array);
      }
    }
    return null;
  }

  private static @Nullable List<?> concatenate(@Nullable List<?> left, @Nullable List<?> right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    Limits.checkValueLength((long) Long.BYTES * (left.size() + right.size()));
    List<@Nullable Object> elements = new ArrayList<>(left);
    elements.addAll(right);
    return left instanceof ZeroBasedList ? new ZeroBasedList(elements) : elements;
  }

  private static @Nullable String joinElements(
      SqlType elementType, @Nullable Object[] arguments, OutputStyle style) {
    if (!(arguments[0] instanceof List<?> array) || !(arguments[1] instanceof String separator)) {
      return null;
    }
    var result = new StringJoiner(separator);
    for (Object element : array) {
      Object text =
          element != null
              ? elementType.formatText(element, style)
              : arguments.length > 2 ? arguments[2] : null;
      if (text != null) {
        Limits.checkValueLength(result.add((String) text).length());
      }
    }
    return result.toString();
  }
}
