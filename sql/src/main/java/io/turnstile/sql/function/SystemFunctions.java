package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.STABLE;
import static io.turnstile.sql.function.Volatility.VOLATILE;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.DATE;
import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INT8;
import static io.turnstile.sql.type.SqlType.NAME;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TIME;
import static io.turnstile.sql.type.SqlType.TIMESTAMP;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;
import static io.turnstile.sql.type.SqlType.VOID;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Functions that read the session, the clock or a random generator. */
public final class SystemFunctions {
  /** The PostgreSQL version whose behavior clients may assume. */
  public static final String SERVER_VERSION = "15.0";

  public static final String DATABASE_NAME = "turnstile";

  private SystemFunctions() {}

  static void register(FunctionRegistry registry) {
    addStable(
        registry,
        TIMESTAMPTZ,
        FunctionContext::getTransactionTimestamp,
        "now",
        "transaction_timestamp");
    addStable(registry, TIMESTAMPTZ, FunctionContext::getStatementTimestamp, "statement_timestamp");
    addWithPrecision(registry, "localtimestamp", TIMESTAMP, SystemFunctions::getLocalTimestamp);
    addWithPrecision(
        registry, "current_timestamp", TIMESTAMPTZ, FunctionContext::getTransactionTimestamp);
    addWithPrecision(
        registry,
        "localtime",
        TIME,
        context -> Math.floorMod(getLocalTimestamp(context), DateTimes.MICROS_PER_DAY));
    addStable(
        registry,
        DATE,
        context -> DateTimes.convertTimestampToDate(getLocalTimestamp(context)),
        "current_date");
    addStable(
        registry,
        NAME,
        context -> context.getIdentity().currentUser(),
        "current_user",
        "current_role",
        "user");
    addStable(registry, NAME, context -> context.getIdentity().sessionUser(), "session_user");
    addStable(registry, NAME, _ -> DATABASE_NAME, "current_database", "current_catalog");

    addStable(
        registry, TEXT, _ -> "PostgreSQL " + SERVER_VERSION + " compatible (Turnstile)", "version");
    addStable(registry, BOOL, _ -> false, "pg_is_in_recovery");
    addStable(
        registry,
        TEXT,
        context -> context.getTimeZone().database().get().getVersion(),
        "time_zone_rules_version");
    registry.add(
        "clock_timestamp",
        List.of(),
        TIMESTAMPTZ,
        VOLATILE,
        (_, _) -> DateTimes.fromInstant(Instant.now()));
    registry.add(
        "gen_random_uuid", List.of(), SqlType.UUID, VOLATILE, (_, _) -> RandomUuids.generateUuid());
    registry.add(
        "random", List.of(), FLOAT8, VOLATILE, (_, _) -> ThreadLocalRandom.current().nextDouble());
    for (SqlType type : List.of(INT4, INT8)) {
      registry.add(
          "random",
          List.of(type, type),
          type,
          VOLATILE,
          (context, arguments) ->
              generateInteger(
                  ThreadLocalRandom.current(),
                  FunctionRegistry.<Long>getArgument(arguments, 0),
                  FunctionRegistry.<Long>getArgument(arguments, 1)));
    }
    registry.add(
        "pg_sleep",
        List.of(FLOAT8),
        VOID,
        VOLATILE,
        (context, arguments) -> {
          long durationMicros = (long) (FunctionRegistry.<Double>getArgument(arguments, 0) * 1e6);
          var timer = new CompletableFuture<String>();
          try {
            return context.await(
                timer.completeOnTimeout("", durationMicros, TimeUnit.MICROSECONDS));
          } finally {
            timer.cancel(false);
          }
        });
  }

  private static void addStable(
      FunctionRegistry registry,
      SqlType type,
      Function<FunctionContext, Object> getter,
      String... names) {
    for (String name : names) {
      registry.add(name, List.of(), type, STABLE, (context, _) -> getter.apply(context));
    }
  }

  private static long getLocalTimestamp(FunctionContext context) {
    return DateTimes.convertToLocal(context.getTransactionTimestamp(), context.getTimeZone());
  }

  private static void addWithPrecision(
      FunctionRegistry registry,
      String name,
      SqlType type,
      Function<FunctionContext, Object> getter) {
    addStable(registry, type, getter, name);
    registry.add(
        name,
        List.of(INT4),
        type,
        STABLE,
        (context, arguments) -> {
          int precision = FunctionRegistry.<Long>getArgument(arguments, 0).intValue();
          return TypeModifiers.apply(
              type, TypeModifiers.encode(type, List.of(precision)), getter.apply(context), true);
        });
  }

  private static long generateInteger(RandomGenerator random, long minimum, long maximum) {
    if (minimum > maximum) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "lower bound must be less than or equal to upper bound");
    }
    if (maximum < Long.MAX_VALUE) {
      return random.nextLong(minimum, maximum + 1);
    }
    return minimum == Long.MIN_VALUE
        ? random.nextLong()
        : random.nextLong(minimum - 1, maximum) + 1;
  }
}
