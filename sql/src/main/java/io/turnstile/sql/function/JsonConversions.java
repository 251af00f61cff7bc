package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.STABLE;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.FLOAT4;
import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INT2;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INT8;
import static io.turnstile.sql.type.SqlType.JSON;
import static io.turnstile.sql.type.SqlType.JSONB;
import static io.turnstile.sql.type.SqlType.NUMERIC;
import static io.turnstile.sql.type.SqlType.TIMESTAMP;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Json;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The functions and aggregates that convert SQL values of any type to {@code json} or {@code
 * jsonb}.
 */
public final class JsonConversions {
  private static final Pattern NAMES =
      Pattern.compile(
          "to_jsonb?|row_to_json|array_to_json|jsonb?_(build_array|build_object|agg|object_agg)");

  private static final Pattern DATE_END = Pattern.compile(" ");

  private static final Pattern HOUR_OFFSET = Pattern.compile("([+-][0-9]{2})( BC|)$");

  private JsonConversions() {}

  /** Returns whether {@code name} is such a function, whose arguments can also be whole rows. */
  public static boolean acceptsRecords(String name) {
    return NAMES.matcher(name).matches();
  }

  static Optional<ScalarFunction> findFunction(String name, List<SqlType> types) {
    SqlType resultType = getResultType(name);
    SqlType.Kind kind = types.size() == 1 ? types.getFirst().getKind() : null;
    ScalarFunction.Body body =
        switch (name.replace("jsonb", "json")) {
          case "to_json" -> kind != null ? convertFirst(types) : null;
          case "row_to_json" -> kind == SqlType.Kind.RECORD ? convertFirst(types) : null;
          case "array_to_json" -> kind == SqlType.Kind.ARRAY ? convertFirst(types) : null;
          case "json_build_array" ->
              (context, arguments) ->
                  join(
                      "[",
                      ", ",
                      "]",
                      arguments.length,
                      i -> convert(types.get(i), arguments[i], context.getOutputStyle()));
          case "json_build_object" ->
              (context, arguments) ->
                  buildObject(resultType, types, arguments, context.getOutputStyle());
          default -> null;
        };
    return Optional.ofNullable(body)
        .map(
            found ->
                new ScalarFunction(
                    name,
                    types,
                    resultType,
                    STABLE,
                    !name.contains("build"),
                    (context, arguments) ->
                        finish(
                            resultType,
                            (String) Objects.requireNonNull(found.apply(context, arguments)))));
  }

  static List<AggregateFunction> listAggregates(String name, List<SqlType> types) {
    SqlType resultType = getResultType(name);
    boolean isObject = name.endsWith("object_agg");
    return types.size() == (isObject ? 2 : 1)
        ? List.of(
            new AggregateFunction(
                name,
                types,
                resultType,
                context -> new Collector(resultType, types, context.getOutputStyle())))
        : List.of();
  }

  private static SqlType getResultType(String name) {
    return name.contains("jsonb") ? JSONB : JSON;
  }

  private static ScalarFunction.Body convertFirst(List<SqlType> types) {
    return (context, arguments) ->
        convert(types.getFirst(), arguments[0], context.getOutputStyle());
  }

  private static String finish(SqlType resultType, String text) {
    return resultType == JSONB ? Json.format(Json.parse(text)) : text;
  }

  private static String convert(SqlType type, @Nullable Object value, OutputStyle style) {
    if (value == null) {
      return "null";
    }
    if (value instanceof List<?> values) {
      return type.isArray()
          ? join(
              "[",
              ",",
              "]",
              values.size(),
              i -> convert(type.getElementType(), values.get(i), style))
          : join(
              "{",
              ",",
              "}",
              values.size(),
              i ->
                  Json.format(type.getFields().get(i).name())
                      + ":"
                      + convert(type.getFields().get(i).type(), values.get(i), style));
    }
    String text = type.formatText(value, style);
    return switch (type.getKind()) {
      case BOOL -> value.toString();
      case INT2, INT4, INT8, NUMERIC, JSON, JSONB -> text;
      case FLOAT4, FLOAT8 -> Double.isFinite((Double) value) ? text : Json.format(text);
      case TIMESTAMP, TIMESTAMPTZ -> Json.format(formatIsoTimestamp(text));
      default -> Json.format(text);
    };
  }

  private static String join(
      String prefix, String separator, String suffix, int count, IntFunction<String> formatter) {
    var result = new StringJoiner(separator, prefix, suffix);
    for (int i = 0; i < count; i++) {
      Limits.checkValueLength(result.add(formatter.apply(i)).length());
    }
    return result.toString();
  }

  private static String buildObject(
      SqlType resultType, List<SqlType> types, @Nullable Object[] arguments, OutputStyle style) {
    if (arguments.length % 2 != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    }
    return join(
        "{",
        ", ",
        "}",
        arguments.length / 2,
        i -> formatMember(resultType, types, arguments, 2 * i, style));
  }

  /** Formats the key at {@code keyIndex} and the value after it. */
  private static String formatMember(
      SqlType resultType,
      List<SqlType> types,
      @Nullable Object[] arguments,
      int keyIndex,
      OutputStyle style) {
    SqlType keyType = types.get(keyIndex);
    if (arguments[keyIndex] == null
        || arguments[keyIndex] instanceof List
        || keyType == JSON
        || keyType == JSONB) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the key of a " + resultType + " object must be a non-null scalar");
    }
    String key = convert(keyType, arguments[keyIndex], style);
    return (key.startsWith("\"") ? key : Json.format(key))
        + " : "
        + convert(types.get(keyIndex + 1), arguments[keyIndex + 1], style);
  }

  /** Builds an array from one argument or an object from two, with PostgreSQL's whitespace. */
  private static final class Collector implements Accumulator {
    private final SqlType resultType;
    private final List<SqlType> types;
    private final OutputStyle style;
    private final StringBuilder text = new StringBuilder();

    Collector(SqlType resultType, List<SqlType> types, OutputStyle style) {
      this.resultType = resultType;
      this.types = types;
      this.style = style;
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      boolean isObject = types.size() == 2;
      text.append(text.isEmpty() ? "" : !isObject && arguments[0] instanceof List ? ", \n " : ", ");
      text.append(
          isObject
              ? formatMember(resultType, types, arguments, 0, style)
              : convert(types.getFirst(), arguments[0], style));
      Limits.checkValueLength(text.length());
    }

    @Override
    public @Nullable Object getResult() {
      return text.isEmpty()
          ? null
          : finish(resultType, types.size() == 2 ? "{ " + text + " }" : "[" + text + "]");
    }
  }

  /** Separates date and time by {@code T}, and gives an offset of whole hours its minutes. */
  private static String formatIsoTimestamp(String text) {
    String isoText = DATE_END.matcher(text).replaceFirst("T");
    return HOUR_OFFSET.matcher(isoText).replaceFirst("$1:00$2");
  }
}
