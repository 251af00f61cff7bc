package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.turnstile.testing.KnownIssue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Work and memory that grow with the number of tables. */
final class LargeCatalogTest {
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestTransactionManager transactions = database.getTransactionManager();

  @Test
  void schemaChangeSucceedsAfterTheUpgradeOfALargeCatalog() {
    String columns =
        IntStream.range(0, 20)
            .mapToObj(index -> "c" + index + " int DEFAULT 0")
            .collect(Collectors.joining(", "));
    for (int index = 0; index < 400; index++) {
      database.query("CREATE TABLE t%d (id serial PRIMARY KEY, %s)".formatted(index, columns));
    }
    transactions.limitTransactionMemory(1 << 20);
    try (var session = new TestSession(database)) {
      assertThat(session.tryExecute("CREATE TABLE orders (id int)").sqlState()).isEmpty();

      CatalogLookupTest.deleteIndex(database);
      // A node logs a failure of this background task, and repeats it.
      var _ = catchThrowable(database::upgradeIndexes);
      String sqlState = session.tryExecute("CREATE TABLE refunds (id int)").sqlState();
      assertThat(sqlState).isIn("", "54000");
      KnownIssue.expectFailure(() -> assertThat(sqlState).isEmpty());
    }
  }

  @Test
  void readsOfAMigrationInOneBlockAreLinearBesideAWriter() {
    database.query("CREATE TABLE users (id int PRIMARY KEY)");
    database.query("CREATE TABLE orders (id serial PRIMARY KEY)");
    try (var session = new TestSession(database)) {
      assertThat(session.execute("BEGIN").sqlState()).isEmpty();
      long firstReadCount = countMigrationReads(session, 0, 10);
      var _ = countMigrationReads(session, 10, 70);
      long lastReadCount = countMigrationReads(session, 70, 80);
      assertThat(session.execute("COMMIT").sqlState()).isEmpty();
      KnownIssue.expectFailure(() -> assertThat(lastReadCount).isLessThan(2 * firstReadCount));
    }
  }

  @Test
  void idleNodeDoesNotReloadTheStatisticsOfEachTable() {
    int tableCount = 50;
    var statistics = database.getEngine().getStatistics();
    for (int index = 0; index < tableCount; index++) {
      database.query("CREATE TABLE t%d (id int PRIMARY KEY, code int UNIQUE)".formatted(index));
      statistics.analyzeTable(database.getTable("t" + index), database);
    }
    statistics.refreshStatistics(0);
    long initialReadCount = transactions.getEntryReadCount();
    // Nothing was committed since the first poll, and no statistics are old yet.
    statistics.refreshStatistics(1);
    long readCount = transactions.getEntryReadCount() - initialReadCount;
    KnownIssue.expectFailure(() -> assertThat(readCount).isLessThan(tableCount));
  }

  /** Creates the tables from {@code startIndex} to before {@code endIndex}. */
  private long countMigrationReads(TestSession session, int startIndex, int endIndex) {
    long initialReadCount = transactions.getEntryReadCount();
    for (int index = startIndex; index < endIndex; index++) {
      database.query("INSERT INTO orders DEFAULT VALUES");
      String statements =
          "CREATE TABLE t%d (id int PRIMARY KEY, user_id int REFERENCES users); CREATE INDEX ON t%<d (user_id)"
              .formatted(index);
      assertThat(session.execute(statements).sqlState()).isEmpty();
    }
    return transactions.getEntryReadCount() - initialReadCount;
  }
}
