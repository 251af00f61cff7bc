package io.turnstile.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.PostgresServer;
import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.benchmark.FirstReadObserver;
import io.turnstile.workload.load.Isolation;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.load.Outcome;
import io.turnstile.workload.sale.HistoryFile;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.WriterHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the sale on PostgreSQL once. Each test damages the result in a transaction that it discards.
 */
final class SaleCheckerTest {
  private static PostgresServer server;
  private static List<WriterHistory> histories;
  private static LoadSummary summary;
  private static WriterHistory writer;
  private static String writerRows;
  private static long unusedSeatId;

  @BeforeAll
  static void runSale(@TempDir Path directory) throws Exception {
    server = new PostgresServer(directory);
    List<SqlEndpoint> endpoints = List.of(server.getEndpoint());
    new SaleLoader(new SaleLayout(3, 2000), 100_000).load(endpoints, 2);
    var sale =
        SaleWorkload.create(
            server.getEndpoint(),
            new SaleOptions(
                SaleOptions.Mix.SALE, 500, 8, 100, Optional.empty(), Isolation.SERIALIZABLE));
    long startSecond = EpochClock.getSeconds();
    var generator = LoadGenerator.start(endpoints, sale.clientGroups(), startSecond);
    try (generator) {
      waitUntil(
          () ->
              generator
                  .summarize(startSecond, EpochClock.getSeconds())
                  .operationCounts()
                  .keySet()
                  .containsAll(
                      List.of(
                          "HOLD",
                          "HOLD_BEST_AVAILABLE",
                          "BUY",
                          "RELEASE",
                          "EXPIRE",
                          "REFUND",
                          "READ_SEAT_MAP")));
      assertThat(sale.check(endpoints).violations()).as("while the writers run").isEmpty();
    }
    summary = generator.summarize(startSecond, Long.MAX_VALUE);
    Path file = directory.resolve("history");
    HistoryFile.write(file, sale.histories());
    histories = HistoryFile.read(file);
    try (Connection connection = server.getEndpoint().connect(SqlEndpoint.BULK_TIMEOUT)) {
      // The run is random: a given writer can end without orders, and any seat can be in use.
      long writerId =
          Queries.queryLong(
              connection,
              "SELECT writer_id FROM audit WHERE writer_id IN (SELECT writer_id FROM orders) GROUP BY 1 ORDER BY count(*) DESC LIMIT 1");
      writer =
          histories.stream()
              .filter(history -> history.getWriterId() == writerId)
              .findFirst()
              .orElseThrow();
      unusedSeatId =
          Queries.queryLong(
              connection, "SELECT min(seat_id) FROM seats WHERE event_id = 0 AND version = 0");
    }
    writerRows = " WHERE writer_id = " + writer.getWriterId();
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @Test
  void acceptsCorrectRunAndCountsEveryCommit() throws SQLException {
    CheckResult result = checkAfter(histories);
    assertThat(result.violations()).isEmpty();
    assertThat(result.transactionCount())
        .isEqualTo(summary.writeLatency().count() + summary.slowWriteLatency().count());
    assertThat(summary.outOfOrderPerThousand()).isPositive();
    assertThat(summary.refusedWriteCount() + summary.unknownWriteCount()).isZero();
  }

  @Test
  void countsTransactionsMissingFromMiddleAndEnd() throws SQLException {
    for (String order : List.of("ASC", "DESC")) {
      CheckResult result =
          checkAfter(
              histories,
              "DELETE FROM audit"
                  + writerRows
                  + " AND attempt_number IN (SELECT attempt_number FROM audit"
                  + writerRows
                  + " ORDER BY 1 "
                  + order
                  + " LIMIT 3)");
      assertThat(result.getCount(Violation.MISSING_TRANSACTION)).isEqualTo(3);
      assertThat(result.getCount(Violation.REPEATED_WRITE)).isZero();
    }
  }

  @Test
  void detectsLostAndRepeatedIncrements() throws SQLException {
    String seat = " WHERE event_id = 1 AND seat_id = 1";
    assertThat(checkAfter(histories, "UPDATE seats SET version = version - 1" + seat).violations())
        .isEqualTo(Map.of(Violation.LOST_UPDATE, 1L));
    assertThat(checkAfter(histories, "UPDATE seats SET version = version + 2" + seat).violations())
        .isEqualTo(Map.of(Violation.REPEATED_WRITE, 2L));
    assertThat(
            checkAfter(histories, "UPDATE counters SET total = 1 WHERE name = 'visits'")
                .violations())
        .isEqualTo(Map.of(Violation.REPEATED_WRITE, 1L));
  }

  @Test
  void detectsSeatSoldTwice() throws SQLException {
    CheckResult result =
        checkAfter(
            histories,
            "INSERT INTO orders SELECT writer_id, 0, status, event_id, first_seat_id, last_seat_id, seat_count, total_cents, email, payment_token, expires_at FROM orders WHERE status = 'sold' LIMIT 1");
    assertThat(result.violations()).containsOnlyKeys(Violation.SEAT_MISMATCH);
  }

  @Test
  void detectsLostOrderEvenIfItsSeatsAgree() throws SQLException {
    CheckResult result =
        checkAfter(
            histories,
            "DELETE FROM orders" + writerRows,
            "UPDATE seats SET status = 'available'" + writerRows);
    assertThat(result.violations()).containsOnlyKeys(Violation.ORDER_MISMATCH);
  }

  @Test
  void detectsRestoredOrderEvenIfItsSeatsAgree() throws SQLException {
    CheckResult result =
        checkAfter(
            histories,
            "INSERT INTO orders VALUES (1, 1000000, 'sold', 0, %1$d, %1$d, 1, 1, '', NULL, now())"
                .formatted(unusedSeatId),
            "UPDATE seats SET status = 'sold', writer_id = 1, order_number = 1000000 WHERE event_id = 0 AND seat_id = "
                + unusedSeatId);
    assertThat(result.violations()).containsOnlyKeys(Violation.ORDER_MISMATCH);
  }

  @Test
  void detectsAlteredAuditRowAndDeletedSeat() throws SQLException {
    assertThat(checkAfter(histories, "UPDATE audit SET token = 0" + writerRows).violations())
        .containsOnlyKeys(Violation.ALTERED_TRANSACTION);
    assertThat(
            checkAfter(
                    histories, "DELETE FROM seats WHERE event_id = 0 AND seat_id = " + unusedSeatId)
                .violations())
        .containsOnlyKeys(Violation.SEAT_MISMATCH);
  }

  @Test
  void judgesExtraAttemptByItsOutcome() throws SQLException {
    assertThat(checkExtraAttempt(Outcome.UNKNOWN, true, 0)).isEmpty();
    assertThat(checkExtraAttempt(Outcome.UNKNOWN, false, 0)).isEmpty();
    assertThat(checkExtraAttempt(Outcome.ABORTED, false, 0)).isEmpty();
    assertThat(checkExtraAttempt(Outcome.ABORTED, true, 0))
        .containsOnlyKeys(Violation.UNEXPECTED_TRANSACTION);
    assertThat(checkExtraAttempt(Outcome.DUPLICATE_KEY, true, 0))
        .containsOnlyKeys(Violation.REPEATED_WRITE);
    assertThat(checkExtraAttempt(Outcome.ACKNOWLEDGED, false, 0))
        .containsOnlyKeys(Violation.MISSING_TRANSACTION);
    assertThat(checkAfter(histories, createExtraAuditRow()).violations())
        .containsOnlyKeys(Violation.UNEXPECTED_TRANSACTION);
  }

  @Test
  void requiresLaterWriteToBeAbsentFromSnapshot() throws SQLException {
    long laterMicros = EpochClock.getMicros() + 3600 * EpochClock.MICROS_PER_SECOND;
    assertThat(checkExtraAttempt(Outcome.ACKNOWLEDGED, false, laterMicros)).isEmpty();
    assertThat(checkExtraAttempt(Outcome.ACKNOWLEDGED, true, laterMicros))
        .containsOnlyKeys(Violation.UNEXPECTED_TRANSACTION);
  }

  @Test
  void checksStateOfFirstReadNotStateAtScan() throws SQLException {
    server.execute("UPDATE counters SET total = 1 WHERE name = 'visits'");
    try (var observer =
        new FirstReadObserver(server.getEndpoint(), EpochClock.getMicros(), histories)) {
      try {
        waitUntil(() -> observer.getServingMicros().isPresent());
      } finally {
        server.execute("UPDATE counters SET total = 0 WHERE name = 'visits'");
      }
      assertThat(observer.checkFirstReads().violations())
          .isEqualTo(Map.of(Violation.REPEATED_WRITE, 2L));
    }
  }

  @Test
  void failsWhenSnapshotCannotBeRead() throws SQLException {
    assertThat(checkAfter(histories, "DROP TABLE orders").violations())
        .containsOnlyKeys(Violation.CHECK_FAILED);
  }

  private static Map<Violation, Long> checkExtraAttempt(
      Outcome outcome, boolean isStored, long epochMicros) throws SQLException {
    WriterHistory extended = writer.copy();
    extended.startAttempt(epochMicros);
    extended.finishAttempt(epochMicros, outcome, 0);
    return checkAfter(List.of(extended), isStored ? createExtraAuditRow() : "SELECT 1")
        .violations();
  }

  private static String createExtraAuditRow() {
    int number = writer.getAttemptCount() + 1;
    return "INSERT INTO audit VALUES (%d, %d, %d, 'HOLD', 0, 0, gen_random_uuid(), now())"
        .formatted(writer.getWriterId(), number, writer.getToken(number));
  }

  private static CheckResult checkAfter(List<WriterHistory> checkedHistories, String... statements)
      throws SQLException {
    return checkAfter(server, checkedHistories, statements);
  }

  /** Checks the state after {@code statements}, in a transaction that it discards. */
  static CheckResult checkAfter(
      PostgresServer server, List<WriterHistory> checkedHistories, String... statements)
      throws SQLException {
    Connection connection = server.getEndpoint().connect(SqlEndpoint.BULK_TIMEOUT);
    connection.setAutoCommit(false);
    for (String sql : statements) {
      Queries.execute(connection, sql);
    }
    long nowMicros = EpochClock.getMicros();
    return SaleChecker.checkSnapshot(
        new Snapshot("test", connection, nowMicros, nowMicros), checkedHistories);
  }

  private static void waitUntil(BooleanSupplier condition) {
    long deadlineSecond = EpochClock.getSeconds() + 60;
    while (!condition.getAsBoolean()) {
      assertThat(EpochClock.getSeconds()).isLessThan(deadlineSecond);
      EpochClock.sleepMicros(20_000);
    }
  }
}
