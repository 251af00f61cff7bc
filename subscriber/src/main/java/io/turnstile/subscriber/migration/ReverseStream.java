package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.subscriber.source.ConnectionString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** PostgreSQL's subscription to Turnstile, which keeps the way back open after a cutover. */
record ReverseStream(Migration migration, StateStore postgresStore, StateStore turnstileStore) {
  private static final Duration SLOT_RELEASE_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Enables the subscription. Its worker finds a row of a table without a key by comparing every
   * column, so a type without equality gets one by text, until the schema is dropped. That always
   * includes {@code json}, which a later table can have. Only a superuser can create an operator
   * class.
   */
  static final String ACTIVATION =
      """
      DO $body$DECLARE type_name regtype; BEGIN
        FOR type_name IN SELECT 'json'::regtype UNION
          SELECT CASE typcategory WHEN 'A' THEN typelem ELSE t.oid END FROM %2$s
          JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 JOIN pg_type t ON t.oid = atttypid
          WHERE c.relkind IN ('r', 'p') AND typtype = 'b'
            AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indisprimary OR indisreplident))
        LOOP
          BEGIN
            EXECUTE format('SELECT DISTINCT NULL::%%s', type_name);
          EXCEPTION WHEN undefined_function THEN
            CONTINUE WHEN current_setting('is_superuser') = 'off' OR (SELECT typtype <> 'b' FROM pg_type WHERE oid = type_name);
            EXECUTE format($ddl$
              CREATE FUNCTION %1$s.has_equal_text(%%1$s, %%1$s) RETURNS boolean LANGUAGE sql STABLE STRICT RETURN $1::text = $2::text;
              CREATE FUNCTION %1$s.hash_text(%%1$s) RETURNS int LANGUAGE sql STABLE STRICT RETURN hashtext($1::text);
              CREATE OPERATOR %1$s.= (FUNCTION = %1$s.has_equal_text, LEFTARG = %%1$s, RIGHTARG = %%1$s);
              CREATE OPERATOR CLASS %1$s.text_ops_%%2$s DEFAULT FOR TYPE %%1$s USING hash
                AS OPERATOR 1 %1$s.=, FUNCTION 1 %1$s.hash_text(%%1$s)$ddl$, type_name, type_name::oid);
          END;
        END LOOP;
      END$body$;
      ALTER SUBSCRIPTION %1$s ENABLE;"""
          .formatted(NAME, Server.USER_RELATIONS);

  /** Creates it disabled and without a slot. PostgreSQL connects, so most errors show now. */
  void prepare(ConnectionString turnstileAddress, List<String> tables) {
    turnstileStore.changeState(
        turnstileStore.getState().withReverseStream(true),
        formatIdentityChanges(tables)
            + "CREATE PUBLICATION %s FOR TABLE %s".formatted(NAME, String.join(", ", tables)));
    postgresStore.executeInState(
        "CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %1$s WITH (enabled = false, create_slot = false, copy_data = false)"
            .formatted(NAME, Identifiers.quoteLiteral(turnstileAddress.formatWithSecrets())));
  }

  /**
   * In an adapted schema, Turnstile's identity can lack columns by which PostgreSQL finds a row.
   */
  private String formatIdentityChanges(List<String> tables) {
    Map<String, Set<String>> requiredColumns = listIdentityColumns(migration.getPostgres());
    Map<String, Set<String>> sentColumns = listIdentityColumns(migration.getTurnstile());
    Set<String> fullTables =
        Set.copyOf(migration.getTurnstile().listRelations("c.relreplident = 'f'"));
    return tables.stream()
        .filter(table -> !fullTables.contains(table))
        .filter(
            table -> {
              Set<String> required = requiredColumns.get(table);
              return required == null
                  || !sentColumns.getOrDefault(table, Set.of()).containsAll(required);
            })
        .map(table -> "ALTER TABLE " + table + " REPLICA IDENTITY FULL;")
        .collect(Collectors.joining());
  }

  private static Map<String, Set<String>> listIdentityColumns(Server server) {
    return server
        .queryRows(
            """
            SELECT n.nspname, c.relname, attname FROM %s
            JOIN pg_index i ON indrelid = c.oid AND CASE relreplident WHEN 'i' THEN indisreplident
              WHEN 'n' THEN false ELSE indisprimary END
            JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (indkey)"""
                .formatted(Server.USER_RELATIONS))
        .stream()
        .collect(
            Collectors.groupingBy(
                Server::formatName, Collectors.mapping(row -> row.get(2), Collectors.toSet())));
  }

  /** Must follow the last change from PostgreSQL, and precede the application's first. */
  void createSlot() {
    migration
        .getTurnstile()
        .execute(
            "SELECT pg_create_logical_replication_slot('%s', 'pgoutput') FROM %s"
                .formatted(NAME, turnstileStore.formatCurrentRow()));
  }

  /** Removes whatever exists of it. */
  void remove() {
    if (migration.hasSubscription(migration.getPostgres())) {
      postgresStore.executeInState(
          "ALTER SUBSCRIPTION %s DISABLE; ALTER SUBSCRIPTION %<s SET (slot_name = NONE); DROP SUBSCRIPTION %<s"
              .formatted(NAME));
    }
    if (turnstileStore.getState().hasReverseStream()) {
      if (!Migration.waitUntil(Deadline.startTimeout(SLOT_RELEASE_TIMEOUT), this::tryDropSlot)) {
        throw new MigrationException("slot " + NAME + " of Turnstile is still in use");
      }
      turnstileStore.changeState(
          turnstileStore.getState().withReverseStream(false), "DROP PUBLICATION IF EXISTS " + NAME);
    }
  }

  /** Turnstile releases the slot shortly after PostgreSQL's worker has ended. */
  private boolean tryDropSlot() {
    try {
      migration
          .getTurnstile()
          .execute(
              "SELECT pg_drop_replication_slot('%s') FROM %s"
                  .formatted(NAME, turnstileStore.formatCurrentRow()));
      return true;
    } catch (SqlException e) {
      if (e.getState() != SqlState.UNDEFINED_OBJECT && e.getState() != SqlState.OBJECT_IN_USE) {
        throw e;
      }
      return e.getState() == SqlState.UNDEFINED_OBJECT;
    }
  }
}
