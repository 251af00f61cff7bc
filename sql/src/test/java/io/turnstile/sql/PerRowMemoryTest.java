package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements that keep an entry for each row in memory, where they should spill or stream. */
final class PerRowMemoryTest {
  private static final int ROW_COUNT = 20_000;
  private static final long AVAILABLE_BYTES = 1 << 20;

  @AutoClose
  private final TestDatabase database = new TestDatabase(new TestTransactionManager(), true);

  @BeforeEach
  void createTable() {
    database.query("CREATE TABLE orders (id int PRIMARY KEY, number int, status int)");
    database.query(
        "INSERT INTO orders SELECT n, n, n % 5 FROM generate_series(1, " + ROW_COUNT + ") n");
  }

  @Test
  void subqueryOnAnIndexedColumnSpills() {
    assertThat(executeStatement("ANALYZE")).isEmpty();
    limitQueryMemory();
    String query = "SELECT count(*) FROM orders WHERE %s IN (SELECT number FROM orders)";
    assertThat(executeStatement(query.formatted("number"))).isEmpty();
    expectRefusal(query.formatted("id"), "53200");
  }

  @Test
  void deleteFromAReferencedTableStreams() {
    limitQueryMemory();
    assertThat(executeStatement("BEGIN; DELETE FROM orders; ROLLBACK")).isEmpty();
    database.query("CREATE TABLE tickets (order_id int PRIMARY KEY REFERENCES orders)");
    expectRefusal("DELETE FROM orders", "53200");
  }

  @Test
  void deleteOfFewRowsThroughAnUnselectiveIndexStreams() {
    database.query("CREATE INDEX ON orders (status)");
    assertThat(executeStatement("ANALYZE")).isEmpty();
    database.getTransactionManager().limitTransactionMemory(AVAILABLE_BYTES / 4);
    String statement = "DELETE FROM orders WHERE %s < 2 AND number %% 1000 = %d";
    assertThat(executeStatement(statement.formatted("status + 0", 0))).isEmpty();
    expectRefusal(statement.formatted("status", 1), "54000");
  }

  private void limitQueryMemory() {
    long excessBytes = database.getMemoryBudget().getLimitBytes() - AVAILABLE_BYTES;
    assertThat(database.getMemoryBudget().tryReserve(excessBytes)).isTrue();
  }

  private void expectRefusal(String statement, String knownSqlState) {
    String sqlState = executeStatement(statement);
    assertThat(sqlState).isIn("", knownSqlState);
    KnownIssue.expectFailure(() -> assertThat(sqlState).isEmpty());
  }

  /** Returns the SQLSTATE, which is empty after a success. */
  private String executeStatement(String text) {
    try (var session = new TestSession(database)) {
      return session.tryExecute(text).sqlState();
    }
  }
}
