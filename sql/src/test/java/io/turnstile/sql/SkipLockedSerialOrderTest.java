package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interleaves two generated transactions that each read with {@code SKIP LOCKED} and then write.
 * The committed ones must have the results of a serial order in which only locked rows are hidden.
 * The same queries without a locking clause give those results.
 */
final class SkipLockedSerialOrderTest {
  private static final int CASE_COUNT = Integer.getInteger("turnstile.test.caseCount", 250);
  private static final int ROW_COUNT = 10;
  private static final String COLUMNS = "id, hall, priority, holder, note";

  private static final List<String> SOURCES =
      List.of(
          "seat",
          "seat",
          "seat JOIN hall ON hall_id = hall",
          "hall JOIN seat ON hall_id = hall AND is_open",
          "generate_series(0, 99) g JOIN seat ON id = g");

  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "holder = 'buyer'",
          "holder = current_user",
          "holder = current_role AND hall = 1",
          "holder <> session_user",
          "hall = 1",
          "hall IN (0, 2)",
          "hall = 0 OR id = 31",
          "id BETWEEN 15 AND 70 AND priority > 0",
          "now() + priority * interval '1 day' > now() + interval '1 hour'",
          "length(current_schema()) + priority > 6",
          "length(current_setting('application_name')) < priority",
          "holder = (SELECT 'buyer')");

  private static final List<String> ORDERS =
      List.of(
          "",
          "ORDER BY id",
          "ORDER BY id",
          "ORDER BY id DESC",
          "ORDER BY hall, id",
          "ORDER BY priority DESC, id",
          "ORDER BY holder = current_user, -id");

  @AutoClose private final TestDatabase database = new TestDatabase();
  @AutoClose private final TestSession firstSession = new TestSession(database);
  @AutoClose private final TestSession secondSession = new TestSession(database);
  private final List<String> history = new ArrayList<>();

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void committedResultsHideOnlyLockedRows(long seed) {
    execute(
        """
        CREATE TABLE seat (id int PRIMARY KEY, hall int, priority int, holder text, note int);
        CREATE INDEX ON seat (hall);
        CREATE TABLE hall (hall_id int PRIMARY KEY, is_open boolean);
        INSERT INTO hall VALUES (0, true), (1, true), (2, false);
        CREATE ROLE buyer;
        GRANT ALL ON seat, hall TO buyer
        """);
    var random = new Random(seed);
    int doubleCommitCount = 0;
    for (int caseIndex = 0; caseIndex < CASE_COUNT; caseIndex++) {
      doubleCommitCount += runCase(random) == 2 ? 1 : 0;
    }
    assertThat(doubleCommitCount).isGreaterThan(CASE_COUNT / 3);
  }

  /** Returns how many transactions have committed. */
  private int runCase(Random random) {
    String reset =
        IntStream.range(1, ROW_COUNT)
            .mapToObj(index -> createRow(random, 10 * index))
            .collect(Collectors.joining(", ", "DELETE FROM seat; INSERT INTO seat VALUES ", ""));
    execute(reset);
    history.clear();
    history.add(reset);
    var first = new Client(firstSession, random, 1);
    var second = new Client(secondSession, random, 2);
    while (!first.statements.isEmpty() || !second.statements.isEmpty()) {
      if (second.statements.isEmpty() || (!first.statements.isEmpty() && random.nextBoolean())) {
        first.runNextStatement(second);
      } else {
        second.runNextStatement(first);
      }
    }
    List<Client> committed =
        List.of(first, second).stream().filter(client -> client.hasCommitted).toList();
    assertThat(isSerialOrder(reset, committed) || isSerialOrder(reset, committed.reversed()))
        .as(() -> String.join("\n", history))
        .isTrue();
    return committed.size();
  }

  private boolean isSerialOrder(String reset, List<Client> order) {
    execute("BEGIN; " + reset);
    boolean isMatch = order.stream().allMatch(Client::replay);
    execute("ROLLBACK");
    return isMatch;
  }

  private Outcome execute(String text) {
    Outcome outcome = firstSession.execute(text);
    assertThat(outcome.sqlState()).as(text).isEmpty();
    return outcome;
  }

  private static String createRow(Random random, int id) {
    return "(%d, %d, %d, '%s', 0)"
        .formatted(
            id,
            random.nextInt(3),
            random.nextInt(3),
            choose(random, List.of("buyer", "turnstile")));
  }

  private static String choose(Random random, List<String> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static List<String> listRows(Outcome outcome) {
    String rows = outcome.formatRows();
    return rows.isEmpty() ? List.of() : List.of(rows.split(";"));
  }

  private static int parseId(String row) {
    return Integer.parseInt(row.split("\\D", 2)[0]);
  }

  private final class Client {
    private final TestSession session;
    private final int number;
    private final String setRole;
    private final String query;
    private final String order;
    private final int limit;
    private final String write;
    private final int writtenId;
    private final Deque<String> statements = new ArrayDeque<>();
    private final List<String> fetchedRows = new ArrayList<>();

    /** The rows that it has locked, until it ends. */
    private final Set<Integer> lockedIds = new HashSet<>();

    /** The rows that the other client had locked during one of the fetches. */
    private final Set<Integer> skippableIds = new HashSet<>();

    private boolean hasSeenEnd;
    private boolean hasCommitted;

    Client(TestSession session, Random random, int number) {
      this.session = session;
      this.number = number;
      setRole = "SET LOCAL ROLE " + choose(random, List.of("buyer", "buyer", "NONE"));
      query =
          "SELECT %s FROM %s WHERE (%s)"
              .formatted(COLUMNS, choose(random, SOURCES), choose(random, CONDITIONS));
      order = choose(random, ORDERS);
      limit = random.nextBoolean() ? 100 : random.nextInt(1, 4);
      boolean isInsert = random.nextInt(3) == 0;
      writtenId =
          isInsert ? 10 * random.nextInt(ROW_COUNT) + number : 10 * random.nextInt(1, ROW_COUNT);
      write =
          isInsert
              ? "INSERT INTO seat VALUES " + createRow(random, writtenId)
              : "UPDATE seat SET %s WHERE id = %d"
                  .formatted(
                      choose(
                          random,
                          List.of("note = 1", "holder = 'buyer'", "hall = 1", "priority = 2")),
                      writtenId);
      // One thread runs both clients, so a wait can only end in a timeout.
      statements.add("BEGIN; SET LOCAL lock_timeout = '20ms'; " + setRole);
      statements.add(
          "DECLARE seats CURSOR FOR %s %s LIMIT %d FOR UPDATE OF seat SKIP LOCKED"
              .formatted(query, order, limit));
      int fetchSize = random.nextInt(1, 5);
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        statements.add("FETCH " + fetchSize + " FROM seats");
      }
      statements.add(write);
      statements.add("COMMIT");
    }

    void runNextStatement(Client other) {
      String statement = statements.removeFirst();
      Outcome outcome = session.tryExecute(statement);
      history.add(number + ": " + statement + " -> " + outcome.sqlState() + outcome.formatRows());
      if (!outcome.sqlState().isEmpty()) {
        assertThat(outcome.sqlState()).as(() -> String.join("\n", history)).isIn("40001", "55P03");
        session.execute("ROLLBACK");
        statements.clear();
        lockedIds.clear();
      } else if (statement.startsWith("FETCH")) {
        List<String> rows = listRows(outcome);
        fetchedRows.addAll(rows);
        rows.forEach(row -> lockedIds.add(parseId(row)));
        skippableIds.addAll(other.lockedIds);
        int fetchSize = parseId(statement.substring("FETCH ".length()));
        hasSeenEnd |= rows.size() < fetchSize && fetchedRows.size() < limit;
      } else if (statement.equals(write)) {
        lockedIds.add(writtenId);
      } else if (statement.equals("COMMIT")) {
        hasCommitted = true;
        lockedIds.clear();
      }
    }

    /** Runs it alone, and returns whether that explains its result. */
    boolean replay() {
      execute(setRole);
      List<String> visibleRows =
          listRows(execute(query + " " + order)).stream()
              .filter(row -> fetchedRows.contains(row) || !skippableIds.contains(parseId(row)))
              .toList();
      execute(write);
      execute("SET LOCAL ROLE NONE");
      if (!visibleRows.containsAll(fetchedRows)
          || (hasSeenEnd && visibleRows.size() != fetchedRows.size())) {
        return false;
      }
      return order.isEmpty() || visibleRows.subList(0, fetchedRows.size()).equals(fetchedRows);
    }
  }
}
