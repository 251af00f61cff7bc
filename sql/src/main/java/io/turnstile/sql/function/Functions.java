package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.UNKNOWN;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.UnsignedValues;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Resolves calls of operators and scalar functions. */
public final class Functions {
  private static final FunctionRegistry REGISTRY = new FunctionRegistry();
  private static final FunctionRegistry C_COLLATION_REGISTRY = new FunctionRegistry();

  /** Common PostgreSQL functions and operators that are refused with 0A000 instead of 42883. */
  private static final Pattern UNSUPPORTED_NAMES =
      Pattern.compile(
          "(pg|regexp|json|jsonb|array|to|make|justify|has|txid|lo|ts|var|stddev|regr|covar|percentile|enum|inet|uuid|bit)_\\w+"
              + "|overlay|timeofday|current_time|setseed|variance|stddev|corr|mode|xmlagg"
              + "|width_bucket|gcd|lcm|factorial|a?(sin|cos|tan)h?|atan2|cot|degrees|radians|cbrt|scale"
              + "|convert\\w*|digest|hmac|crypt|gen_salt|gen_random_bytes|pgp_\\w+|[gs]et_(bit|byte)|string_to_table"
              + "|@@|@\\?|\\|/|\\|\\|/|\\^@");

  static {
    ComparisonOperators.register(REGISTRY);
    IntegerFunctions.register(REGISTRY);
    FloatFunctions.register(REGISTRY);
    NumericFunctions.register(REGISTRY);
    StringFunctions.register(REGISTRY);
    ByteFunctions.register(REGISTRY);
    StringFunctions.registerCaseMappings(REGISTRY, Collation.DEFAULT);
    StringFunctions.registerCaseMappings(C_COLLATION_REGISTRY, Collation.C);
    PatternOperators.register(REGISTRY, Collation.DEFAULT);
    PatternOperators.register(C_COLLATION_REGISTRY, Collation.C);
    DateTimeOperators.register(REGISTRY);
    DateTimeFields.register(REGISTRY);
    DateTimeFormatting.register(REGISTRY);
    DateTimeTemplates.register(REGISTRY);
    IntervalFunctions.register(REGISTRY);
    NumberFormatting.register(REGISTRY);
    TextHash.register(REGISTRY);
    NetworkFunctions.register(REGISTRY);
    JsonFunctions.register(REGISTRY);
    JsonTextFunctions.register(REGISTRY);
    QuotingFunctions.register(REGISTRY);
    SessionFunctions.register(REGISTRY);
    SystemFunctions.register(REGISTRY);
    REGISTRY.add("-", SqlType.PG_LSN, SqlType.PG_LSN, SqlType.NUMERIC, Functions::subtractLsns);
    REGISTRY.add(
        "pg_wal_lsn_diff",
        SqlType.PG_LSN,
        SqlType.PG_LSN,
        SqlType.NUMERIC,
        Functions::subtractLsns);
    REGISTRY.addAlias("uuid_generate_v4", "gen_random_uuid");
    REGISTRY.addAlias("ceiling", "ceil");
    REGISTRY.addAlias("power", "^");
    REGISTRY.addAlias("pow", "^");
    REGISTRY.addAlias("mod", "%");
    REGISTRY.addAlias("@", "abs");
    REGISTRY.addAlias("!=", "<>");
    // JDBC takes a question mark for a parameter.
    REGISTRY.addAlias("jsonb_exists", "?");
    REGISTRY.addAlias("jsonb_exists_any", "?|");
    REGISTRY.addAlias("jsonb_exists_all", "?&");
  }

  /** The other names in {@code pg_proc} of PostgreSQL 15 that have no implementation here. */
  private static final class UnsupportedFunctions {
    static final Set<String> NAMES = readNames();

    private static Set<String> readNames() {
      try (InputStream input = Functions.class.getResourceAsStream("unsupported-functions.txt")) {
        return Set.of(
            new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8)
                .strip()
                .split("\\s+"));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Functions() {}

  private static BigDecimal subtractLsns(Long minuend, Long subtrahend) {
    return UnsignedValues.toNumeric(minuend).subtract(UnsignedValues.toNumeric(subtrahend));
  }

  /** Returns the fixed overloads of {@code name}, and those for the enums and arrays in a call. */
  private static List<ScalarFunction> listOverloads(String name, List<SqlType> argumentTypes) {
    var instances = new FunctionRegistry();
    argumentTypes.stream()
        .filter(type -> type.getScalarType().getKind() == SqlType.Kind.ENUM)
        .distinct()
        .forEach(type -> ComparisonOperators.register(instances, type, type));
    if (argumentTypes.stream().anyMatch(SqlType::isArray)) {
      ArrayFunctions.instantiate(instances, name, argumentTypes);
    }
    return Stream.concat(
            REGISTRY.getOverloads(name).stream(), instances.getOverloads(name).stream())
        .toList();
  }

  /** Resolves a prefix operator (one operand) or an infix operator (two). */
  public static ScalarFunction resolveOperator(String name, List<SqlType> operandTypes) {
    List<ScalarFunction> overloads = listOverloads(name, operandTypes);
    SqlType left = operandTypes.getFirst();
    SqlType right = operandTypes.getLast();
    List<SqlType> assumedTypes =
        operandTypes.size() == 2
            ? List.of(left == UNKNOWN ? right : left, right == UNKNOWN ? left : right)
            : operandTypes;
    for (ScalarFunction overload : overloads) {
      if (overload.parameterTypes().equals(assumedTypes)) {
        return checkSupported(overload);
      }
    }
    if (name.equals("||") && operandTypes.size() == 2) {
      Optional<ScalarFunction> concatenation = PolymorphicFunctions.findConcatenation(left, right);
      if (concatenation.isPresent()) {
        return concatenation.get();
      }
    }
    List<ScalarFunction> candidates =
        OverloadResolver.findBest(overloads, ScalarFunction::parameterTypes, operandTypes);
    if (candidates.size() == 1) {
      return checkSupported(candidates.getFirst());
    }
    String call =
        (operandTypes.size() == 2 ? left.getDisplayName() + " " : "")
            + name
            + " "
            + right.getDisplayName();
    if (UNSUPPORTED_NAMES.matcher(name).matches()
        || (name.equals("<@") && right == UNKNOWN)
        || left.getKind() == SqlType.Kind.RECORD) {
      throw SqlException.createUnsupported("operator " + call);
    }
    throw candidates.isEmpty()
        ? new SqlException(SqlState.UNDEFINED_FUNCTION, "operator does not exist: " + call)
        : new SqlException(SqlState.AMBIGUOUS_FUNCTION, "operator is not unique: " + call);
  }

  public static ScalarFunction resolveFunction(String name, List<SqlType> argumentTypes) {
    Optional<ScalarFunction> polymorphic = PolymorphicFunctions.find(name, argumentTypes);
    if (polymorphic.isPresent()) {
      return polymorphic.get();
    }
    List<ScalarFunction> candidates =
        OverloadResolver.findBest(
            listOverloads(name, argumentTypes), ScalarFunction::parameterTypes, argumentTypes);
    if (candidates.isEmpty()
        && (UNSUPPORTED_NAMES.matcher(name).matches()
            || UnsupportedFunctions.NAMES.contains(name))) {
      throw SqlException.createUnsupported(
          "function " + OverloadResolver.formatCall(name, argumentTypes));
    }
    return checkSupported(OverloadResolver.requireUnique(candidates, name, argumentTypes));
  }

  /** Returns the variant of {@code function} for arguments with {@code collation}. */
  public static ScalarFunction applyCollation(
      ScalarFunction function, Supplier<Collation> collation) {
    for (ScalarFunction variant : C_COLLATION_REGISTRY.getOverloads(function.name())) {
      // LIKE is the same in all collations. The planner tells the other variants apart by name.
      if (variant.parameterTypes().equals(function.parameterTypes())
          && !function.name().endsWith("~~")
          && collation.get() == Collation.C) {
        return new ScalarFunction(
            variant.name() + "_ascii",
            variant.parameterTypes(),
            variant.resultType(),
            variant.volatility(),
            variant.isStrict(),
            variant.body());
      }
    }
    return function;
  }

  private static ScalarFunction checkSupported(ScalarFunction function) {
    if (function.body().equals(FunctionRegistry.UNSUPPORTED)) {
      throw SqlException.createUnsupported(
          "function " + OverloadResolver.formatCall(function.name(), function.parameterTypes()));
    }
    return function;
  }
}
