package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.transaction.Transaction;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReadOnlyTableTest {
  private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createTables() {
    database.query("CREATE TABLE parent (id int PRIMARY KEY)");
    database.query(
        "CREATE TABLE t (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE, v int)");
    database.query("INSERT INTO parent VALUES (1), (2)");
    database.query("INSERT INTO t VALUES (1, 1)");
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void refusesEveryChangeOfRowsButNoSchemaChange() {
    database.query("ALTER TABLE t READ ONLY");
    database.query("ALTER TABLE t ALTER COLUMN v TYPE text");
    for (String statement :
        List.of(
            "INSERT INTO t VALUES (2)",
            "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 'a'",
            "UPDATE t SET v = 'a'",
            "DELETE FROM t",
            "DELETE FROM parent",
            "TRUNCATE t",
            "TRUNCATE parent CASCADE")) {
      assertThatThrownBy(() -> database.query(statement), statement)
          .hasMessage("table \"t\" is read-only");
    }
    assertThat(database.query("SELECT relid::regclass FROM pg_read_only_tables")).isEqualTo("t");
    database.query("ALTER TABLE t READ WRITE");
    assertThat(database.query("DELETE FROM t RETURNING v")).isEqualTo("1");
  }

  @Test
  void earlierWriteCannotCommitAfterwards() {
    try (Transaction transaction = database.begin()) {
      database.query(transaction, "INSERT INTO t VALUES (2)");
      database.query("ALTER TABLE t READ ONLY");
      assertThatThrownBy(() -> transaction.commit().join()).hasMessageContaining("serialize");
    }
  }
}
