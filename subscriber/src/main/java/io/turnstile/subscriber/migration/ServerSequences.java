package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes {@code nextval} fail on the side that rejects writes, which would otherwise return the
 * values of the other side. A <em>closed</em> sequence is at its limit. The transaction that closes
 * it saves its state in the same server, and the one that lets a side write opens its sequences, so
 * no interruption leaves a sequence open on both sides.
 *
 * <p>{@code ALTER SEQUENCE} precedes each {@code setval}: it discards the values that sessions and
 * nodes have cached, and makes PostgreSQL's {@code setval} part of the transaction.
 */
record ServerSequences(Server server) {
  private static final String SAVED_STATES = NAME + ".sequences";
  static final String REMOVAL_STATEMENT = "DROP TABLE IF EXISTS " + SAVED_STATES + ";";
  private static final int SEQUENCES_PER_QUERY = 200;

  /** Has the parameters of {@link #CLOSING}, after the schema's name and the sequence's. */
  static final String SEQUENCE_QUERY =
      """
      SELECT n.nspname, c.relname, seqincrement,
        CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS seqlimit, seqcycle
      FROM %s JOIN pg_sequence ON seqrelid = c.oid ORDER BY 1, 2"""
          .formatted(Server.USER_RELATIONS);

  /**
   * A template for Java's and for PostgreSQL's {@code format}. Its parameters are the quoted name,
   * that as a literal, the increment, the limit, {@code t} for {@code CYCLE}, and the clause that
   * replaces a saved state. The first statement keeps the increment, and excludes other sessions'
   * values until the commit.
   */
  static final String CLOSING =
      """
      ALTER SEQUENCE %1$s INCREMENT BY %3$s NO CYCLE;
      INSERT INTO SAVED_STATES SELECT %2$s, last_value, is_called, '%5$s'::boolean FROM %1$s
      WHERE last_value <> %4$s OR NOT is_called OR '%5$s'::boolean %6$s;
      SELECT setval(%2$s, %4$s, true);"""
          .replace("SAVED_STATES", SAVED_STATES);

  /** 0.4.0 has no last column. */
  private static final String TURNSTILE_PREPARATION =
      """
      CREATE TABLE IF NOT EXISTS %s (name text PRIMARY KEY, last_value bigint, is_called boolean);
      ALTER TABLE %<s ADD COLUMN IF NOT EXISTS has_cycle boolean DEFAULT false;"""
          .formatted(SAVED_STATES);

  /**
   * A table would reach the subscribers of {@code FOR ALL TABLES}, so each row is the comment of an
   * empty type, behind a view in which an insertion replaces the row with its name. That replaces
   * the table of 0.4.0.
   */
  private static final String POSTGRES_PREPARATION =
      """
      DO $preparation$BEGIN
        IF (SELECT relkind FROM pg_class WHERE oid = to_regclass('%1$s')) = 'v' THEN RETURN; END IF;
        ALTER TABLE IF EXISTS %1$s RENAME TO old_sequences;
        CREATE VIEW %1$s AS SELECT saved.* FROM (
            SELECT obj_description(oid, 'pg_type') AS comment FROM pg_type
            WHERE typnamespace = '%2$s'::regnamespace AND typtype = 'e' OFFSET 0) comments,
          json_to_record(comment::json) saved (name text, last_value bigint, is_called boolean, has_cycle boolean);
        CREATE FUNCTION %2$s.store_sequence() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
        DECLARE type_name text := '%2$s.sequence_' || left(encode(sha256(convert_to(coalesce(NEW.name, OLD.name), 'UTF8')), 'hex'), 32);
        BEGIN
          IF TG_OP = 'DELETE' THEN EXECUTE 'DROP TYPE ' || type_name; RETURN OLD; END IF;
          IF to_regtype(type_name) IS NULL THEN EXECUTE 'CREATE TYPE ' || type_name || ' AS ENUM ()';
          ELSE NEW.has_cycle := NEW.has_cycle OR (obj_description(to_regtype(type_name), 'pg_type')::json ->> 'has_cycle')::boolean;
          END IF;
          EXECUTE 'COMMENT ON TYPE ' || type_name || ' IS ' || quote_literal(row_to_json(NEW));
          RETURN NEW;
        END$$;
        CREATE TRIGGER store_sequence INSTEAD OF INSERT OR DELETE ON %1$s
          FOR EACH ROW EXECUTE FUNCTION %2$s.store_sequence();
        IF to_regclass('%2$s.old_sequences') IS NOT NULL THEN
          INSERT INTO %1$s SELECT *, false FROM %2$s.old_sequences;
          DROP TABLE %2$s.old_sequences;
        END IF;
      END$preparation$;"""
          .formatted(SAVED_STATES, NAME);

  /** {@code isCalled} is a boolean as the server has printed it. */
  record State(String lastValue, String isCalled) {}

  /** Returns the statements that must precede those of {@link #formatClosings}. */
  String formatPreparation() {
    return server.isTurnstile() ? TURNSTILE_PREPARATION : POSTGRES_PREPARATION;
  }

  /** Returns the statements of one transaction for each open sequence among {@code names}. */
  List<String> formatClosings(Collection<String> names) {
    Map<String, State> states = readLiveStates();
    Set<String> selectedNames = Set.copyOf(names);
    String conflictClause =
        server.isTurnstile()
            ? "ON CONFLICT (name) DO UPDATE SET last_value = excluded.last_value, is_called = excluded.is_called"
            : "";
    List<String> closings = new ArrayList<>();
    for (List<String> row : server.queryRows(SEQUENCE_QUERY)) {
      String name = Server.formatName(row);
      boolean isClosed =
          row.get(4).equals("f") && new State(row.get(3), "t").equals(states.get(name));
      if (selectedNames.contains(name) && !isClosed) {
        closings.add(
            CLOSING.formatted(
                name,
                Identifiers.quoteLiteral(name),
                row.get(2),
                row.get(3),
                row.get(4),
                conflictClause));
      }
    }
    return closings;
  }

  /** Closes the open sequences among {@code names} in one transaction. */
  void closeSequences(StateStore store, Collection<String> names) {
    List<String> closings = formatClosings(names);
    if (!closings.isEmpty()) {
      store.executeInState(formatPreparation() + String.join("", closings));
    }
  }

  /** Returns each sequence's state by name; for a closed one, the state that it had before. */
  Map<String, State> readStates() {
    Map<String, State> states = readLiveStates();
    readSavedStates().forEach(states::replace);
    return states;
  }

  /** Returns statements that open the sequences of {@code newStates}, and only these. */
  String formatOpening(Map<String, State> newStates) {
    var script = new StringBuilder(formatPreparation());
    Set<String> cyclingNames =
        server.hasRows(
                "pg_attribute WHERE attrelid = to_regclass('%s') AND attname = 'has_cycle'"
                    .formatted(SAVED_STATES))
            ? Set.copyOf(
                server.queryColumn("SELECT name FROM " + SAVED_STATES + " WHERE has_cycle"))
            : Set.of();
    newStates.forEach(
        (name, state) ->
            script.append(
                "ALTER SEQUENCE %s RESTART%s; %s"
                    .formatted(
                        name,
                        cyclingNames.contains(name) ? " CYCLE" : "",
                        formatAssignment(name, state))));
    if (!newStates.isEmpty()) {
      script.append(
          newStates.keySet().stream()
              .map(Identifiers::quoteLiteral)
              .collect(
                  Collectors.joining(
                      ", ", "DELETE FROM " + SAVED_STATES + " WHERE name IN (", ");")));
    }
    return script.toString();
  }

  /** Returns statements that give every closed sequence its saved state. */
  String formatReopening() {
    Map<String, State> states = readSavedStates();
    states.keySet().retainAll(Set.copyOf(server.listSequences()));
    return formatOpening(states);
  }

  private static String formatAssignment(String name, State state) {
    return "SELECT setval(%s, %s, '%s');"
        .formatted(Identifiers.quoteLiteral(name), state.lastValue, state.isCalled);
  }

  private Map<String, State> readSavedStates() {
    return server.hasRelation(SAVED_STATES)
        ? queryStates("SELECT name, last_value, is_called FROM " + SAVED_STATES)
        : new LinkedHashMap<>();
  }

  private Map<String, State> readLiveStates() {
    List<String> names = server.listSequences();
    Map<String, State> states = new LinkedHashMap<>();
    for (int start = 0; start < names.size(); start += SEQUENCES_PER_QUERY) {
      states.putAll(
          queryStates(
              names.subList(start, Math.min(names.size(), start + SEQUENCES_PER_QUERY)).stream()
                  .map(
                      name ->
                          "SELECT %s, last_value, is_called FROM %s;"
                              .formatted(Identifiers.quoteLiteral(name), name))
                  .collect(Collectors.joining())));
    }
    return states;
  }

  private Map<String, State> queryStates(String sql) {
    Map<String, State> states = new LinkedHashMap<>();
    server.queryRows(sql).forEach(row -> states.put(row.get(0), new State(row.get(1), row.get(2))));
    return states;
  }
}
