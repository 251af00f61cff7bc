package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.transaction.TransactionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An open block has repositioned a sequence that another session of the same node uses. */
final class SequenceFenceTest {
  private final TestDatabase database = new TestDatabase();
  private final TestSession setter = new TestSession(database);

  @AfterEach
  void closeSession() {
    setter.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
           1 | false | 3   | SELECT setval('s', 2)
           1 | true  | 2   | SELECT setval('s', 2)
          -1 | true  | 2   | SELECT setval('s', -2)
           1 | true  | 500 | SELECT setval('s', 500)
           1 | true  | 2   | SELECT setval('s', 9000), setval('s', 3, false)
           1 | true  | 2   | SELECT nextval('s'), setval('s', 1)
           1 | true  | 2   | ALTER SEQUENCE s RESTART 3
           1 | true  | 2   | ALTER SEQUENCE s RENAME TO r; SELECT setval('r', 9000), setval('r', 2); ALTER SEQUENCE r RENAME TO s
          """)
  void blockDoesNotCommitOnceAnotherSessionHasAValueOfItsRange(
      int increment, boolean hasBlock, int valueCount, String change) {
    database.query("CREATE SEQUENCE s INCREMENT " + increment);
    if (hasBlock) {
      takeValues(1);
    }
    assertThat(setter.execute("BEGIN; " + change + "; SELECT nextval('s')").sqlState()).isEmpty();
    takeValues(valueCount);
    assertThatThrownBy(() -> setter.execute("COMMIT"))
        .isInstanceOfSatisfying(
            TransactionException.class,
            e -> assertThat(e.getReason()).isEqualTo(TransactionException.Reason.CONFLICT));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -7})
  void blockThatJumpsFarAheadCommitsBesideOtherSessions(int increment) {
    database.query("CREATE SEQUENCE s INCREMENT " + increment);
    takeValues(1);
    setter.execute("BEGIN; SELECT setval('s', " + 1_000_000 * increment + ")");
    takeValues(500);
    assertThat(setter.execute("COMMIT").sqlState()).isEmpty();
    assertThat(takeValues(1)).isEqualTo(Integer.toString(1_000_001 * increment));
  }

  @Test
  void failedCallsOnAnExhaustedSequenceDoNotConflictWithItsRestart() {
    database.query("CREATE SEQUENCE s MAXVALUE 9");
    database.query("SELECT setval('s', 9)");
    setter.execute("BEGIN; ALTER SEQUENCE s RESTART");
    assertThat(database.tryExecute("SELECT nextval('s')").sqlState()).isEqualTo("2200H");
    assertThat(setter.execute("COMMIT").sqlState()).isEmpty();
    assertThat(takeValues(1)).isEqualTo("1");
  }

  @Test
  void blockMovesASequenceBackOverItsOwnValues() {
    database.query("CREATE SEQUENCE s");
    setter.execute("BEGIN; SELECT nextval('s') FROM generate_series(1, 20); SELECT setval('s', 5)");
    assertThat(setter.execute("SELECT nextval('s'); COMMIT").formatRows()).isEqualTo("6");
    assertThat(takeValues(1)).isEqualTo("7");
  }

  @Test
  void rolledBackSetvalConflictsWithNothing() {
    database.query("CREATE SEQUENCE s");
    database.query("CREATE TABLE receipts (number bigint DEFAULT nextval('s'))");
    setter.execute("BEGIN; SAVEPOINT a; SELECT setval('s', 2); ROLLBACK TO a");
    takeValues(100);
    assertThat(setter.execute("INSERT INTO receipts DEFAULT VALUES; COMMIT").sqlState()).isEmpty();
    assertThat(database.query("TABLE receipts")).isEqualTo("101");
  }

  private String takeValues(int count) {
    return database.query("SELECT nextval('s') FROM generate_series(1, " + count + ")");
  }
}
