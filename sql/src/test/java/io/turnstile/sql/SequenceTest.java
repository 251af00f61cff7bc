package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.LogPosition;
import io.turnstile.sql.session.SqlErrors;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceTest {
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestDatabase otherNode = new TestDatabase(database.getTransactionManager());

  private static List<Long> parseValues(String rows) {
    return Arrays.stream(rows.split(";")).map(Long::valueOf).toList();
  }

  private static List<Long> takeValues(TestDatabase node, int count) {
    return parseValues(node.query("SELECT nextval('s') FROM generate_series(1, " + count + ")"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 17, 100})
  void alterContinuesAfterTheValuesOfItsOwnTransaction(int count) {
    database.query("CREATE SEQUENCE s");
    try (Transaction transaction = database.begin()) {
      database.query(transaction, "SELECT nextval('s') FROM generate_series(1, " + count + ")");
      assertThat(Long.parseLong(database.query(transaction, "SELECT last_value FROM s")))
          .isGreaterThanOrEqualTo(count);
      database.query(transaction, "ALTER SEQUENCE s INCREMENT 2");
      assertThat(database.query(transaction, "SELECT nextval('s')"))
          .isEqualTo(Integer.toString(count + 2));
      transaction.commit().join();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER SEQUENCE s CACHE 10", "SELECT setval('s', 40)"})
  void writerWithAnOlderSnapshotDoesNotContinueAReplacedCounter(String change) {
    database.query("CREATE SEQUENCE s");
    database.query("CREATE TABLE invoices (number bigint DEFAULT nextval('s'))");
    List<Long> values = new ArrayList<>(takeValues(otherNode, 1));
    try (Transaction earlier = database.begin()) {
      otherNode.query(change);
      values.addAll(takeValues(otherNode, 200));
      values.addAll(
          parseValues(
              database.query(
                  earlier,
                  "INSERT INTO invoices SELECT FROM generate_series(1, 50) RETURNING number")));
      assertThat(values).hasSize(251).doesNotHaveDuplicates();
      earlier.commit().join();
    }
  }

  /** A clone of this process's memory can have used the rest of the block without a commit. */
  @Test
  void usesNoBlockThatWasReservedUnderAnEarlierSequencer() {
    database.query("CREATE SEQUENCE s");
    takeValues(database, 1);
    long reservedValue = Long.parseLong(otherNode.query("SELECT last_value FROM s"));
    assertThat(reservedValue).isGreaterThan(2);

    database.getTransactionManager().simulateFailover();

    assertThat(takeValues(database, 1).getFirst()).isGreaterThan(reservedValue);
  }

  @Test
  void setvalFromNextvalStaysAboveTheValuesOfOtherNodes() {
    database.query("CREATE SEQUENCE s");
    takeValues(database, 1);
    assertThat(database.query("SELECT setval('s', nextval('s') + 99)")).isEqualTo("101");
    takeValues(database, 1);
    long otherValue = takeValues(otherNode, 500).getLast();
    assertThat(Long.parseLong(database.query("SELECT setval('s', nextval('s') + 99)")))
        .isGreaterThan(otherValue + 99);
  }

  @ParameterizedTest
  @CsvSource({"1, currval('s') + 99", "1, 102", "1, currval('s')", "-1, currval('s') - 99"})
  void setvalFromAnEarlierNextvalRepeatsNoValueOfOtherNodes(int increment, String argument) {
    database.query("CREATE SEQUENCE s INCREMENT " + increment);
    List<Long> values = new ArrayList<>(takeValues(database, 2));
    values.addAll(takeValues(otherNode, 500));
    values.addAll(takeValues(database, 1));
    database.query("SELECT setval('s', " + argument + ")");
    values.addAll(takeValues(database, 500));
    values.addAll(takeValues(otherNode, 500));
    assertThat(values).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT setval('s', currval('s') + 99)",
        "BEGIN; SELECT setval('s', currval('s') + 99); ROLLBACK",
        "ALTER SEQUENCE s CACHE 2"
      })
  void setvalAfterItsSessionReplacedTheCounterRepeatsNoValue(String change) {
    try (var session = new TestSession(database)) {
      assertThat(
              takeValuesAroundSetval(
                  session, () -> assertThat(session.execute(change).sqlState()).isEmpty()))
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void setvalAfterAnAlterOfAnotherSessionRepeatsNoValue(int alterCount) {
    Runnable alter =
        () -> {
          for (int i = 0; i < alterCount; i++) {
            otherNode.query("ALTER SEQUENCE s CACHE 2");
          }
        };
    try (var session = new TestSession(database)) {
      assertThat(takeValuesAroundSetval(session, alter)).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER SEQUENCE s RESTART 500",
        "SELECT setval('s', nextval('s') + 500)",
        "SELECT nextval('s') FROM generate_series(1, 500); ALTER SEQUENCE s CACHE 2",
        "ALTER SEQUENCE s INCREMENT 50; SELECT nextval('s') FROM generate_series(1, 5)"
      })
  void setvalMovesBackOverAChangeThatPassedItsValue(String change) {
    database.query("CREATE SEQUENCE s");
    try (var first = new TestSession(database);
        var second = new TestSession(database)) {
      first.execute("SELECT nextval('s')");
      assertThat(second.execute(change).sqlState()).isEmpty();
      first.execute("SELECT setval('s', 100, false)");
    }
    assertThat(takeValues(database, 1)).containsExactly(100L);
  }

  @Test
  void secondSetvalCanMoveBelowAnUnusedFirstOne() {
    database.query("CREATE SEQUENCE s");
    try (var session = new TestSession(database)) {
      session.execute("SELECT nextval('s')");
      session.execute("SELECT setval('s', 1000, false)");
      session.execute("SELECT setval('s', 500, false)");
    }
    assertThat(takeValues(database, 1)).containsExactly(500L);
  }

  @Test
  void repeatedSetvalLeavesItsValueUnused() {
    database.query("CREATE SEQUENCE s");
    try (var session = new TestSession(database)) {
      session.execute("SELECT nextval('s')");
      session.execute("SELECT setval('s', 100, false)");
      session.execute("SELECT setval('s', 100, false)");
      session.execute("SELECT setval('s', 99)");
    }
    assertThat(takeValues(database, 1)).containsExactly(100L);
  }

  @Test
  void secondSetvalCanUseTheValueBeforeAnUnusedFirstOne() {
    database.query("CREATE SEQUENCE s INCREMENT 5");
    try (var session = new TestSession(database)) {
      session.execute("SELECT nextval('s')");
      session.execute("SELECT setval('s', 101, false)");
      session.execute("SELECT setval('s', 100, true)");
    }
    assertThat(takeValues(database, 1)).containsExactly(105L);
  }

  private List<Long> takeValuesAroundSetval(TestSession session, Runnable change) {
    database.query("CREATE SEQUENCE s");
    session.execute("SELECT nextval('s')");
    List<Long> values = new ArrayList<>(takeValues(otherNode, 500));
    session.execute("SELECT nextval('s')");
    change.run();
    assertThat(session.execute("SELECT setval('s', currval('s') + 99)").sqlState()).isEmpty();
    values.addAll(takeValues(database, 50));
    return values;
  }

  @Test
  void setvalMovesBackOverTheLaterValuesOfItsOwnNode() {
    database.query("CREATE SEQUENCE s");
    try (var first = new TestSession(database);
        var second = new TestSession(database)) {
      first.execute("SELECT nextval('s')");
      second.execute("SELECT nextval('s') FROM generate_series(1, 500)");
      first.execute("SELECT setval('s', 100)");
    }
    assertThat(takeValues(database, 1)).containsExactly(101L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CACHE 1", "ORDER"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void reservationStopsWaitingForAProtectedRead(String option) {
    database.query("CREATE SEQUENCE s " + option);
    try (Transaction transaction = database.begin()) {
      database.getTransactionManager().areAllReadsProtected = true;
      assertThat(database.query(transaction, "SELECT nextval('s')")).isEqualTo("1");
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void retriedRangeReservationDoesNotWaitForItsOwnProtection() {
    database.query("CREATE SEQUENCE s ORDER");
    TestTransactionManager manager = database.getTransactionManager();
    var history = ClientHistory.create(_ -> false);
    String reservation = "SELECT setval('s', nextval('s') + 99)";
    for (int attempt = 1; attempt <= 2; attempt++) {
      try (Transaction loser = manager.begin(new Freshness.Strict(), history).join()) {
        database.query(loser, reservation);
        takeValues(otherNode, 1);
        assertThatThrownBy(() -> loser.commit().join())
            .hasCauseInstanceOf(TransactionException.class);
      }
    }
    var commitCount = new AtomicInteger();
    manager.setCommitListener(commitCount::incrementAndGet);

    try (Transaction retry = manager.begin(new Freshness.Strict(), history).join()) {
      // Another reservation can hold the counter's lock while it waits for the protection.
      manager.areAllKeysLocked = true;
      database.query(retry, reservation);
      manager.areAllKeysLocked = false;
      assertThat(commitCount).as("attempts of the reservation").hasValue(1);
      retry.commit().join();
    }
  }

  @Test
  void retiredCounterIsARetryableConflict() {
    database.query("CREATE SEQUENCE s");
    database.query("CREATE TABLE invoices (number bigint DEFAULT nextval('s'))");
    try (Transaction transaction =
        database.getTransactionManager().begin(new Freshness.Validated(LogPosition.ZERO)).join()) {
      otherNode.query("ALTER SEQUENCE s INCREMENT 1");
      assertThatThrownBy(() -> database.query(transaction, "INSERT INTO invoices DEFAULT VALUES"))
          .isInstanceOfSatisfying(
              TransactionException.class,
              failure -> assertThat(SqlErrors.isRetryable(failure)).isTrue());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void setvalFromNextvalConflictsWithALaterValue(boolean isSameNode) {
    database.query("CREATE SEQUENCE s");
    try (Transaction transaction = database.begin()) {
      database.query(transaction, "SELECT setval('s', nextval('s') + 99)");
      takeValues(isSameNode ? database : otherNode, 1);
      assertThatThrownBy(() -> transaction.commit().join())
          .hasCauseInstanceOf(TransactionException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void setvalContinuesAfterValuesReservedSinceItsNextval(int increment) {
    database.query("CREATE SEQUENCE s ORDER INCREMENT " + increment);
    database.query("CREATE SEQUENCE trigger_sequence ORDER");
    List<Long> values = new ArrayList<>();
    var commitCount = new AtomicInteger();
    database
        .getTransactionManager()
        .setCommitListener(
            () -> {
              // The second commit is the reservation of trigger_sequence.
              if (commitCount.incrementAndGet() == 2) {
                values.addAll(takeValues(otherNode, 10));
              }
            });
    database.query(
        "SELECT setval('s', nextval('s') + nextval('trigger_sequence') * " + increment + ")");
    values.addAll(takeValues(otherNode, 10));
    assertThat(values).hasSize(20).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alterKeepsTheSnapshotOfTheSystemCatalogs(boolean hasLaterReservation) {
    String query = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'";
    database.query("CREATE SEQUENCE s");
    try (Transaction transaction = database.begin()) {
      assertThat(database.query(transaction, query)).isEqualTo("0");
      otherNode.query("CREATE TABLE invoices (number bigint)");
      if (hasLaterReservation) {
        takeValues(otherNode, 1);
      }
      database.query(transaction, "ALTER SEQUENCE s INCREMENT 2");
      assertThat(database.query(transaction, query)).isEqualTo("0");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CACHE 1", "ORDER"})
  void alterOnAnOlderSnapshotConflictsWithALaterReservation(String option) {
    database.query("CREATE SEQUENCE s " + option);
    try (Transaction transaction = database.begin()) {
      long otherValue = takeValues(otherNode, 100).getLast();
      database.query(transaction, "ALTER SEQUENCE s INCREMENT 2");
      assertThat(Long.parseLong(database.query(transaction, "SELECT nextval('s')")))
          .isGreaterThan(otherValue);
      takeValues(database, 1);
      assertThatThrownBy(() -> transaction.commit().join())
          .hasCauseInstanceOf(TransactionException.class);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "CACHE 1; ALTER SEQUENCE s CACHE 5",
        "ORDER; ALTER SEQUENCE s CACHE 5",
        "CACHE 1; SELECT setval('s', nextval('s') + 50)",
        "ORDER; SELECT setval('s', nextval('s') + 50)"
      })
  void rolledBackChangeDoesNotConflictWithLaterReservations(String option, String change) {
    database.query("CREATE SEQUENCE s " + option);
    database.query("CREATE TABLE t (id bigint DEFAULT nextval('s'))");
    List<Long> values = new ArrayList<>(takeValues(database, 1));
    try (Transaction transaction = database.begin()) {
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      database.query(transaction, change);
      transaction.rollbackTo(savepoint);
      database.query(transaction, "INSERT INTO t DEFAULT VALUES");
      values.addAll(takeValues(otherNode, 100));
      transaction.commit().join();
    }
    values.addAll(parseValues(database.query("SELECT id FROM t")));
    values.addAll(takeValues(database, 100));
    assertThat(values).hasSize(202).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeBesideARolledBackOneConflictsWithALaterReservation(boolean isBeforeSavepoint) {
    database.query("CREATE SEQUENCE s");
    String change = "ALTER SEQUENCE s CACHE 5";
    try (Transaction transaction = database.begin()) {
      database.query(transaction, isBeforeSavepoint ? change : "SELECT 1");
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      database.query(transaction, change);
      transaction.rollbackTo(savepoint);
      database.query(transaction, isBeforeSavepoint ? "SELECT 1" : change);
      takeValues(otherNode, 1);
      assertThatThrownBy(() -> transaction.commit().join())
          .hasCauseInstanceOf(TransactionException.class);
    }
  }

  @Test
  void nodeLeavesMostOfABoundedSequenceToTheOthers() {
    database.query("CREATE SEQUENCE s AS smallint");
    takeValues(database, 30_000);
    assertThat(takeValues(otherNode, 2_000)).hasSize(2_000);
  }

  @Test
  void nodesTogetherUseEveryValueOfASmallSequence() {
    database.query("CREATE SEQUENCE s MAXVALUE 20");
    assertThat(takeValues(database, 10)).startsWith(1L);
    assertThat(takeValues(otherNode, 10)).endsWith(20L);
    assertThat(database.tryExecute("SELECT nextval('s')").sqlState()).isEqualTo("2200H");
  }
}
