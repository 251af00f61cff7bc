package io.turnstile.subscriber.migration;

import io.turnstile.sql.SqlException;
import io.turnstile.subscriber.source.Connector;
import io.turnstile.subscriber.source.SqlConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Finds what would stop a migration. It creates the schema in a transaction of Turnstile, so it
 * needs no list of supported features.
 */
public final class MigrationCheck {
  private static final int MIN_SERVER_VERSION = 140_000;

  private final Migration migration;
  private final Server postgres;
  private final Server turnstile;
  private final List<String> problems = new ArrayList<>();

  public MigrationCheck(Migration migration) {
    this.migration = migration;
    postgres = migration.getPostgres();
    turnstile = migration.getTurnstile();
  }

  /** Prints the findings, and fails if there is a problem. Changes nothing. */
  public void checkMigration() {
    prepareTables(false);
    migration.printLine("Ready for 'turnstile migrate start'.");
  }

  /**
   * Like {@link #checkMigration}, and returns the tables. If {@code shouldCommit} and there is no
   * problem, they then exist in Turnstile, empty and read-only.
   */
  Set<String> prepareTables(boolean shouldCommit) {
    Set<String> tables = postgres.listColumnsByTable().keySet();
    if (tables.isEmpty()) {
      throw new MigrationException("the database of --source has no table");
    }
    checkSource();
    try (SqlConnection session = turnstile.getConnector().connect(Connector.LONG_TIMEOUT)) {
      boolean hasTables =
          turnstile.listColumnsByTable().keySet().stream().anyMatch(tables::contains);
      session.execute("BEGIN");
      if (hasTables) {
        checkExistingTables(session, tables);
      } else {
        createSchema(session);
      }
      problems.forEach(problem -> migration.printLine("Problem: " + problem));
      if (!problems.isEmpty()) {
        throw new MigrationException(
            "problemCount=" + problems.size() + "; neither database was changed");
      }
      if (shouldCommit) {
        session.execute(Migration.formatAccessChange(tables, "READ ONLY") + "COMMIT");
      }
    }
    return tables;
  }

  private void createSchema(SqlConnection session) {
    List<SchemaDump.Refusal> refusals =
        SchemaDump.read(postgres.getConnector().getAddress()).createObjects(session);
    for (SchemaDump.Refusal refusal : refusals) {
      problems.add(
          refusal.objectName()
              + ": "
              + refusal.reason()
              + (refusal.isConsequence() ? " (after an earlier problem)" : ""));
    }
  }

  /** The operator has adapted the schema, or an interrupted command has created it. */
  private void checkExistingTables(SqlConnection session, Set<String> tables) {
    migration.printLine(
        "Notice: Turnstile has tables of the source, so its schema is kept as it is");
    problems.addAll(postgres.listObjectsMissingFrom(turnstile));
    turnstile.listColumnsByTable().keySet().stream()
        .filter(tables::contains)
        .filter(table -> !session.queryRows("SELECT 1 FROM " + table + " LIMIT 1").isEmpty())
        .forEach(table -> problems.add("table " + table + " is not empty in Turnstile"));
  }

  private void checkSource() {
    String version = postgres.queryValue("SHOW server_version_num");
    if (Integer.parseInt(version) < MIN_SERVER_VERSION) {
      throw new MigrationException(
          "PostgreSQL has server_version_num="
              + version
              + "; expected at least "
              + MIN_SERVER_VERSION);
    }
    addProblemIf(
        "current_setting('wal_level') <> 'logical'",
        "set wal_level = logical in PostgreSQL, and restart it");
    addProblemIf(
        "current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) < 2",
        "max_replication_slots leaves fewer than 2 free slots");
    addProblemIf(
        "current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication) < 2",
        "max_wal_senders leaves fewer than 2 free senders");
    if (PostgresFence.isClosed(postgres)) {
      problems.add("this database has already moved to a Turnstile cluster");
    }
    addProblemIf("pg_is_in_recovery()", "the source is a standby");
    addProblemIf(
        "NOT has_database_privilege(current_database(), 'CREATE')",
        "the user lacks the privilege CREATE on the database");
    addProblemIf("EXISTS (SELECT FROM pg_largeobject_metadata)", "large objects are not copied");
    try {
      postgres.getConnector().connectForReplication(Connector.LONG_TIMEOUT).close();
    } catch (SqlException e) {
      problems.add("a replication connection fails: " + e.getMessage());
    }
    checkSourceTables();
    printNotices();
  }

  private void checkSourceTables() {
    addTableProblems(
        """
        (c.relkind = 'r' OR NOT c.relispartition) AND c.relreplident <> 'f' AND NOT EXISTS (
          SELECT FROM pg_index i WHERE i.indrelid = c.oid AND i.indimmediate AND CASE c.relreplident
            WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END
            AND NOT EXISTS (
              SELECT FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attgenerated <> ''
                AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1])))""",
        "needs a primary key without generated columns, or REPLICA IDENTITY FULL; its updates cannot otherwise be replicated");
    addTableProblems(
        """
        current_setting('server_version_num')::int >= 180000 AND c.relreplident = 'f'
          AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped)""",
        "has a generated column, so it needs a primary key or an index instead of REPLICA IDENTITY FULL; PostgreSQL would reject its updates");
    addTableProblems("c.relpersistence = 'u'", "is unlogged, so its changes cannot be read");
    addTableProblems("NOT pg_has_role(c.relowner, 'USAGE')", "belongs to another user");
    postgres
        .listRelations("c.relkind = 'S' AND NOT pg_has_role(c.relowner, 'USAGE')")
        .forEach(sequence -> problems.add("sequence " + sequence + " belongs to another user"));
  }

  private void printNotices() {
    String collation =
        postgres.queryValue(
            "SELECT datcollate FROM pg_database WHERE datname = current_database()");
    if (!collation.matches("(?i)C|POSIX|C\\.UTF-?8")) {
      migration.printLine(
          "Notice: PostgreSQL sorts text by " + collation + ", and Turnstile by code point");
    }
    new SessionDefaults(migration).printNotices();
    CutoverCheck.listOtherSubscriptions(postgres)
        .forEach(
            name ->
                migration.printLine(
                    "Notice: disable PostgreSQL's subscription " + name + " before the cutover"));
    if (!postgres.listRelations("c.relacl IS NOT NULL").isEmpty()) {
      migration.printLine("Notice: roles, owners and privileges are not copied");
    }
  }

  private void addProblemIf(String condition, String problem) {
    if (postgres.queryValue("SELECT " + condition).equals("t")) {
      problems.add(problem);
    }
  }

  private void addTableProblems(String condition, String problem) {
    postgres
        .listRelations("c.relkind IN ('r', 'p') AND " + condition)
        .forEach(table -> problems.add("table " + table + " " + problem));
  }
}
