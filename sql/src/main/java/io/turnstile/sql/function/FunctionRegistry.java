package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.IMMUTABLE;
import static io.turnstile.sql.function.Volatility.STABLE;
import static io.turnstile.sql.type.SqlType.UNKNOWN;
import static java.util.Objects.requireNonNull;

import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The overloads of operators and functions by name. The {@code add} methods register strict
 * functions whose Java parameter classes are those that {@link SqlType} documents.
 */
final class FunctionRegistry {
  /** A function of one non-null argument. */
  interface Unary<A> {
    @Nullable Object apply(A first);
  }

  /** A function of two non-null arguments. */
  interface Binary<A, B> {
    @Nullable Object apply(A first, B second);
  }

  /** A function of three non-null arguments. */
  interface Ternary<A, B, C> {
    @Nullable Object apply(A first, B second, C third);
  }

  /** The body of an overload that takes part in resolution and is then refused. */
  static final ScalarFunction.Body UNSUPPORTED =
      (_, _) -> {
        throw new IllegalStateException("resolution returned an unsupported overload");
      };

  private final Map<String, List<ScalarFunction>> overloadsByName = new HashMap<>();

  List<ScalarFunction> getOverloads(String name) {
    return overloadsByName.getOrDefault(name, List.of());
  }

  void add(ScalarFunction function) {
    overloadsByName.computeIfAbsent(function.name(), _ -> new ArrayList<>()).add(function);
  }

  void add(
      String name,
      List<SqlType> parameters,
      SqlType result,
      Volatility volatility,
      ScalarFunction.Body body) {
    add(new ScalarFunction(name, parameters, result, volatility, true, body));
  }

  /** Registers a function whose body also receives null arguments. */
  void addNonStrict(
      String name,
      List<SqlType> parameters,
      SqlType result,
      Volatility volatility,
      ScalarFunction.Body body) {
    add(new ScalarFunction(name, parameters, result, volatility, false, body));
  }

  <A> void add(String name, SqlType first, SqlType result, Unary<A> body) {
    add(
        name,
        List.of(first),
        result,
        IMMUTABLE,
        (_, arguments) -> body.apply(getArgument(arguments, 0)));
  }

  <A, B> void add(String name, SqlType first, SqlType second, SqlType result, Binary<A, B> body) {
    add(
        name,
        List.of(first, second),
        result,
        IMMUTABLE,
        (_, arguments) -> body.apply(getArgument(arguments, 0), getArgument(arguments, 1)));
  }

  <A, B, C> void add(
      String name,
      SqlType first,
      SqlType second,
      SqlType third,
      SqlType result,
      Ternary<A, B, C> body) {
    add(
        name,
        List.of(first, second, third),
        result,
        IMMUTABLE,
        (_, arguments) ->
            body.apply(
                getArgument(arguments, 0), getArgument(arguments, 1), getArgument(arguments, 2)));
  }

  /** Registers a stable function whose third Java parameter is the session's time zone. */
  <A, B> void addZoned(
      String name, SqlType first, SqlType second, SqlType result, Ternary<A, B, SqlTimeZone> body) {
    add(
        name,
        List.of(first, second),
        result,
        STABLE,
        (context, arguments) ->
            body.apply(
                getArgument(arguments, 0), getArgument(arguments, 1), context.getTimeZone()));
  }

  /** Registers an immutable function that has the name of a zone as an argument. */
  void addWithZoneName(
      String name, List<SqlType> parameters, SqlType result, ScalarFunction.ZoneRulesBody body) {
    add(name, parameters, result, IMMUTABLE, body);
  }

  /** Registers an overload that PostgreSQL would choose, so that no other one is chosen instead. */
  void addUnsupported(String name, SqlType... parameters) {
    add(name, List.of(parameters), UNKNOWN, IMMUTABLE, UNSUPPORTED);
  }

  void addAlias(String alias, String name) {
    overloadsByName.put(alias, getOverloads(name));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  static <T> T getArgument(@Nullable Object[] arguments, int index) {
    return (T) requireNonNull(arguments[index]);
  }
}
