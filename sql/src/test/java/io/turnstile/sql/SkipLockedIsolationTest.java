package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.testing.KnownIssue;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which concurrent writes conflict with a {@code SKIP LOCKED} query. */
final class SkipLockedIsolationTest {
  private static final String SKIP_LOCKED = " FOR UPDATE SKIP LOCKED";

  @AutoClose private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createSeats() {
    database.query(
        "CREATE TABLE seat (id int PRIMARY KEY, hall int, status text, due timestamptz)");
    database.query("CREATE INDEX ON seat (hall)");
    database.query("CREATE TABLE receipt (id int PRIMARY KEY)");
    database.query(
        "INSERT INTO seat SELECT g, 1, 'free', '2020-01-01' FROM generate_series(1, 3) g");
  }

  /** PostgreSQL at {@code SERIALIZABLE} also aborts one transaction in each case. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
seat WHERE status = 'held' LIMIT 1                 | INSERT INTO seat VALUES (10 + %d, 1, 'held')
seat WHERE status = 'held'                         | UPDATE seat SET status = 'held' WHERE id = %d
seat WHERE status IN ('held', 'sold') ORDER BY -id | UPDATE seat SET status = 'held' WHERE id = %d
seat WHERE hall = 2 LIMIT 1                        | INSERT INTO seat VALUES (10 + %d, 2, 'free')
seat WHERE hall = 1 AND status = 'held' LIMIT 1    | UPDATE seat SET status = 'held' WHERE id = %d
seat WHERE hall = 2 OR id = 9                      | UPDATE seat SET hall = 2 WHERE id = %d
seat WHERE id IN (11, 12)                          | INSERT INTO seat VALUES (10 + %d, 1, 'free')
seat WHERE status = 'free' LIMIT 5                 | INSERT INTO seat VALUES (10 + %d, 1, 'free')
seat WHERE due > now()                             | UPDATE seat SET due = 'infinity' WHERE id = %d
seat WHERE status = (SELECT 'held')                | UPDATE seat SET status = 'held' WHERE id = %d
seat WHERE status = current_setting('search_path') | UPDATE seat SET status = 'public' WHERE id = %d
generate_series(11, 12) g JOIN seat ON id = g      | INSERT INTO seat VALUES (10 + %d, 1, 'free')
""")
  void shortResultPreventsWriteSkew(String source, String write) {
    try (Transaction first = database.begin();
        Transaction second = database.begin()) {
      database.query(first, "SELECT id FROM " + source + SKIP_LOCKED);
      database.query(second, "SELECT id FROM " + source + SKIP_LOCKED);
      database.query(first, write.formatted(1));
      database.query(second, write.formatted(2));
      commit(first);
      assertConflicts(second);
    }
  }

  @Test
  void shortResultDependsOnTheCurrentRole() {
    try (var first = new TestSession(database);
        var second = new TestSession(database)) {
      first.execute("CREATE ROLE buyer; GRANT ALL ON seat TO buyer");
      String search =
          "BEGIN; SET ROLE buyer; SELECT FROM seat WHERE status = current_user" + SKIP_LOCKED;
      first.execute(search + "; INSERT INTO seat VALUES (11, 1, current_user)");
      second.execute(search + "; INSERT INTO seat VALUES (12, 1, current_user)");
      assertThat(first.execute("COMMIT").sqlState()).isEmpty();
      assertThat(second.tryExecute("COMMIT").sqlState()).isEqualTo("40001");
    }
  }

  @Test
  void cursorDoesNotOmitARowThatChangedBetweenItsFetches() {
    try (var worker = new TestSession(database)) {
      worker.execute("BEGIN; DECLARE seats CURSOR FOR SELECT id FROM seat" + SKIP_LOCKED);
      assertThat(worker.execute("FETCH 1 FROM seats").formatRows()).isEqualTo("1");
      database.query("UPDATE seat SET due = now() WHERE id = 2");
      assertThat(worker.execute("FETCH 1 FROM seats").formatRows()).isEqualTo("3");
      assertThat(worker.tryExecute("FETCH 1 FROM seats").sqlState()).isEqualTo("40001");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id > 0", "hall = 1", "due < now()"})
  void buyerOfTheLastSeatConflictsWithNoOtherSale(String condition) {
    database.query("INSERT INTO seat VALUES (4, 1, 'held', '2020-01-01')");
    try (Transaction first = database.begin();
        Transaction second = database.begin();
        Transaction third = database.begin()) {
      assertThat(holdSeats(first, condition)).isEqualTo("1;2");
      assertThat(holdSeats(second, condition)).isEqualTo("3");
      assertThat(holdSeats(third, condition)).isEmpty();
      database.query(third, "INSERT INTO receipt VALUES (1)");
      commit(first);
      database.query("UPDATE seat SET status = 'sold' WHERE id IN (1, 4)");
      commit(second);
      commit(third);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
int     | (1, 1), (1, 3)       | (1, 2)
int     | (1, 254), (1, 256)   | (1, 255)
int     | (1, 257), (1, 514)   | (1, 258)
int     | (1, -3), (1, -1)     | (1, -2)
int     | (1, 1), (2, 2)       | (1, 2)
text    | (1, 'a'), (1, 'b')   | (1, 'aa')
numeric | (1, 1), (1, 2)       | (1, 1.5)
float8  | (1, 1), (1, 2)       | (1, 1.5)
""")
  void newRowBetweenTwoSkippedRowsConflicts(String keyType, String lockedRows, String newRow) {
    database.query("CREATE TABLE job (queue int, id " + keyType + ", PRIMARY KEY (queue, id))");
    database.query("INSERT INTO job VALUES " + lockedRows);
    try (Transaction holder = database.begin();
        Transaction worker = database.begin()) {
      database.query(holder, "SELECT FROM job FOR UPDATE");
      assertThat(database.query(worker, "SELECT id FROM job" + SKIP_LOCKED)).isEmpty();
      database.query(worker, "INSERT INTO receipt VALUES (1)");
      database.query("INSERT INTO job VALUES " + newRow);
      assertConflicts(worker);
    }
  }

  @Test
  void skippedRowCanChangeAndStillMatch() {
    try (Transaction holder = database.begin();
        Transaction buyer = database.begin()) {
      database.query(holder, "SELECT FROM seat WHERE id < 3 FOR UPDATE");
      database.query(holder, "UPDATE seat SET due = now() WHERE id < 3");
      assertThat(holdSeats(buyer, "true")).isEqualTo("3");
      commit(holder);
      commit(buyer);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
ORDER BY id                  | 0, 1, 'free' | true
ORDER BY id                  | 0, 1, 'sold' | false
ORDER BY id                  | 4, 1, 'free' | false
ORDER BY id DESC             | 4, 1, 'free' | true
ORDER BY id DESC             | 0, 1, 'free' | false
AND hall = 1 ORDER BY id     | 0, 1, 'free' | true
AND hall = 1 ORDER BY id     | 0, 1, 'sold' | false
AND hall = 1 ORDER BY id     | 4, 1, 'free' | false
ORDER BY -id                 | 4, 1, 'free' | true
ORDER BY -id                 | 0, 1, 'free' | false
AND hall = 1 ORDER BY -id    | 0, 1, 'free' | false
ORDER BY status              | 0, 1, 'free' | false
ORDER BY random()            | 0, 1, 'free' | false
AND true                     | 0, 1, 'free' | false
""")
  void filledLimitConflictsOnlyWithANewRowBeforeItsLast(
      String clauses, String newRow, boolean isConflict) {
    try (Transaction buyer = database.begin()) {
      database.query(
          buyer, "SELECT id FROM seat WHERE status = 'free' " + clauses + " LIMIT 2" + SKIP_LOCKED);
      database.query(buyer, "INSERT INTO receipt VALUES (1)");
      database.query("INSERT INTO seat VALUES (" + newRow + ")");
      if (isConflict) {
        assertConflicts(buyer);
      } else {
        commit(buyer);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
hall = (SELECT max(id) FROM receipt)                    | 1 | true
hall = (SELECT max(id) FROM receipt)                    | 2 | false
hall + 0 = (SELECT max(id) FROM receipt)                | 1 | true
hall + 0 = (SELECT max(id) FROM receipt)                | 2 | false
hall = 1 OR NOT EXISTS (SELECT FROM receipt) AND id < 0 | 1 | true
hall = 1 OR hall = (SELECT max(id) + 1 FROM receipt)    | 2 | true
hall + 0 IN (SELECT id FROM receipt)                    | 1 | true
hall + 0 = ANY (ARRAY(SELECT id FROM receipt))          | 1 | true
hall + 0 <= ALL (SELECT id FROM receipt)                | 1 | true
hall = (SELECT id FROM receipt WHERE id = seat.hall)    | 1 | true
""")
  void conditionWithASubqueryConflictsWithAMatchingRow(
      String condition, int hall, boolean isConflict) {
    assertThat(commitBesideEarlierSeat(condition, hall)).isEqualTo(isConflict ? "40001" : "");
  }

  @Test
  void conditionWithACorrelatedSubqueryConflictsWithNoOtherRow() {
    String sqlState =
        commitBesideEarlierSeat("hall = (SELECT id FROM receipt WHERE id = seat.hall)", 2);
    assertThat(sqlState).isIn("", "40001");
    KnownIssue.expectFailure(() -> assertThat(sqlState).isEmpty());
  }

  /** Returns the SQLSTATE of a buyer's commit that follows an insertion before its seat. */
  private String commitBesideEarlierSeat(String condition, int hall) {
    database.query("DROP INDEX seat_hall_idx");
    database.query("INSERT INTO receipt VALUES (1)");
    try (var buyer = new TestSession(database)) {
      buyer.execute("BEGIN");
      String claim =
          "SELECT id FROM seat WHERE " + condition + " ORDER BY id LIMIT 1" + SKIP_LOCKED;
      assertThat(buyer.execute(claim).formatRows()).isEqualTo("1");
      buyer.execute("DELETE FROM seat WHERE id = 1");
      database.query("INSERT INTO seat VALUES (0, %d)".formatted(hall));
      return buyer.tryExecute("COMMIT").sqlState();
    }
  }

  private String holdSeats(Transaction transaction, String condition) {
    return database.query(
        transaction,
        "UPDATE seat SET status = 'held' WHERE id = ANY (ARRAY(SELECT id FROM seat WHERE status = 'free' AND "
            + condition
            + " ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)) RETURNING id");
  }

  private static void commit(Transaction transaction) {
    InternalTransactions.await(transaction.commit());
  }

  private static void assertConflicts(Transaction transaction) {
    assertThatThrownBy(() -> commit(transaction))
        .isInstanceOfSatisfying(
            TransactionException.class,
            failure ->
                assertThat(failure.getReason()).isEqualTo(TransactionException.Reason.CONFLICT));
  }
}
