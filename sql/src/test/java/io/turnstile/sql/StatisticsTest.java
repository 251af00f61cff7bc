package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.snapshot.Keys;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatisticsTest {
  private static final int ORDER_COUNT = 20_000;
  private static final String BY_STATUS_AND_CUSTOMER =
      "SELECT * FROM orders WHERE status = $1 AND customer_id = $2";

  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestSession session = new TestSession(database);
  private long nowNanos;

  @BeforeEach
  void createTable() {
    execute(
        "CREATE TABLE orders (id int PRIMARY KEY, status text, customer_id int, created int, total int)");
    execute("CREATE INDEX by_status ON orders (status)");
    execute("CREATE INDEX by_customer ON orders (customer_id)");
    execute("CREATE INDEX by_created ON orders (created)");
  }

  @Test
  void choosesTheSelectiveIndexForTheValuesOfEachExecution() {
    insertOrders();
    execute("ANALYZE orders");
    for (int round = 0; round < 2; round++) {
      assertThat(countReads(database, BY_STATUS_AND_CUSTOMER, "paid", 77L)).isLessThan(50);
      assertThat(countReads(database, BY_STATUS_AND_CUSTOMER, "pending", 500L)).isLessThan(50);
      for (String status : new String[] {"paid", "pending", "absent"}) {
        assertThat(
                countReads(
                    database,
                    "SELECT * FROM orders WHERE status = '%s' ORDER BY created DESC LIMIT 5"
                        .formatted(status)))
            .as(status)
            .isLessThan(50);
      }
    }
    assertThat(
            countReads(database, "SELECT * FROM orders WHERE status = 'paid' AND created > 19990"))
        .isLessThan(50);
    assertThat(
            countReads(
                database,
                "SELECT * FROM orders WHERE customer_id = 77 OR customer_id = 79 ORDER BY id LIMIT 50"))
        .isLessThan(100);
    assertThat(execute("EXPLAIN SELECT * FROM orders WHERE status = 'paid'")).contains("Seq Scan");
    assertThat(execute("EXPLAIN SELECT * FROM orders WHERE status = 'paid' ORDER BY id LIMIT 1"))
        .contains("by_status");
  }

  @Test
  void explainShowsEstimatesUnlessCostsAreOff() {
    insertOrders();
    assertThat(execute("EXPLAIN TABLE orders")).endsWith("(no statistics)");
    execute("VACUUM (ANALYZE)");
    assertThat(execute("EXPLAIN (COSTS OFF) TABLE orders")).isEqualTo("Seq Scan on orders");
    assertEstimate("orders", ORDER_COUNT);
    assertEstimate("orders WHERE id = 5", 1);
    assertEstimate("orders WHERE status = 'pending'", 10);
    assertEstimate("orders WHERE customer_id = 77", 10);
    assertEstimate("orders WHERE customer_id IN (77, 79, 81)", 30);
    assertEstimate("orders WHERE created BETWEEN 5000 AND 5049", 50);
    assertThat(explainRowCount("SELECT id FROM orders WHERE customer_id = 500"))
        .isBetween(ORDER_COUNT / 4L, (long) ORDER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "g",
        "g::bigint * g - 70000",
        "md5(g::text)::uuid",
        "'user' || g || '@example.com'",
        "g / 7.0"
      })
  void samplingReadsFewMoreEntriesOfATenTimesLargerTable(String key) {
    String type =
        key.contains("uuid")
            ? "uuid"
            : key.contains("@") ? "text" : key.contains("/") ? "numeric" : "bigint";
    execute("CREATE TABLE keys (id " + type + " PRIMARY KEY)");
    long[] readCounts = new long[2];
    int rowCount = 0;
    for (int round = 0; round < 2; round++) {
      for (; rowCount < (round == 0 ? 10_000 : 100_000); rowCount += 10_000) {
        execute(
            "INSERT INTO keys SELECT %s FROM generate_series(%d, %d) g"
                .formatted(key, rowCount + 1, rowCount + 10_000));
      }
      long previousCount = database.getTransactionManager().getEntryReadCount();
      execute("ANALYZE keys");
      readCounts[round] = database.getTransactionManager().getEntryReadCount() - previousCount;
      assertEstimate("keys", rowCount);
    }
    assertThat(readCounts[1]).isLessThan(3 * readCounts[0]).isLessThan(20_000);
  }

  @Test
  void cachedPlansFollowAutomaticCollectionsAndOtherNodesOnlyLoadThem() {
    var other = new TestDatabase(database.getTransactionManager());
    execute("ANALYZE orders");
    assertThat(execute("EXPLAIN SELECT * FROM orders WHERE customer_id = 77"))
        .contains("by_customer");
    database.query(BY_STATUS_AND_CUSTOMER, "paid", 77L);
    other.query(BY_STATUS_AND_CUSTOMER, "paid", 77L);
    insertOrders();
    assertThat(countReads(database, BY_STATUS_AND_CUSTOMER, "paid", 77L))
        .isGreaterThan(ORDER_COUNT);

    advanceTime(Duration.ofSeconds(1));
    advanceTime(Duration.ofSeconds(10));
    assertThat(countReads(database, BY_STATUS_AND_CUSTOMER, "paid", 77L)).isLessThan(50);

    long previousCount = database.getTransactionManager().getEntryReadCount();
    other.getEngine().getStatistics().refreshStatistics(0);
    assertThat(database.getTransactionManager().getEntryReadCount() - previousCount).isLessThan(10);
    assertThat(countReads(other, BY_STATUS_AND_CUSTOMER, "paid", 77L)).isLessThan(50);
    var joiner = new TestDatabase(database.getTransactionManager());
    assertThat(countReads(joiner, BY_STATUS_AND_CUSTOMER, "paid", 77L)).isLessThan(50);
  }

  @Test
  void writesAndNewIndexesCauseACollectionBeforeAnyQuery() {
    insertOrders();
    advanceTime(Duration.ofSeconds(1));
    assertThat(countReads(database, BY_STATUS_AND_CUSTOMER, "paid", 77L)).isLessThan(50);
    execute("CREATE INDEX ON orders (total, id)");
    advanceTime(Duration.ofSeconds(1));
    assertEstimate("orders WHERE total = 2", 1);
  }

  @Test
  void tableWithoutAChoiceOfPlansIsNotSampled() {
    execute("CREATE TABLE seats (event_id int, seat_id int, PRIMARY KEY (event_id, seat_id))");
    execute("INSERT INTO seats VALUES (1, 1)");
    execute("SELECT * FROM seats WHERE event_id = 1");
    advanceTime(Duration.ofMinutes(1));
    assertThat(countStoredStatistics()).isZero();
  }

  @Test
  void joinStartsFromTheSmallerTable() {
    insertOrders();
    execute("CREATE TABLE flagged (id int PRIMARY KEY)");
    execute("INSERT INTO flagged VALUES (1), (2)");
    execute("ANALYZE");
    assertThat(
            countReads(
                database, "SELECT * FROM orders JOIN flagged USING (id) WHERE status = 'paid'"))
        .isLessThan(20);
  }

  @Test
  void collectionDoesNotConflictWithAnOpenTransaction() {
    insertOrders();
    try (Transaction transaction = database.begin()) {
      database.query(transaction, "UPDATE orders SET total = 2 WHERE customer_id = 77");
      execute("ANALYZE orders");
      database.query(transaction, "UPDATE orders SET total = 2 WHERE customer_id = 79");
      transaction.commit().join();
    }
    assertThat(execute("SELECT count(*) FROM orders WHERE total = 2")).isEqualTo("20");
  }

  @Test
  void statisticsAreDeletedWithTheirIndex() {
    execute("ANALYZE");
    assertThat(countStoredStatistics()).isEqualTo(4);
    execute("DROP INDEX by_status");
    assertThat(countStoredStatistics()).isEqualTo(3);
    execute("TRUNCATE orders");
    assertThat(countStoredStatistics()).isZero();
    execute("ANALYZE");
    execute("DROP TABLE orders");
    advanceTime(Duration.ofMinutes(1));
    assertThat(countStoredStatistics()).isZero();
  }

  @Test
  void longKeyListsReadInProportionToTheirKeys() {
    execute("CREATE TABLE seats (event_id int, seat_id int, PRIMARY KEY (event_id, seat_id))");
    execute("INSERT INTO seats SELECT g / 10000, g % 10000 FROM generate_series(0, 19999) g");
    for (String format :
        new String[] {
          "(event_id = 1 AND seat_id = %d)", "(event_id = 1 AND seat_id BETWEEN %d AND %<d)"
        }) {
      assertThat(
              countReads(
                  database, "SELECT * FROM seats WHERE " + joinNumbers(1001, format, " OR ")))
          .isLessThan(1100);
    }
    // Most events have no seats, and two have many more than the list selects.
    assertThat(
            countReads(
                database,
                "SELECT * FROM seats WHERE event_id IN (%s) AND seat_id IN (%<s)"
                    .formatted(joinNumbers(400, "%d", ", "))))
        .isLessThan(2000);
  }

  private static String joinNumbers(int count, String format, String separator) {
    return IntStream.range(0, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }

  /** Ten orders are pending. Customer 500 has half of all, and each odd-numbered one has ten. */
  private void insertOrders() {
    execute(
        "INSERT INTO orders SELECT g, CASE WHEN g <= 10 THEN 'pending' ELSE 'paid' END,"
            + " CASE WHEN g % 2 = 0 THEN 500 ELSE g % 2000 END, g, 1 FROM generate_series(1, "
            + ORDER_COUNT
            + ") g");
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    database.getEngine().getStatistics().refreshStatistics(nowNanos);
  }

  private String execute(String text) {
    Outcome outcome = session.execute(text);
    assertThat(outcome.sqlState()).as(text).isEmpty();
    return outcome.formatRows();
  }

  private static long countReads(TestDatabase node, String text, Object... parameters) {
    long previousCount = node.getTransactionManager().getEntryReadCount();
    node.query(text, parameters);
    return node.getTransactionManager().getEntryReadCount() - previousCount;
  }

  private void assertEstimate(String source, long expectedRowCount) {
    assertThat(explainRowCount("SELECT * FROM " + source))
        .as(source)
        .isBetween(expectedRowCount / 2, expectedRowCount * 5 / 2);
  }

  private long explainRowCount(String query) {
    String plan = execute("EXPLAIN " + query);
    Matcher matcher = Pattern.compile("rows=(\\d+)").matcher(plan);
    assertThat(matcher.find()).as(plan).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  private int countStoredStatistics() {
    int entryCount = 0;
    try (Transaction transaction = database.begin();
        KeyValueIterator entries =
            transaction.scan(Keys.getRelationRange(Catalog.STATISTICS_RELATION_ID), false)) {
      while (entries.advance()) {
        entryCount++;
      }
    }
    return entryCount;
  }
}
