package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.Transaction;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code UPDATE} and {@code DELETE} of more than the 16 MiB of query memory. */
final class LargeModificationTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @CsvSource({"50, 400000", "50000, 200"})
  void memoryIsIndependentOfTheRows(int rowCount, int bodyBytes) {
    database.query("CREATE TABLE customers (id int PRIMARY KEY)");
    database.query("INSERT INTO customers VALUES (1)");
    database.query(
        "CREATE TABLE documents (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE, body text)");
    database.query(
        "INSERT INTO documents SELECT n, 1, repeat('x', %d) FROM generate_series(1, %d) n"
            .formatted(bodyBytes, rowCount));
    assertThat(database.tryExecute("UPDATE documents SET body = body || 'y'").rowCount())
        .isEqualTo(rowCount);
    assertThat(
            database.query(
                "SELECT count(*) FROM documents WHERE length(body) = $1", bodyBytes + 1L))
        .isEqualTo(Integer.toString(rowCount));
    database.query("DELETE FROM customers");
    assertThat(database.query("SELECT count(*) FROM documents")).isEqualTo("0");
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void releasedSavepointsDoNotKeepWritesFromBeingStaged() {
    database.query("CREATE TABLE documents (id int PRIMARY KEY, body text)");
    try (var session = new TestSession(database)) {
      session.execute("BEGIN");
      for (int id = 1; id <= 90; id++) {
        String insert = "INSERT INTO documents VALUES (%d, repeat('x', 1000000))".formatted(id);
        assertThat(session.tryExecute("SAVEPOINT s; " + insert + "; RELEASE s").sqlState())
            .isEmpty();
      }
      session.execute("SAVEPOINT s; DELETE FROM documents WHERE id = 1; ROLLBACK TO s; COMMIT");
    }
    assertThat(database.query("SELECT count(*) FROM documents")).isEqualTo("90");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE documents", "DROP INDEX documents_kind"})
  void statisticsDoNotAbortAStagedBlockThatDeletesThem(String statement) {
    database.query("CREATE TABLE documents (id int PRIMARY KEY, kind int, body text)");
    database.query("CREATE INDEX documents_kind ON documents (kind)");
    database.query("INSERT INTO documents SELECT n, n, '' FROM generate_series(101, 200) n");
    try (var session = new TestSession(database)) {
      session.execute("BEGIN");
      session.execute(statement);
      for (int id = 1; id <= 30; id++) {
        session.execute(
            "SAVEPOINT s; INSERT INTO documents VALUES (%d, 1, repeat('x', 1000000)); RELEASE s"
                .formatted(id));
      }
      try (var otherSession = new TestSession(database)) {
        otherSession.execute("ANALYZE documents");
      }

      assertThat(session.tryExecute("COMMIT").sqlState()).isEmpty();
    }
    assertThat(database.query("SELECT count(*) FROM documents WHERE kind = 1")).isEqualTo("30");
  }

  @Test
  void insertIntoASkippedRangeConflicts() {
    database.query("CREATE TABLE jobs (id int PRIMARY KEY)");
    database.query("INSERT INTO jobs SELECT generate_series(2, 400, 2)");
    try (Transaction drain = database.begin()) {
      database.query(
          drain,
          "DELETE FROM jobs WHERE id = ANY (ARRAY(SELECT generate_series(2::int, 200::int, 2)))");
      for (int i = 0; i < 2; i++) {
        assertThat(database.query(drain, "SELECT id FROM jobs ORDER BY id LIMIT 1"))
            .isEqualTo("202");
      }
      database.query("INSERT INTO jobs VALUES (101)");
      assertThat(drain.commit()).failsWithin(Duration.ofSeconds(30));
    }
  }
}
