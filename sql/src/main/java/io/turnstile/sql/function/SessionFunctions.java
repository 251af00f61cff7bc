package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.STABLE;
import static io.turnstile.sql.function.Volatility.VOLATILE;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INT8;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.VOID;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.activity.ClusterSessions;
import io.turnstile.sql.activity.Signal;
import io.turnstile.sql.type.Numbers;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Functions on the session's settings and advisory locks, and on other sessions. */
public final class SessionFunctions {
  private SessionFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.add("current_setting", List.of(TEXT), TEXT, STABLE, SessionFunctions::getSetting);
    registry.add(
        "current_setting", List.of(TEXT, BOOL), TEXT, STABLE, SessionFunctions::getSetting);
    registry.addNonStrict(
        "set_config", List.of(TEXT, TEXT, BOOL), TEXT, VOLATILE, SessionFunctions::changeSetting);

    registry.add(
        "pg_advisory_unlock_all",
        List.of(),
        VOID,
        VOLATILE,
        (context, _) -> {
          context.getAdvisoryLocks().unlockAll();
          return "";
        });
    addSignalFunctions(registry);
    registry.add(
        "pg_stat_statements_reset",
        List.of(),
        VOID,
        VOLATILE,
        (context, _) -> {
          context.getClusterSessions().resetStatements();
          return "";
        });
    for (List<SqlType> parameters : List.of(List.of(INT8), List.of(INT4, INT4))) {
      addAdvisoryLockFunctions(registry, parameters, "", false);
      addAdvisoryLockFunctions(registry, parameters, "_shared", true);
    }
  }

  private static void addSignalFunctions(FunctionRegistry registry) {
    registry.add(
        "pg_backend_pid",
        List.of(),
        INT4,
        STABLE,
        (context, _) -> (long) context.getClusterSessions().getOwnProcessId());
    registry.add(
        "pg_cancel_backend",
        List.of(INT4),
        BOOL,
        VOLATILE,
        (context, arguments) ->
            context
                .getClusterSessions()
                .signalSession(getProcessId(arguments), Signal.Kind.CANCEL));
    for (List<SqlType> parameters : List.of(List.of(INT4), List.of(INT4, INT8))) {
      registry.add(
          "pg_terminate_backend", parameters, BOOL, VOLATILE, SessionFunctions::terminateSession);
    }
  }

  private static boolean terminateSession(FunctionContext context, @Nullable Object[] arguments) {
    long timeoutMillis =
        arguments.length == 1 ? 0 : FunctionRegistry.<Long>getArgument(arguments, 1);
    if (timeoutMillis < 0) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "timeout=" + timeoutMillis + " must not be negative");
    }
    ClusterSessions sessions = context.getClusterSessions();
    return timeoutMillis == 0
        ? sessions.signalSession(getProcessId(arguments), Signal.Kind.TERMINATE)
        : sessions.terminateAndWait(getProcessId(arguments), timeoutMillis);
  }

  private static int getProcessId(@Nullable Object[] arguments) {
    return FunctionRegistry.<Long>getArgument(arguments, 0).intValue();
  }

  private static void addAdvisoryLockFunctions(
      FunctionRegistry registry, List<SqlType> parameters, String suffix, boolean isShared) {
    registry.add(
        "pg_advisory_unlock" + suffix,
        parameters,
        BOOL,
        VOLATILE,
        (context, arguments) -> context.getAdvisoryLocks().unlock(createLock(arguments, isShared)));
    for (AdvisoryLocks.Scope scope : AdvisoryLocks.Scope.values()) {
      String name =
          (scope == AdvisoryLocks.Scope.SESSION ? "advisory_lock" : "advisory_xact_lock") + suffix;
      registry.add(
          "pg_try_" + name,
          parameters,
          BOOL,
          VOLATILE,
          (context, arguments) ->
              context.getAdvisoryLocks().lock(createLock(arguments, isShared), scope, false));
      registry.add(
          "pg_" + name,
          parameters,
          VOID,
          VOLATILE,
          (context, arguments) -> {
            context.getAdvisoryLocks().lock(createLock(arguments, isShared), scope, true);
            return "";
          });
    }
  }

  private static AdvisoryLocks.Lock createLock(@Nullable Object[] arguments, boolean isShared) {
    long first = FunctionRegistry.<Long>getArgument(arguments, 0);
    boolean isPair = arguments.length == 2;
    long key =
        isPair
            ? first << Integer.SIZE
                | (FunctionRegistry.<Long>getArgument(arguments, 1) & Numbers.MAX_OID)
            : first;
    return new AdvisoryLocks.Lock(key, isPair, isShared);
  }

  private static @Nullable String getSetting(
      FunctionContext context, @Nullable Object[] arguments) {
    String name = FunctionRegistry.getArgument(arguments, 0);
    boolean isMissingAllowed = arguments.length > 1 && Objects.equals(arguments[1], true);
    String value = context.getSetting(name);
    if (value == null && !isMissingAllowed) {
      throw SettingErrors.createUnrecognized(name);
    }
    return value;
  }

  private static @Nullable String changeSetting(
      FunctionContext context, @Nullable Object[] arguments) {
    if (!(arguments[0] instanceof String name)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    context.changeSetting(
        name, Optional.ofNullable((String) arguments[1]), Objects.equals(arguments[2], true));
    return context.getSetting(name);
  }
}
