package io.turnstile.sql.session;

import io.turnstile.log.RetentionSlot;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.sort.TemporaryFileLimit;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import io.turnstile.sql.type.TimeZones;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The known settings, their defaults and their valid values. */
final class SettingDefinitions {
  /**
   * A setting.
   *
   * @param isReported whether the client is told of each change
   * @param normalizer validates a value and returns the form that {@code SHOW} prints
   */
  record Definition(
      String name, String defaultValue, boolean isReported, UnaryOperator<String> normalizer) {}

  static final String MIN_LOGGED_DURATION = "log_min_duration_statement";
  static final String DISABLED = "-1";

  static final List<String> ISOLATION_LEVELS =
      List.of("serializable", "repeatable read", "read committed", "read uncommitted");

  private static final Pattern DURATION =
      Pattern.compile("\\s*([0-9]{1,12}(?:\\.[0-9]{1,9})?)\\s*(us|ms|s|min|h|d|)\\s*");
  private static final List<Map.Entry<String, Long>> UNIT_MILLIS =
      List.of(
          Map.entry("d", 86_400_000L),
          Map.entry("h", 3_600_000L),
          Map.entry("min", 60_000L),
          Map.entry("s", 1000L),
          Map.entry("ms", 1L));
  private static final Pattern HOUR_OFFSET =
      Pattern.compile("[+-]?[0-9]{1,2}(?:\\.(?:0|25|5|75))?");
  private static final Map<String, Definition> DEFINITIONS = new TreeMap<>();

  static {
    addConstant("server_version", SystemFunctions.SERVER_VERSION + " (Turnstile)", true);
    addConstant("server_version_num", "150000", false);
    addConstant("server_encoding", "UTF8", true);
    addConstant("integer_datetimes", "on", true);
    addConstant("in_hot_standby", "off", true);
    addConstant("is_superuser", "off", true);
    // Settings checks these two against the roles.
    add("session_authorization", "", true, value -> value);
    add("role", "none", false, value -> value);
    addConstant("max_index_keys", "32", false);
    addConstant("wal_level", "logical", false);
    addConstant(
        "max_replication_slots", Integer.toString(RetentionSlot.MAX_CONSUMER_SLOT_COUNT), false);
    addConstant("max_wal_senders", Integer.toString(RetentionSlot.MAX_CONSUMER_SLOT_COUNT), false);
    addConstant("wal_sender_timeout", ReplicationSlots.CONSUMER_TIMEOUT.toMinutes() + "min", false);
    // pg_recvlogical derives the permissions of its output from it.
    addConstant("data_directory_mode", "0700", false);
    addConstant("lc_collate", "C.UTF-8", false);
    addConstant("lc_ctype", "C.UTF-8", false);
    addConstant("max_identifier_length", "63", false);
    addSingleValued("DateStyle", "ISO, MDY", true, "iso|mdy|iso\\s*,\\s*(mdy|us)");
    add(
        "IntervalStyle",
        "postgres",
        true,
        value ->
            requireSupported(
                "IntervalStyle", value, "postgres|iso_8601", Strings.toLowerCase(value)));
    addSingleValued("standard_conforming_strings", "on", true, "on|true");
    addSingleValued("bytea_output", "hex", false, "hex");

    addDuration("idle_in_transaction_session_timeout");
    addSingleValued("default_tablespace", "", false, "");
    addSingleValued("default_table_access_method", "heap", false, "heap");
    addSingleValued("default_with_oids", "off", false, "off|false");
    addSingleValued("xmloption", "content", false, "content");
    addSingleValued("transaction_timeout", "0", false, "0");
    add("application_name", "", true, value -> value);
    add("TimeZone", "UTC", true, SettingDefinitions::normalizeTimeZone);
    add(
        "client_encoding",
        "UTF8",
        true,
        value ->
            value.equalsIgnoreCase("sql_ascii")
                ? "SQL_ASCII"
                : requireSupported("client_encoding", value, "'?(utf-?8|unicode)'?", "UTF8"));
    add(
        "extra_float_digits",
        "1",
        false,
        value -> requireSupported("extra_float_digits", value, "[123]", value));
    add(
        "search_path",
        "\"$user\", public",
        false,
        value -> {
          var _ = SearchPath.parse(value, "");
          return value;
        });
    addDuration("statement_timeout");
    addDuration("lock_timeout");
    addDuration("turnstile.idle_lock_timeout", "10s");
    addDuration("turnstile.max_staleness");
    addDuration("turnstile.connection_lifetime");
    // Finds the statements that wait or scan. It is off because their text can hold personal data;
    // turn it on where the log is as private as the tables. See journal/session-activity.md.
    add(
        MIN_LOGGED_DURATION,
        DISABLED,
        false,
        value -> value.equals(DISABLED) ? value : normalizeDuration(MIN_LOGGED_DURATION, value));
    addChoice(
        "client_min_messages",
        "notice",
        List.of(
            "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning",
            "error"));
    for (String prefix : List.of("", "default_")) {
      // Every level runs as serializable.
      addChoice(prefix + "transaction_isolation", "serializable", ISOLATION_LEVELS);
      addBoolean(prefix + "transaction_read_only", "off", !prefix.isEmpty());
      addBoolean(prefix + "transaction_deferrable", "off", false);
    }
    // These cannot change a result: commits are always durable, and the others are hints.
    addChoice(
        "synchronous_commit", "on", List.of("on", "off", "local", "remote_write", "remote_apply"));
    addBoolean("jit", "off", false);
    Stream.of(
            "bitmapscan",
            "hashagg",
            "hashjoin",
            "indexonlyscan",
            "indexscan",
            "material",
            "mergejoin",
            "nestloop",
            "seqscan",
            "sort")
        .forEach(method -> addBoolean("enable_" + method, "on", false));
    addBoolean("synchronize_seqscans", "on", false);
    addBoolean("escape_string_warning", "on", false);
    addChoice(
        "plan_cache_mode", "auto", List.of("auto", "force_generic_plan", "force_custom_plan"));
    addBoolean("row_security", "on", false);
    addBoolean("check_function_bodies", "on", false);
    add(
        TemporaryFileLimit.SETTING_NAME,
        TemporaryFileLimit.UNLIMITED,
        false,
        TemporaryFileLimit::normalizeValue);
    add("work_mem", "4MB", false, value -> value);
    add("maintenance_work_mem", "64MB", false, value -> value);
  }

  private SettingDefinitions() {}

  static Collection<Definition> getAll() {
    return DEFINITIONS.values();
  }

  static Optional<Definition> findByKey(String lowerCaseName) {
    return Optional.ofNullable(DEFINITIONS.get(lowerCaseName));
  }

  static long parseMillis(String name, String value) {
    Matcher matcher = DURATION.matcher(value);
    if (!matcher.matches()) {
      throw createInvalidValue(name, value).withHint("Use a duration such as 500ms, 30s or 5min.");
    }
    double millis =
        Double.parseDouble(matcher.group(1)) / (matcher.group(2).equals("us") ? 1000 : 1);
    for (Map.Entry<String, Long> unit : UNIT_MILLIS) {
      millis *= unit.getKey().equals(matcher.group(2)) ? unit.getValue().doubleValue() : 1;
    }
    if (millis > Integer.MAX_VALUE) {
      throw createInvalidValue(name, value).withHint("The maximum is " + Integer.MAX_VALUE + "ms.");
    }
    return Math.round(millis);
  }

  static SqlTimeZone parseTimeZone(String value, SqlTimeZone base) {
    return TimeZones.findByName(value, base)
        .orElseThrow(() -> createInvalidValue("TimeZone", value));
  }

  static String formatPosixZone(long minutesEast) {
    long minutes = Math.abs(minutesEast);
    String offset =
        "%02d".formatted(minutes / 60) + (minutes % 60 == 0 ? "" : ":%02d".formatted(minutes % 60));
    return minutesEast < 0 ? "<-" + offset + ">+" + offset : "<+" + offset + ">-" + offset;
  }

  /** A plain number counts hours east of UTC, unlike the POSIX form that replaces it. */
  private static String normalizeTimeZone(String value) {
    if (HOUR_OFFSET.matcher(value).matches()) {
      return formatPosixZone((long) (Double.parseDouble(value) * 60));
    }
    return value.equalsIgnoreCase("utc") ? "UTC" : value;
  }

  private static void addDuration(String name) {
    addDuration(name, "0");
  }

  private static void addDuration(String name, String defaultValue) {
    add(name, defaultValue, false, value -> normalizeDuration(name, value));
  }

  private static String normalizeDuration(String name, String value) {
    long millis = parseMillis(name, value);
    var unit =
        UNIT_MILLIS.stream()
            .filter(entry -> millis % entry.getValue() == 0)
            .findFirst()
            .orElseThrow();
    return millis == 0 ? "0" : millis / unit.getValue() + unit.getKey();
  }

  private static void addBoolean(String name, String defaultValue, boolean isReported) {
    add(
        name,
        defaultValue,
        isReported,
        value -> {
          try {
            return (Boolean) SqlType.BOOL.parseText(value, SqlTimeZone.UTC) ? "on" : "off";
          } catch (SqlException exception) {
            throw createInvalidValue(name, value).withHint("Use on or off.");
          }
        });
  }

  private static void addChoice(String name, String defaultValue, List<String> choices) {
    add(
        name,
        defaultValue,
        false,
        value -> {
          if (!choices.contains(Strings.toLowerCase(value))) {
            throw createInvalidValue(name, value)
                .withHint("Available values: " + String.join(", ", choices) + ".");
          }
          return Strings.toLowerCase(value);
        });
  }

  private static void addConstant(String name, String value, boolean isReported) {
    add(
        name,
        value,
        isReported,
        _ -> {
          throw new SqlException(
              SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
        });
  }

  private static void addSingleValued(
      String name, String onlyValue, boolean isReported, String spellings) {
    add(name, onlyValue, isReported, value -> requireSupported(name, value, spellings, onlyValue));
  }

  private static String requireSupported(
      String name, String value, String spellings, String normalizedValue) {
    if (!Strings.toLowerCase(value).matches(spellings)) {
      throw SqlException.createUnsupported(
          "the value \"" + value + "\" for parameter \"" + name + "\"");
    }
    return normalizedValue;
  }

  private static void add(
      String name, String defaultValue, boolean isReported, UnaryOperator<String> normalizer) {
    DEFINITIONS.put(
        Strings.toLowerCase(name), new Definition(name, defaultValue, isReported, normalizer));
  }

  private static SqlException createInvalidValue(String name, String value) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"" + name + "\": \"" + value + "\"");
  }
}
