package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.parser.Identifiers;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Makes {@code nextval} fail on the side that rejects writes, which would otherwise return the
 * values of the other side. A <em>closed</em> sequence is at its limit. The transaction that closes
 * it saves its state in a table of the same server, and the one that lets a side write opens its
 * sequences, so no interruption leaves a sequence open on both sides.
 *
 * <p>{@code ALTER SEQUENCE} precedes each {@code setval}: it discards the values that sessions and
 * nodes have cached, and makes PostgreSQL's {@code setval} part of the transaction.
 */
record ServerSequences(Server server) {
  /** For Turnstile, where the schema has only the saved states. */
  static final String REMOVAL_STATEMENT = "DROP SCHEMA IF EXISTS " + NAME + " CASCADE;";

  private static final String SAVED_STATES = NAME + ".sequences";
  private static final int SEQUENCES_PER_QUERY = 200;

  /** {@code isCalled} is a boolean as the server has printed it. */
  record State(String lastValue, String isCalled) {}

  /** {@code name} is quoted. {@code limit} is the last value in the direction of the increment. */
  private record Sequence(String name, String increment, String limit) {
    State getClosedState() {
      return new State(limit, "t");
    }
  }

  /**
   * Returns the statements of one transaction for each open sequence among {@code names}. A
   * sequence with {@code CYCLE} has no limit, and stays open.
   */
  List<String> formatClosings(Collection<String> names) {
    Map<String, State> states = readLiveStates();
    return server
        .queryRows(
            """
            SELECT n.nspname, c.relname, seqincrement, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END
            FROM %s JOIN pg_sequence ON seqrelid = c.oid WHERE NOT seqcycle ORDER BY 1, 2"""
                .formatted(Server.USER_RELATIONS))
        .stream()
        .map(row -> new Sequence(Server.formatName(row), row.get(2), row.get(3)))
        .filter(sequence -> names.contains(sequence.name))
        .filter(sequence -> !sequence.getClosedState().equals(states.get(sequence.name)))
        .map(ServerSequences::formatClosing)
        .toList();
  }

  /**
   * The first statement keeps the increment, and excludes other sessions' values until the commit.
   */
  private static String formatClosing(Sequence sequence) {
    return """
        ALTER SEQUENCE %1$s INCREMENT BY %2$s;
        INSERT INTO %3$s SELECT %4$s, last_value, is_called FROM %1$s
        WHERE last_value <> %5$s OR NOT is_called
        ON CONFLICT (name) DO UPDATE SET last_value = excluded.last_value, is_called = excluded.is_called;"""
            .formatted(
                sequence.name,
                sequence.increment,
                SAVED_STATES,
                Identifiers.quoteLiteral(sequence.name),
                sequence.limit)
        + formatAssignment(sequence.name, sequence.getClosedState());
  }

  /** Returns the statements that must precede those of {@link #formatClosings}. */
  static String formatPreparation() {
    return "CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE IF NOT EXISTS %s (name text PRIMARY KEY, last_value bigint, is_called boolean);"
        .formatted(NAME, SAVED_STATES);
  }

  /** Closes the open sequences among {@code names} in one transaction. */
  void closeSequences(Collection<String> names) {
    List<String> closings = formatClosings(names);
    if (!closings.isEmpty()) {
      server.execute(formatPreparation() + String.join("", closings));
    }
  }

  /** Returns each sequence's state by name; for a closed one, the state that it had before. */
  Map<String, State> readStates() {
    Map<String, State> states = readLiveStates();
    readSavedStates().forEach(states::replace);
    return states;
  }

  /**
   * Returns statements for the deciding transaction. They give the sequences {@code newStates}, and
   * the other closed ones their saved states.
   */
  String formatOpening(Map<String, State> newStates) {
    Map<String, State> states = readSavedStates();
    states.keySet().retainAll(server.listSequences());
    states.putAll(newStates);
    return states.entrySet().stream()
            .map(
                entry ->
                    "ALTER SEQUENCE "
                        + entry.getKey()
                        + " RESTART;"
                        + formatAssignment(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining())
        + "DROP TABLE IF EXISTS %s;".formatted(SAVED_STATES);
  }

  private static String formatAssignment(String name, State state) {
    return "SELECT setval(%s, %s, '%s');"
        .formatted(Identifiers.quoteLiteral(name), state.lastValue, state.isCalled);
  }

  private Map<String, State> readSavedStates() {
    return server.queryValue("SELECT to_regclass('%s')".formatted(SAVED_STATES)).isEmpty()
        ? new LinkedHashMap<>()
        : queryStates("SELECT name, last_value, is_called FROM " + SAVED_STATES);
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
