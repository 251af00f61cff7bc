package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INT8;
import static io.turnstile.sql.type.SqlType.UNKNOWN;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.function.WindowFunction.Partition;
import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves calls with {@code OVER}: the ranking and offset functions, and every aggregate. */
public final class WindowFunctions {
  private static final Set<String> NAMES =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private WindowFunctions() {}

  /** Returns whether {@code name} can be called only with {@code OVER}. */
  public static boolean isWindowFunction(String name) {
    return NAMES.contains(name);
  }

  public static WindowFunction resolve(String name, List<SqlType> argumentTypes) {
    if (Aggregates.isAggregate(name)) {
      AggregateFunction aggregate = Aggregates.resolve(name, argumentTypes);
      return new WindowFunction(
          aggregate.parameterTypes(),
          aggregate.resultType(),
          (context, rows) -> new FrameAggregation(aggregate, context, rows));
    }
    if (!isWindowFunction(name)) {
      Functions.resolveFunction(name, argumentTypes);
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "OVER specified, but " + name + " is not a window function nor an aggregate function");
    }
    WindowFunction function =
        OverloadResolver.resolveCall(
            name,
            listOverloads(name, argumentTypes),
            WindowFunction::parameterTypes,
            argumentTypes);
    // Only with a default value may the type be left open; it is then text.
    if (!name.equals("ntile")
        && (argumentTypes.size() == 1 || argumentTypes.size() == 2)
        && argumentTypes.getFirst() == UNKNOWN) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "could not determine the type of " + name + ", because its argument has type unknown");
    }
    return function;
  }

  private static List<WindowFunction> listOverloads(String name, List<SqlType> types) {
    SqlType type =
        types.isEmpty()
            ? UNKNOWN
            : Casts.findCommonType(
                types.size() == 3
                    ? List.of(types.getFirst(), types.getLast())
                    : types.subList(0, 1),
                name);
    return switch (name) {
      case "row_number" -> createRanking(INT8, (_, _) -> i -> i + 1L);
      case "rank" -> createRanking(INT8, (_, rows) -> i -> rows.getPeerStart(i) + 1L);
      case "dense_rank" ->
          createRanking(
              INT8,
              (_, rows) -> {
                long[] rank = {0};
                return i -> rank[0] += rows.getPeerStart(i) == i ? 1 : 0;
              });
      case "percent_rank" ->
          createRanking(
              FLOAT8,
              (_, rows) ->
                  i -> (double) rows.getPeerStart(i) / Math.max(1, rows.getRowCount() - 1));
      case "cume_dist" ->
          createRanking(FLOAT8, (_, rows) -> i -> (double) rows.getPeerEnd(i) / rows.getRowCount());
      case "ntile" ->
          List.of(new WindowFunction(List.of(INT4), INT4, (_, rows) -> startBuckets(rows)));
      case "first_value" ->
          List.of(
              new WindowFunction(
                  List.of(type),
                  type,
                  (_, rows) -> i -> getFrameValue(rows, i, rows.getFrameStart(i))));
      case "last_value" ->
          List.of(
              new WindowFunction(
                  List.of(type),
                  type,
                  (_, rows) -> i -> getFrameValue(rows, i, rows.getFrameEnd(i) - 1L)));
      case "nth_value" ->
          List.of(
              new WindowFunction(
                  List.of(type, INT4), type, (_, rows) -> i -> getNthValue(rows, i)));
      default ->
          IntStream.rangeClosed(1, 3)
              .mapToObj(
                  count ->
                      new WindowFunction(
                          List.of(type, INT4, type).subList(0, count),
                          type,
                          (_, rows) ->
                              i -> getNeighborValue(rows, i, name.equals("lead") ? 1 : -1)))
              .toList();
    };
  }

  private static List<WindowFunction> createRanking(SqlType resultType, WindowFunction.Body body) {
    return List.of(new WindowFunction(List.of(), resultType, body));
  }

  /** As in PostgreSQL, the buckets begin at the first row whose bucket count is not null. */
  private static IntFunction<@Nullable Object> startBuckets(Partition rows) {
    @Nullable Object[] bucketCount = {null};
    int[] firstRowIndex = {0};
    return rowIndex -> {
      if (bucketCount[0] == null) {
        bucketCount[0] = rows.getArgument(rowIndex, 0);
        firstRowIndex[0] = rowIndex;
      }
      return bucketCount[0] instanceof Long count
          ? computeBucket(rows, rowIndex - firstRowIndex[0], count)
          : null;
    };
  }

  /** The first {@code rowCount % bucketCount} buckets have one row more than the others. */
  private static long computeBucket(Partition rows, int rowIndex, long bucketCount) {
    if (bucketCount <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
    }
    long size = rows.getRowCount() / bucketCount;
    long largeCount = rows.getRowCount() % bucketCount;
    return 1
        + (rowIndex < largeCount * (size + 1)
            ? rowIndex / (size + 1)
            : (rowIndex - largeCount) / size);
  }

  private static @Nullable Object getFrameValue(Partition rows, int rowIndex, long valueIndex) {
    return valueIndex >= rows.getFrameStart(rowIndex) && valueIndex < rows.getFrameEnd(rowIndex)
        ? rows.getArgument((int) valueIndex, 0)
        : null;
  }

  private static @Nullable Object getNthValue(Partition rows, int rowIndex) {
    if (!(rows.getArgument(rowIndex, 1) instanceof Long number)) {
      return null;
    }
    if (number <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
          "argument of nth_value must be greater than zero");
    }
    return getFrameValue(rows, rowIndex, rows.getFrameStart(rowIndex) + number - 1);
  }

  private static @Nullable Object getNeighborValue(Partition rows, int rowIndex, int direction) {
    if (!((rows.getArgumentCount() > 1 ? rows.getArgument(rowIndex, 1) : (Object) 1L)
        instanceof Long distance)) {
      return null;
    }
    long index = rowIndex + direction * distance;
    return index >= 0 && index < rows.getRowCount()
        ? rows.getArgument((int) index, 0)
        : rows.getArgumentCount() > 2 ? rows.getArgument(rowIndex, 2) : null;
  }

  /** Extends one accumulator while the frame's start stays, and starts another when it moves. */
  private static final class FrameAggregation implements WindowFunction.Aggregator {
    private final AggregateFunction aggregate;
    private final FunctionContext context;
    private final Partition rows;
    private Accumulator accumulator;
    private @Nullable Object result;
    private boolean isChanged = true;
    private int start;
    private int end;

    FrameAggregation(AggregateFunction aggregate, FunctionContext context, Partition rows) {
      this.aggregate = aggregate;
      this.context = context;
      this.rows = rows;
      accumulator = aggregate.factory().apply(context);
    }

    @Override
    public boolean readNextRow(int rowIndex) {
      if (rows.getFrameStart(rowIndex) != start) {
        accumulator = aggregate.factory().apply(context);
        start = rows.getFrameStart(rowIndex);
        end = start;
        isChanged = true;
      }
      if (end >= rows.getFrameEnd(rowIndex)) {
        return false;
      }
      context.checkCancellation();
      @Nullable Object[] arguments = rows.findArguments(end++);
      if (arguments != null) {
        accumulator.add(arguments);
        isChanged = true;
      }
      return true;
    }

    @Override
    public @Nullable Object apply(int rowIndex) {
      while (readNextRow(rowIndex)) {}
      result = isChanged ? accumulator.getResult() : result;
      isChanged = false;
      return result;
    }
  }
}
