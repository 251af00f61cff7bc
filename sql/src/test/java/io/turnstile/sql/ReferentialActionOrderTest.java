package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements in which PostgreSQL 15 checks a reference before the cascade that repairs it. */
final class ReferentialActionOrderTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH d AS (DELETE FROM node RETURNING id) INSERT INTO node SELECT id + 10, 2 FROM d",
        "INSERT INTO node VALUES (3, 4), (4, NULL); UPDATE node SET id = id + 10"
      })
  void someCascadesStillPrecedeTheCheck(String statement) {
    database.query(
        "CREATE TABLE node (id int PRIMARY KEY, parent_id int REFERENCES node ON UPDATE CASCADE ON DELETE CASCADE)");
    database.query("INSERT INTO node VALUES (1, NULL), (2, NULL)");
    try (var session = new TestSession(database)) {
      String sqlState = session.execute(statement).sqlState();
      assertThat(sqlState).isIn("", "23503");
      assertThat(
              database.query(
                  "SELECT id FROM node WHERE parent_id IS NOT NULL AND parent_id NOT IN (SELECT id FROM node)"))
          .isEmpty();
      KnownIssue.expectFailure(() -> assertThat(sqlState).isEqualTo("23503"));
    }
  }
}
