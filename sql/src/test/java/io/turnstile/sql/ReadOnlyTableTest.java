package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.transaction.Transaction;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The rows can be a stale or partial copy, so they must not decide a write's outcome. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET v = 2 WHERE id = 2",
        "DELETE FROM t WHERE id = 2",
        "WITH deleted AS (DELETE FROM t WHERE id = 2) SELECT 1",
        "INSERT INTO t SELECT id FROM parent WHERE id = 3",
        "INSERT INTO t VALUES (1)",
        "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 2 WHERE t.v = 0"
      })
  void refusesAWriteBeforeItReadsAnyRow(String statement) {
    database.query("ALTER TABLE t READ ONLY");
    database.query("EXPLAIN " + statement);
    assertThatThrownBy(() -> database.query(statement)).hasMessage("table \"t\" is read-only");
  }

  @Test
  void refusesCopyBeforeItsFirstRow() {
    database.query("ALTER TABLE t READ ONLY");
    var name = new QualifiedName(null, "t");
    try (Transaction transaction = database.begin()) {
      assertThatThrownBy(
              () -> database.getEngine().createInserter(transaction, name, List.of(), database))
          .hasMessage("table \"t\" is read-only");
    }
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
