package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.Transaction;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanningTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createTables() {
    database.query(
        "CREATE TABLE seats (event_id int, seat_id int, owner text, price int, PRIMARY KEY (event_id, seat_id))");
    database.query("CREATE INDEX by_owner ON seats (owner)");
    database.query("CREATE TABLE events (event_id int PRIMARY KEY, price int)");
    database.query(
        "CREATE VIEW owners (name) AS SELECT owner, e.price FROM events e JOIN seats USING (event_id)");
    database.query("INSERT INTO events SELECT g, g FROM generate_series(1, 20) g");
    database.query(
        "INSERT INTO seats SELECT e, s, e || '-' || s, s FROM generate_series(1, 20) e, generate_series(1, 50) s");
  }

  /** The read set decides what conflicts, so a statement must read no more than it needs. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          2    | SELECT * FROM seats WHERE event_id = 1 AND seat_id = 2
          2    | UPDATE seats SET price = 0 WHERE event_id = 1 AND seat_id = 2
          4    | SELECT * FROM seats WHERE event_id = 1 AND seat_id > 1 AND seat_id < 5
          21   | SELECT * FROM seats WHERE event_id = 1 AND seat_id BETWEEN 11 AND 30
          5    | SELECT * FROM seats WHERE event_id IN (1, 2) AND seat_id = ANY('{3,4}')
          3    | SELECT * FROM seats WHERE (event_id, seat_id) IN ((1, 2), (3, 4))
          4    | SELECT * FROM seats WHERE (event_id, seat_id) > (7, 49) ORDER BY 1, 2 LIMIT 3
          3    | SELECT * FROM seats WHERE event_id = 3 ORDER BY seat_id DESC LIMIT 2
          2    | SELECT max(seat_id) FROM seats WHERE event_id = 3
          3    | SELECT * FROM seats WHERE owner = '3-4'
          2    | SELECT seat_id FROM seats WHERE owner = '3-4'
          23   | SELECT * FROM seats WHERE owner LIKE '3-4%'
          7    | SELECT * FROM seats WHERE owner = '3-4' OR owner = '5-6' OR (event_id = 3 AND seat_id = 4)
          25   | SELECT * FROM seats WHERE event_id = 1 AND (seat_id BETWEEN 1 AND 12 OR seat_id BETWEEN 31 AND 42)
          15   | SELECT * FROM seats x, seats y WHERE (x.owner = '1-1' AND y.owner = '2-2') OR (x.owner = '3-3' AND y.owner = '4-4')
          5    | SELECT * FROM events JOIN seats USING (event_id) WHERE owner = '3-4'
          5    | SELECT * FROM events e LEFT JOIN seats s USING (event_id) WHERE owner = '3-4'
          4    | SELECT * FROM events e WHERE EXISTS (SELECT 1 FROM seats s WHERE s.price = e.event_id AND s.event_id = 3 AND seat_id = 4)
          6    | SELECT * FROM owners WHERE name = '3-4'
          42   | SELECT * FROM events e LEFT JOIN seats s ON s.event_id = e.event_id AND seat_id = 1
          1022 | SELECT sum(e.price) FROM seats JOIN events e USING (event_id) WHERE seats.price <> 0
          2022 | SELECT count(*) FROM events e JOIN seats s ON s.price = e.price
          2022 | SELECT (SELECT count(*) FROM seats s WHERE s.price = e.price) FROM events e
          """)
  void readsAtMostTheExpectedNumberOfEntries(int maxEntryCount, String statement) {
    // A node loads the statistics of a table once, outside the statement's read set.
    var _ = database.getEngine().getStatistics().getStatistics(database.getTable("events"));
    for (boolean hasStatistics : List.of(false, true)) {
      if (hasStatistics) {
        assertThat(new TestSession(database).execute("ANALYZE").sqlState()).isEmpty();
      }
      long previousCount = database.getTransactionManager().getEntryReadCount();
      assertThat(database.tryExecute(statement).rowCount()).isPositive();
      assertThat(database.getTransactionManager().getEntryReadCount() - previousCount)
          .as("hasStatistics=%s", hasStatistics)
          .isLessThanOrEqualTo(maxEntryCount);
    }
  }

  @Test
  void explainShowsIndexesAndSubplansWithoutRunningTheStatement() {
    String plan =
        database.query(
            "EXPLAIN DELETE FROM seats WHERE event_id = 1 AND seat_id IN (SELECT price FROM events LIMIT 1 FOR UPDATE SKIP LOCKED)");
    assertThat(plan)
        .containsSubsequence(
            "Delete on seats",
            "Index Scan using seats_pkey on seats: ((seats.event_id = 1)",
            "SubPlan",
            "Limit",
            "Lock Rows: SKIP LOCKED",
            "Seq Scan on events");
    assertThat(database.query("SELECT count(*) FROM seats")).isEqualTo("1000");
  }

  @Test
  void infersParameterTypesAndKeepsDeclaredOnes() {
    SqlStatement statement =
        database
            .getEngine()
            .prepare(
                "INSERT INTO seats SELECT $1, $2, $3, price + $4 FROM events WHERE event_id = ANY($5) LIMIT $6 RETURNING $7",
                List.of(SqlType.UNKNOWN, SqlType.INT8));
    try (Transaction transaction = database.begin()) {
      assertThat(statement.describe(transaction, database).parameterTypes())
          .containsExactly(
              SqlType.INT4,
              SqlType.INT8,
              SqlType.TEXT,
              SqlType.INT4,
              SqlType.INT4.getArrayType(),
              SqlType.INT8,
              SqlType.TEXT);
    }
    assertThat(
            database.query(
                "SELECT price FROM events WHERE event_id = ANY($1)",
                Arrays.asList(3L, null, 1L, 3L)))
        .isEqualTo("1;3");
  }

  @Test
  void streamsRowsAndMaterializesThemOnRequest() {
    SqlStatement statement =
        database
            .getEngine()
            .prepare("SELECT price FROM events WHERE event_id IN (1, 2)", List.of());
    try (Transaction transaction = database.begin();
        StatementResult result =
            statement.execute(transaction, new Object[0], database, StatementResult.ALL_ROWS)) {
      assertThat(result.nextRow()).containsExactly(1L);
      result.materialize();
      database.query(transaction, "DELETE FROM events");
      assertThat(result.nextRow()).containsExactly(2L);
      assertThat(result.nextRow()).isNull();
    }
    assertThat(
            database.query("WITH w AS (SELECT generate_series(1, 1000000000000)) TABLE w LIMIT 2"))
        .isEqualTo("1;2");
  }

  @Test
  void copyAppliesDefaultsModifiersAndForeignKeys() {
    database.query(
        "CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY, code char(3), event_id int REFERENCES events)");
    try (Transaction transaction = database.begin();
        RowInserter inserter =
            database
                .getEngine()
                .createInserter(
                    transaction,
                    new QualifiedName(null, "notes"),
                    List.of("event_id", "code"),
                    database)) {
      inserter.insertRow(new Object[] {1L, "a"});
      assertThat(inserter.finish()).isEqualTo(1);
      assertThat(database.query(transaction, "TABLE notes")).isEqualTo("1,a  ,1");
      inserter.insertRow(new Object[] {99L, "b"});
      assertThatThrownBy(inserter::finish).hasMessageContaining("notes_event_id_fkey");
    }
  }

  @Test
  void excludedRowRaisesNoErrorThroughTwoViews() {
    database.query("CREATE TABLE notes (kind text, target text)");
    database.query("INSERT INTO notes VALUES ('order', '1'), ('user', 'bob')");
    database.query("CREATE VIEW targets AS SELECT kind, target::int AS id FROM notes");
    database.query("CREATE VIEW all_targets AS SELECT * FROM targets");
    assertThat(database.query("SELECT id FROM targets WHERE kind LIKE 'ord%'")).isEqualTo("1");
    assertThat(database.query("SELECT id FROM all_targets WHERE kind LIKE 'ord%'")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"details", "all_details"})
  void conditionOnAComputedColumnReducesAnOuterJoin(String viewName) {
    database.query("CREATE VIEW codes AS SELECT event_id, price + 1 AS code FROM events");
    database.query(
        "CREATE VIEW details AS SELECT seat_id, code FROM seats s LEFT JOIN codes c ON c.event_id = s.event_id");
    database.query("CREATE VIEW all_details AS SELECT * FROM details");
    String query = "SELECT count(*) FROM " + viewName + " WHERE code = 7";
    assertThat(database.query(query)).isEqualTo("50");
    assertThat(database.query("EXPLAIN " + query)).doesNotContain("Seq Scan on seats");
  }
}
