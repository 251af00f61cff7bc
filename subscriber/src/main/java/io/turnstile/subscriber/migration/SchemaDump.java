package io.turnstile.subscriber.migration;

import io.turnstile.sql.SqlException;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.SqlConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The schema as {@code pg_dump} writes it, and what Turnstile answers to each of its objects. */
final class SchemaDump {
  /** {@code isConsequence} if the object only lacks another that was refused. */
  record Refusal(String objectName, String reason, boolean isConsequence) {}

  private record Entry(String objectName, String sql) {}

  private static final Pattern HEADER =
      Pattern.compile(
          "^--\\n-- Name: (.*); Type: (.*); Schema: (.*); Owner: .*\\n--\\n", Pattern.MULTILINE);
  private static final Pattern PSQL_COMMAND =
      Pattern.compile("^\\\\(un)?restrict \\w+$", Pattern.MULTILINE);

  /** Its name, and its columns and checks, of which each begins a line. */
  private static final Pattern TABLE =
      Pattern.compile("\\s*CREATE (?:\\w+ )?TABLE ([^\\n]+) \\(\\n    (.*?)\\n\\)", Pattern.DOTALL);

  private static final Set<String> UNDEFINED_OBJECT_STATES =
      Set.of("42P01", "42703", "42704", "3F000");

  private final List<Entry> entries = new ArrayList<>();

  private SchemaDump(String script) {
    Matcher header = HEADER.matcher(script);
    String objectName = "The dump's settings";
    int start = 0;
    for (; header.find(); start = header.end()) {
      entries.add(new Entry(objectName, script.substring(start, header.start())));
      objectName =
          header.group(2)
              + " "
              + (header.group(3).equals("-") ? "" : header.group(3) + ".")
              + header.group(1);
    }
    entries.add(new Entry(objectName, script.substring(start)));
  }

  static SchemaDump read(ConnectionString source) {
    try {
      String script =
          PostgresPrograms.runProgram(
              source,
              "pg_dump",
              "--schema-only",
              "--no-owner",
              "--no-privileges",
              "--no-publications",
              "--no-subscriptions",
              "--no-tablespaces",
              "--encoding=UTF8",
              "--exclude-schema=" + Migration.NAME);
      return new SchemaDump(PSQL_COMMAND.matcher(script).replaceAll(""));
    } catch (IOException e) {
      throw new MigrationException(
          "cannot run pg_dump, which must be in PATH and at least as new as the source: "
              + e.getMessage());
    }
  }

  /** Creates what Turnstile accepts, in the open transaction of {@code target}. */
  List<Refusal> createObjects(SqlConnection target) {
    List<Refusal> refusals = new ArrayList<>();
    for (Entry entry : entries) {
      tryExecute(target, entry.sql)
          .ifPresent(
              error -> {
                List<Refusal> parts = createTableByParts(target, entry);
                if (parts.stream().noneMatch(part -> part.reason.equals(getReason(error)))) {
                  refusals.add(createRefusal(entry.objectName, error, !refusals.isEmpty()));
                }
                refusals.addAll(parts);
              });
    }
    return refusals;
  }

  /** An error names one problem. This finds the others, and lets the table's indexes be tried. */
  private static List<Refusal> createTableByParts(SqlConnection target, Entry entry) {
    Matcher table = TABLE.matcher(entry.sql);
    List<Refusal> refusals = new ArrayList<>();
    if (table.lookingAt()
        && tryExecute(target, "CREATE TABLE %s (%s int)".formatted(table.group(1), Migration.NAME))
            .isEmpty()) {
      for (String part : table.group(2).split(",\n    ", -1)) {
        tryExecute(target, "ALTER TABLE " + table.group(1) + " ADD " + part)
            .map(
                error ->
                    createRefusal(
                        entry.objectName + " (" + part.replaceAll("\\s+", " ") + ")",
                        error,
                        !refusals.isEmpty() && part.startsWith("CONSTRAINT ")))
            .ifPresent(refusals::add);
      }
    }
    return refusals;
  }

  private static Refusal createRefusal(
      String objectName, SqlException error, boolean canBeConsequence) {
    return new Refusal(
        objectName,
        getReason(error),
        canBeConsequence && UNDEFINED_OBJECT_STATES.contains(error.getState().getCode()));
  }

  private static String getReason(SqlException error) {
    return error.getMessage().replaceFirst("^Turnstile: ", "");
  }

  private static Optional<SqlException> tryExecute(SqlConnection target, String sql) {
    target.execute("SAVEPOINT entry");
    try {
      target.execute(sql + "\n;RELEASE entry");
      return Optional.empty();
    } catch (SqlException e) {
      if (Migration.isTransient(e)) {
        throw e;
      }
      target.execute("ROLLBACK TO entry; RELEASE entry");
      return Optional.of(e);
    }
  }
}
