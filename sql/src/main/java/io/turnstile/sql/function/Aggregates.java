package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.BYTEA;
import static io.turnstile.sql.type.SqlType.CHAR_CODE;
import static io.turnstile.sql.type.SqlType.FLOAT4;
import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INT8;
import static io.turnstile.sql.type.SqlType.INTERVAL;
import static io.turnstile.sql.type.SqlType.JSONB;
import static io.turnstile.sql.type.SqlType.NAME;
import static io.turnstile.sql.type.SqlType.NUMERIC;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.UNKNOWN;
import static io.turnstile.sql.type.SqlType.VARCHAR;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.Numbers;
import io.turnstile.sql.type.SqlType;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves calls of aggregates. */
public final class Aggregates {
  private static final Map<String, List<AggregateFunction>> OVERLOADS = new HashMap<>();

  static {
    for (SqlType type : SqlType.getBuiltInTypes()) {
      if (type.isComparable()
          && type.getKind() != SqlType.Kind.OBJECT_REFERENCE
          && !Set.of(
                  BOOL, VARCHAR, NAME, CHAR_CODE, BYTEA, SqlType.UUID, JSONB, SqlType.CIDR, UNKNOWN)
              .contains(type)) {
        Stream.of("min", "max")
            .forEach(
                name ->
                    OVERLOADS
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(createExtremum(name, type)));
      }
    }
    addReduction(
        "sum",
        FLOAT4,
        FLOAT4,
        (a, b) -> Numbers.roundToFloat4(FloatFunctions.add((Double) a, (Double) b)));
    for (SqlType type : IntegerFunctions.INTEGER_TYPES) {
      add(
          "sum",
          List.of(type),
          type == INT8 ? NUMERIC : INT8,
          () -> new IntegerSum((sum, _) -> type == INT8 ? sum : (Object) sum.longValueExact()));
      add("avg", List.of(type), NUMERIC, () -> new IntegerSum(Aggregates::averageNumeric));
      addReduction("bit_and", type, type, (a, b) -> (Long) a & (Long) b);
      addReduction("bit_or", type, type, (a, b) -> (Long) a | (Long) b);
    }
    addSumAndAverage(
        NUMERIC,
        (a, b) -> Numbers.checkNumeric(((BigDecimal) a).add((BigDecimal) b)),
        (sum, count) -> averageNumeric((BigDecimal) sum, count));
    addSumAndAverage(
        FLOAT8,
        (a, b) -> FloatFunctions.add((Double) a, (Double) b),
        (sum, count) -> (Double) sum / count.doubleValue() + 0.0);
    addSumAndAverage(
        INTERVAL,
        (a, b) -> ((Interval) a).add((Interval) b),
        (sum, count) -> ((Interval) sum).divide(count.doubleValue()));
    addReduction("bool_and", BOOL, BOOL, (a, b) -> (Boolean) a && (Boolean) b);
    addReduction("every", BOOL, BOOL, (a, b) -> (Boolean) a && (Boolean) b);
    addReduction("bool_or", BOOL, BOOL, (a, b) -> (Boolean) a || (Boolean) b);
    add("string_agg", List.of(TEXT, TEXT), TEXT, StringAccumulator::new);
    add("string_agg", List.of(BYTEA, BYTEA), BYTEA, ByteAccumulator::new);
  }

  private Aggregates() {}

  public static boolean isAggregate(String name) {
    return name.equals("count")
        || name.equals("array_agg")
        || OVERLOADS.containsKey(name)
        || isJsonAggregate(name);
  }

  private static boolean isJsonAggregate(String name) {
    return name.endsWith("_agg") && JsonConversions.acceptsRecords(name);
  }

  /** Resolves an aggregate; {@code count(*)} has no argument types. */
  public static AggregateFunction resolve(String name, List<SqlType> argumentTypes) {
    if (name.equals("count") && argumentTypes.size() <= 1) {
      List<SqlType> types =
          argumentTypes.contains(UNKNOWN) ? List.of(TEXT) : List.copyOf(argumentTypes);
      return new AggregateFunction(name, types, INT8, _ -> new Count());
    }
    return OverloadResolver.resolveCall(
        name, listOverloads(name, argumentTypes), AggregateFunction::parameterTypes, argumentTypes);
  }

  private static List<AggregateFunction> listOverloads(String name, List<SqlType> argumentTypes) {
    List<SqlType> types =
        argumentTypes.stream().map(type -> type == UNKNOWN ? TEXT : type).toList();
    if (isJsonAggregate(name)) {
      return JsonConversions.listAggregates(name, types);
    }
    if (name.equals("array_agg") && types.size() == 1) {
      if (argumentTypes.contains(UNKNOWN)) {
        throw new SqlException(
            SqlState.AMBIGUOUS_FUNCTION, "function array_agg(unknown) is not unique");
      }
      return List.of(
          new AggregateFunction(
              name, types, types.getFirst().getArrayType(), _ -> new ArrayAccumulator()));
    }
    if ((name.equals("min") || name.equals("max"))
        && types.size() == 1
        && types.getFirst().getScalarType().getKind() == SqlType.Kind.ENUM) {
      return List.of(createExtremum(name, types.getFirst()));
    }
    return OVERLOADS.getOrDefault(name, List.of());
  }

  private static AggregateFunction createExtremum(String name, SqlType type) {
    int sign = name.equals("max") ? 1 : -1;
    // Of two equal values, PostgreSQL returns the first bpchar, but the second of other types.
    int minOrder = type == SqlType.CHAR ? 0 : 1;
    return new AggregateFunction(
        name,
        List.of(type),
        type,
        _ ->
            new Reduction(
                (a, b) -> Integer.signum(type.compare(a, b)) * sign >= minOrder ? a : b,
                (state, _) -> state));
  }

  private static Object averageNumeric(BigDecimal sum, long count) {
    return NumericFunctions.divide(sum, BigDecimal.valueOf(count));
  }

  private static void addSumAndAverage(
      SqlType type, BinaryOperator<Object> addition, BiFunction<Object, Long, Object> division) {
    addReduction("sum", type, type, addition);
    add("avg", List.of(type), type, () -> new Reduction(addition, division));
  }

  private static void addReduction(
      String name, SqlType type, SqlType resultType, BinaryOperator<Object> reducer) {
    add(name, List.of(type), resultType, () -> new Reduction(reducer, (state, _) -> state));
  }

  private static void add(
      String name, List<SqlType> types, SqlType resultType, Supplier<Accumulator> factory) {
    OVERLOADS
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(new AggregateFunction(name, types, resultType, _ -> factory.get()));
  }

  private static final class Count implements Accumulator {
    private long count;

    @Override
    public void add(@Nullable Object[] arguments) {
      if (arguments.length == 0 || arguments[0] != null) {
        count++;
      }
    }

    @Override
    public Object getResult() {
      return count;
    }
  }

  /** Combines the non-null values, and passes the result and their count to {@code finisher}. */
  private static final class Reduction implements Accumulator {
    private final BinaryOperator<Object> reducer;
    private final BiFunction<Object, Long, Object> finisher;
    private @Nullable Object state;
    private long count;

    Reduction(BinaryOperator<Object> reducer, BiFunction<Object, Long, Object> finisher) {
      this.reducer = reducer;
      this.finisher = finisher;
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      Object value = arguments[0];
      if (value != null) {
        state = state == null ? value : reducer.apply(state, value);
        count++;
      }
    }

    @Override
    public @Nullable Object getResult() {
      return state == null ? null : finisher.apply(state, count);
    }
  }

  /** Sums in a {@code long}, and moves the partial sum to {@code overflow} before it wraps. */
  private static final class IntegerSum implements Accumulator {
    private final BiFunction<BigDecimal, Long, Object> finisher;
    private BigDecimal overflow = BigDecimal.ZERO;
    private long sum;
    private long count;

    IntegerSum(BiFunction<BigDecimal, Long, Object> finisher) {
      this.finisher = finisher;
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      if (arguments[0] instanceof Long value) {
        long next = sum + value;
        if (((sum ^ next) & (value ^ next)) < 0) {
          overflow = overflow.add(BigDecimal.valueOf(sum));
          next = value;
        }
        sum = next;
        count++;
      }
    }

    @Override
    public @Nullable Object getResult() {
      return count == 0 ? null : finisher.apply(overflow.add(BigDecimal.valueOf(sum)), count);
    }
  }

  private static final class StringAccumulator implements Accumulator {
    private @Nullable StringBuilder text;

    @Override
    public void add(@Nullable Object[] arguments) {
      if (arguments[0] instanceof String value) {
        text =
            text == null
                ? new StringBuilder()
                : text.append(arguments[1] instanceof String separator ? separator : "");
        Limits.checkValueLength(text.append(value).length());
      }
    }

    @Override
    public @Nullable Object getResult() {
      return text == null ? null : text.toString();
    }
  }

  private static final class ByteAccumulator implements Accumulator {
    private @Nullable ByteArrayOutputStream bytes;

    @Override
    public void add(@Nullable Object[] arguments) {
      if (arguments[0] instanceof byte[] value) {
        if (bytes == null) {
          bytes = new ByteArrayOutputStream();
        } else if (arguments[1] instanceof byte[] separator) {
          bytes.writeBytes(separator);
        }
        bytes.writeBytes(value);
        Limits.checkValueLength(bytes.size());
      }
    }

    @Override
    public @Nullable Object getResult() {
      return bytes == null ? null : bytes.toByteArray();
    }
  }

  private static final class ArrayAccumulator implements Accumulator {
    private static final int ELEMENT_OVERHEAD = 8;
    private final List<@Nullable Object> elements = new ArrayList<>();
    private long estimatedLength;

    @Override
    public void add(@Nullable Object[] arguments) {
      Object value = arguments[0];
      estimatedLength +=
          ELEMENT_OVERHEAD
              + (value instanceof String text
                  ? text.length()
                  : value instanceof byte[] bytes ? bytes.length : 0);
      Limits.checkValueLength(estimatedLength);
      elements.add(value);
    }

    @Override
    public @Nullable Object getResult() {
      return elements.isEmpty() ? null : new ArrayList<>(elements);
    }
  }
}
