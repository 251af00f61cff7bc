package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Autocommit writes with {@code SKIP LOCKED}, on a node that has not applied the last commit. */
final class SkipLockedLaggingNodeTest {
  private static final int CASE_COUNT = Integer.getInteger("turnstile.test.caseCount", 200);
  private static final int ROW_COUNT = 10;

  private static final List<String> SOURCES =
      List.of(
          "seat",
          "seat",
          "seat JOIN hall ON hall_id = hall AND is_open",
          "generate_series(0, 20) g JOIN seat ON id = g");

  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "price > 0",
          "price = 3",
          "hall = 1",
          "hall IN (0, 2) AND price < 2",
          "id = 4",
          "hall IN (SELECT hall_id FROM hall WHERE is_open)");

  private static final List<String> ORDERS =
      List.of(
          "",
          "ORDER BY id LIMIT 1",
          "ORDER BY id LIMIT 3",
          "ORDER BY id DESC LIMIT 2",
          "ORDER BY hall, id LIMIT 2",
          "ORDER BY price DESC, id LIMIT 2");

  @AutoClose private final TestDatabase database = new TestDatabase();
  @AutoClose private final TestSession buyer = new TestSession(database);
  private final TestTransactionManager manager = database.getTransactionManager();

  @BeforeEach
  void createSeats() {
    database.query("CREATE TABLE seat (id int PRIMARY KEY, hall int, price int)");
    database.query("CREATE INDEX ON seat (hall)");
    database.query("CREATE TABLE hall (hall_id int PRIMARY KEY, is_open boolean)");
    database.query("INSERT INTO hall VALUES (0, true), (1, true), (2, false)");
    database.query("INSERT INTO seat VALUES (1, 1, 0), (2, 1, 1)");
    database.query("SELECT FROM seat");
    manager.freezeLocalSnapshot();
    buyer.allowRetries();
  }

  @Test
  void writeNeedsAReadIndexOnlyBeforeFinalization() {
    String sale = createSale("SELECT id FROM seat ORDER BY id LIMIT 1");
    long readIndexCount = manager.getReadIndexCount();
    assertThat(buyer.execute(sale).formatRows()).isEqualTo("1");
    assertThat(manager.getReadIndexCount()).isEqualTo(readIndexCount + 1);

    finalizeUpgrade();
    assertThat(buyer.execute(sale).formatRows()).isEqualTo("2");
    assertThat(manager.getReadIndexCount()).isEqualTo(readIndexCount + 1);
  }

  @Test
  void deletedRowCausesNoError() {
    finalizeUpgrade();
    database.query("DELETE FROM seat WHERE price = 0");

    Outcome outcome = buyer.execute(createSale("SELECT id FROM seat WHERE 1 / price > 0"));

    assertThat(outcome.sqlState()).isEmpty();
    assertThat(outcome.formatRows()).isEqualTo("2");
  }

  @Test
  void presentRowCausesItsError() {
    finalizeUpgrade();

    assertThat(buyer.execute(createSale("SELECT id FROM seat WHERE 1 / price > 0")).sqlState())
        .isEqualTo("22012");
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void committedResultIsThatOfTheCurrentRows(long seed) {
    finalizeUpgrade();
    var random = new Random(seed);
    int commitCount = 0;
    for (int caseIndex = 0; caseIndex < CASE_COUNT; caseIndex++) {
      commitCount += runCase(random) ? 1 : 0;
    }
    assertThat(commitCount).isGreaterThan(CASE_COUNT / 3);
  }

  /** Returns false after a conflict, for which a node would repeat the statement. */
  private boolean runCase(Random random) {
    String rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> createRow(random, 2 * index))
            .collect(Collectors.joining(", "));
    database.query("DELETE FROM seat");
    database.query("INSERT INTO seat VALUES " + rows);
    int lockedId = 2 * random.nextInt(ROW_COUNT);
    String source = choose(random, SOURCES);
    String condition = choose(random, CONDITIONS);
    String order = choose(random, ORDERS);
    try (Transaction holder = database.begin();
        Transaction writer = database.begin()) {
      database.query(holder, "SELECT FROM seat WHERE id = " + lockedId + " FOR UPDATE");
      List<String> writes = List.of(createWrite(random, lockedId), createWrite(random, lockedId));
      writes.forEach(write -> database.query(writer, write));
      String expectedIds =
          database.query(
              writer,
              "SELECT id FROM (SELECT id FROM %s WHERE %s AND id <> %d %s) free ORDER BY id"
                  .formatted(source, condition, lockedId, order));
      writer.commit().join();

      String sale = createSale("SELECT id FROM %s WHERE %s %s".formatted(source, condition, order));
      Outcome outcome = buyer.tryExecute(sale);
      if (outcome.sqlState().equals("40001")) {
        return false;
      }
      assertThat(outcome.sqlState() + outcome.formatRows())
          .as("rows=%s lockedId=%d writes=%s sale=%s", rows, lockedId, writes, sale)
          .isEqualTo(expectedIds);
      return true;
    }
  }

  private void finalizeUpgrade() {
    manager.getVersionGate().admitVersion(ClusterVersion.SECOND);
    manager.getVersionGate().activateVersion(ClusterVersion.SECOND);
  }

  private static String createSale(String query) {
    return """
    WITH sold AS (DELETE FROM seat WHERE id = ANY (ARRAY(%s FOR UPDATE OF seat SKIP LOCKED)) RETURNING id)
    SELECT id FROM sold ORDER BY id
    """
        .formatted(query);
  }

  private static String createWrite(Random random, int lockedId) {
    int id = (lockedId + random.nextInt(1, 2 * ROW_COUNT)) % (2 * ROW_COUNT);
    return choose(
        random,
        List.of(
            "INSERT INTO seat VALUES " + createRow(random, id) + " ON CONFLICT DO NOTHING",
            "UPDATE seat SET price = %d WHERE id = %d".formatted(random.nextInt(4), id),
            "UPDATE seat SET hall = %d WHERE id = %d".formatted(random.nextInt(3), id),
            "DELETE FROM seat WHERE id = " + id,
            "UPDATE hall SET is_open = NOT is_open WHERE hall_id = " + id % 3));
  }

  private static String createRow(Random random, int id) {
    return "(%d, %d, %d)".formatted(id, random.nextInt(3), random.nextInt(3));
  }

  private static String choose(Random random, List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
