package io.turnstile.subscriber.migration;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.Identifiers;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The settings of PostgreSQL's new sessions that change what a statement means. Turnstile has such
 * defaults only for a role, so each role that can log in gets them.
 */
final class SessionDefaults {
  /** Matches the values with which Turnstile behaves the same without the setting. */
  private static final Map<String, String> DEFAULT_PATTERNS =
      Map.of(
          "timezone", "(Etc/)?(UTC|UCT|GMT|Universal|Zulu)",
          "search_path", "\"\\$user\", ?public",
          "intervalstyle", "postgres",
          "datestyle", "ISO, ?MDY",
          "bytea_output", "hex");

  /** The more specific rows come last. A row without a role applies to all. */
  private static final String STORED_SETTINGS_QUERY =
      """
      SELECT coalesce(rolname, ''), unnest(setconfig) FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY setrole, setdatabase""";

  private final Migration migration;
  private final Map<String, String> sessionValues = new TreeMap<>();
  private final List<List<String>> storedSettings;

  SessionDefaults(Migration migration) {
    this.migration = migration;
    storedSettings = migration.getPostgres().queryRows(STORED_SETTINGS_QUERY);
    // A setting of the command's own user hides the configured one in pg_settings.
    if (migration.getPostgres().queryValue("SHOW is_superuser").equals("on")) {
      migration
          .getPostgres()
          .queryColumn(
              "SELECT name || '=' || setting FROM pg_file_settings WHERE applied ORDER BY seqno")
          .forEach(assignment -> putSetting(sessionValues, assignment));
    }
    try {
      // The driver replaces the server's time zone in each of its sessions.
      PostgresPrograms.runProgram(
              migration.getPostgres().getConnector().getAddress(),
              "psql",
              "--no-psqlrc",
              "--no-align",
              "--tuples-only",
              "--command=SELECT name || '=' || setting FROM pg_catalog.pg_settings WHERE source NOT IN ('user', 'database user', 'client')")
          .lines()
          .forEach(line -> putSetting(sessionValues, line));
    } catch (IOException | MigrationException e) {
      migration.printLine(
          "Notice: the time zone of PostgreSQL's configuration is not copied, because psql has failed: "
              + e.getMessage());
    }
  }

  private static void putSetting(Map<String, String> values, String assignment) {
    String[] parts = assignment.split("=", 2);
    String name = parts[0].toLowerCase(Locale.ROOT);
    if (DEFAULT_PATTERNS.containsKey(name)) {
      values.put(name, parts[1]);
    }
  }

  /** Returns the settings in which a session of {@code roleName} differs from Turnstile's. */
  private Map<String, String> listDifferences(String roleName) {
    Map<String, String> values = new TreeMap<>(sessionValues);
    storedSettings.stream()
        .filter(row -> row.get(0).isEmpty() || row.get(0).equals(roleName))
        .forEach(row -> putSetting(values, row.get(1)));
    DEFAULT_PATTERNS.forEach(
        (name, pattern) ->
            values.computeIfPresent(
                name, (_, value) -> value.matches("(?i)" + pattern) ? null : value));
    return values;
  }

  void printNotices() {
    listDifferences("")
        .forEach(
            (name, value) ->
                migration.printLine(
                    "Notice: PostgreSQL's sessions have %s = %s. A role that is created in Turnstile after the cutover needs ALTER ROLE ... SET for it, and a user of the users file must set it at connect."
                        .formatted(name, value)));
  }

  /**
   * Keeps a setting that a role has in Turnstile. If the cluster has another application's tables,
   * it changes only the roles that PostgreSQL has too.
   */
  void copyToRoles(StateStore store) {
    Server postgres = migration.getPostgres();
    Server turnstile = migration.getTurnstile();
    boolean isShared =
        !postgres
            .listColumnsByTable()
            .keySet()
            .containsAll(turnstile.listColumnsByTable().keySet());
    Set<String> sourceRoles = Set.copyOf(postgres.queryColumn("SELECT rolname FROM pg_roles"));
    for (String role : turnstile.queryColumn("SELECT rolname FROM pg_roles WHERE rolcanlogin")) {
      Map<String, String> differences = listDifferences(role);
      if (differences.isEmpty()) {
        continue;
      }
      Map<String, String> ownValues = new TreeMap<>();
      turnstile
          .queryColumn(
              "SELECT unnest(setconfig) FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole WHERE rolname = "
                  + Identifiers.quoteLiteral(role))
          .forEach(assignment -> putSetting(ownValues, assignment));
      differences.keySet().removeAll(ownValues.keySet());
      differences.forEach(
          (name, value) -> {
            String statement =
                "ALTER ROLE %s SET %s = %s"
                    .formatted(Identifiers.quote(role), name, formatValue(name, value));
            if (isShared && !sourceRoles.contains(role)) {
              migration.printLine("Notice: if the application uses that role, run " + statement);
            } else {
              copySetting(store, statement);
            }
          });
    }
  }

  private void copySetting(StateStore store, String statement) {
    try {
      store.executeInState(statement);
      migration.printLine("Copied a default of PostgreSQL: " + statement);
    } catch (SqlException e) {
      if (Migration.isTransient(e)) {
        throw e;
      }
      migration.printLine("Notice: " + statement + " has failed: " + e.getMessage());
    }
  }

  private static String formatValue(String name, String value) {
    List<String> items =
        name.equals("search_path")
            ? Identifiers.parseList(value).orElse(List.of())
            : List.of(value);
    return items.isEmpty()
        ? "''"
        : items.stream().map(Identifiers::quoteLiteral).collect(Collectors.joining(", "));
  }
}
