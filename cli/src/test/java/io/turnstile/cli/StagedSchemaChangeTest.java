package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged inserts beside a schema change of a table that they use. */
final class StagedSchemaChangeTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @ParameterizedTest
  @CsvSource({"TRUNCATE seat, 0", "CREATE TABLE offer (event_id int REFERENCES event), 14000"})
  void insertCommitsBesideAnOpenStagedSchemaChange(String change, int expectedRowCount)
      throws Exception {
    LocalNode node = testCluster.startWithShards(2, 1).getNode(0);
    try (Connection migrator = testCluster.connect(node);
        Connection loader = testCluster.connect(node)) {
      createTables(migrator);
      Queries.execute(migrator, "BEGIN; " + change);
      stageBlock(migrator, "note");

      Queries.execute(loader, "BEGIN");
      stageBlock(loader, "seat");
      Queries.execute(loader, "COMMIT");
      assertThat(countSeats(loader)).isEqualTo(14_000);

      Queries.execute(migrator, "COMMIT");
      assertThat(countSeats(loader)).isEqualTo(expectedRowCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void insertConflictsWithACommittedSchemaChange(boolean isChangeStaged) throws Exception {
    LocalNode node = testCluster.startWithShards(2, 1).getNode(0);
    try (Connection migrator = testCluster.connect(node);
        Connection loader = testCluster.connect(node)) {
      createTables(migrator);
      Queries.execute(loader, "BEGIN");
      stageBlock(loader, "seat");

      Queries.execute(migrator, "BEGIN; ALTER TABLE seat DROP COLUMN padding");
      if (isChangeStaged) {
        stageBlock(migrator, "note");
      }
      Queries.execute(migrator, "COMMIT");

      assertThatThrownBy(() -> Queries.execute(loader, "COMMIT"))
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
      assertThat(countSeats(migrator)).isZero();
    }
  }

  private static void createTables(Connection connection) throws SQLException {
    Queries.execute(
        connection,
        """
        CREATE TABLE event (id int PRIMARY KEY);
        INSERT INTO event VALUES (1);
        CREATE TABLE seat (id int PRIMARY KEY, event_id int REFERENCES event, padding text);
        CREATE TABLE note (id int PRIMARY KEY, event_id int, padding text)""");
  }

  /** Exceeds the staging threshold, which also stages the block's earlier reads and writes. */
  private static void stageBlock(Connection connection, String table) throws SQLException {
    for (int i = 0; i < 14; i++) {
      insertRows(connection, table, 1000 * i, 1000);
    }
  }

  private static void insertRows(Connection connection, String table, int firstId, int rowCount)
      throws SQLException {
    Queries.execute(
        connection,
        "INSERT INTO %s SELECT id, 1, repeat('x', 1000) FROM generate_series(%d, %d) id"
            .formatted(table, firstId, firstId + rowCount - 1));
  }

  private static int countSeats(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT count(*) FROM seat")) {
      assertThat(rows.next()).isTrue();
      return rows.getInt(1);
    }
  }
}
