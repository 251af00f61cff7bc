package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.testing.KnownIssue;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowLockingTest {
  private static final String HOLD_BEST_SEATS =
      """
      UPDATE seats SET is_held = true WHERE id IN
        (SELECT id FROM seats WHERE NOT is_held ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)
      RETURNING id
      """;

  private static final String FREE_SEATS =
      "SELECT id FROM seats WHERE NOT is_held ORDER BY id FOR UPDATE SKIP LOCKED";

  @AutoClose private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createSeats() {
    database.query("CREATE TABLE seats (id int PRIMARY KEY, is_held bool, version int)");
    database.query("INSERT INTO seats SELECT g, false, 0 FROM generate_series(1, 1000) g");
  }

  /** Keys are sorted within a request, so other request boundaries give another lock order. */
  @Test
  void memoryPressureDoesNotSplitALockRequest() {
    TestTransactionManager manager = database.getTransactionManager();
    MemoryPool pool = database.getMemoryPool();
    long requestCount = manager.getLockRequestCount();
    pool.runWithReservation(
        reservation -> {
          while (!pool.getBudget().isUnderPressure()) {
            reservation.accept(1 << 20);
          }
          return database.query("SELECT id FROM seats ORDER BY id DESC FOR UPDATE");
        });
    assertThat(manager.getLockRequestCount()).isEqualTo(requestCount + 1);
  }

  @Test
  void queuedLockingQueriesLeaveQueryMemoryToOthers() throws Exception {
    assertThat(runQueuedLockingQueries(_ -> "", 1)).containsOnly("");
  }

  @Test
  void queuedLockingQueriesWithDifferentFirstRowsStillFillTheQueryMemory() throws Exception {
    List<String> sqlStates =
        runQueuedLockingQueries(id -> "WHERE id + 0 = " + id + " OR id >= 100 ", 100);
    assertThat(sqlStates).isSubsetOf("", "53200");
    KnownIssue.expectFailure(() -> assertThat(sqlStates).containsOnly(""));
  }

  private List<String> runQueuedLockingQueries(IntFunction<String> clauseByWaiter, int lockedId)
      throws Exception {
    database.query("INSERT INTO seats SELECT g, false, 0 FROM generate_series(1001, 8000) g");
    TestTransactionManager manager = database.getTransactionManager();
    List<Future<String>> waiters = new ArrayList<>();
    List<String> sqlStates = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Transaction holder = database.begin()) {
      database.query(holder, "SELECT FROM seats WHERE id = " + lockedId + " FOR UPDATE");
      // The rows of all waiters are three times the query memory.
      for (int i = 0; i < 75; i++) {
        String query =
            "SELECT count(id) FROM (SELECT id FROM seats "
                + clauseByWaiter.apply(i + 1)
                + "FOR UPDATE) s";
        long requestCount = manager.getLockRequestCount();
        waiters.add(executor.submit(() -> database.tryExecute(query).sqlState()));
        while (manager.getLockRequestCount() == requestCount && !waiters.getLast().isDone()) {
          Thread.sleep(1);
        }
      }
      sqlStates.add(
          database
              .tryExecute("SELECT count(DISTINCT g) FROM generate_series(1, 50000) g")
              .sqlState());
    }
    for (Future<String> waiter : waiters) {
      sqlStates.add(waiter.get());
    }
    return sqlStates;
  }

  @Test
  void concurrentBuyersGetDifferentSeatsWithOneLockRequestEachAndAllCommit() {
    int buyerCount = 400;
    List<Transaction> buyers = Stream.generate(database::begin).limit(buyerCount).toList();
    for (int i = 0; i < buyerCount; i++) {
      assertThat(database.query(buyers.get(i), HOLD_BEST_SEATS))
          .isEqualTo((2 * i + 1) + ";" + (2 * i + 2));
    }
    buyers.forEach(buyer -> buyer.commit().join());
    buyers.forEach(Transaction::close);
    assertThat(database.getTransactionManager().getLockRequestCount()).isEqualTo(buyerCount);
    assertThat(database.query("SELECT count(*) FROM seats WHERE is_held")).isEqualTo("800");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
WITH free AS (%s) SELECT id FROM free LIMIT 1                                  | 1    | 2
SELECT id + 1 FROM (%s) free OFFSET 2 LIMIT 2                                  | 4;5  | 5
SELECT id FROM (%s LIMIT 9) free LIMIT 1                                       | 1    | 2
SELECT id FROM (%s LIMIT 2 OFFSET 3) free LIMIT 1                              | 4    | 5
SELECT EXISTS (%s)                                                             | t    | 2
WITH free AS (%s) SELECT (TABLE free LIMIT 1), (SELECT count(*) FROM free)     | 1,1000 | ''
WITH free AS (%s) SELECT (SELECT max(id) FROM (TABLE free LIMIT g) f) FROM generate_series(1, 2) g | 1;2 | 3
SELECT id FROM (%s) free ORDER BY -id LIMIT 1                                  | 1000 | ''
SELECT id FROM (%s) free WHERE id = 1000 LIMIT 1                               | 1000 | 1
SELECT id FROM (%s) free WHERE id > 2 LIMIT 1                                  | 3    | 1
SELECT id FROM (%s OFFSET 0) free WHERE id = 1000 LIMIT 1                      | 1000 | ''
SELECT id FROM (%s OFFSET 0) free WHERE id > 2 LIMIT 1                         | 3    | 4
SELECT id FROM (SELECT id FROM (%s) free LIMIT 100) first_free LIMIT 1         | 1    | 2
WITH free AS (%s) SELECT id FROM free WHERE id > 2 LIMIT 2                     | 3;4  | 5
WITH free AS (%s) SELECT f.id FROM free f JOIN seats s ON s.id = f.id + 1 LIMIT 2 | 1;2 | 3
SELECT count(*) FROM (%s) free LIMIT 1                                         | 1000 | ''
""")
  void locksOnlyTheRowsThatAnEnclosingQueryReads(
      String template, String expectedRows, String expectedFreeId) {
    try (Transaction holder = database.begin()) {
      assertThat(database.query(holder, template.replace("%s", FREE_SEATS)))
          .isEqualTo(expectedRows);
      assertThat(database.query(FREE_SEATS + " LIMIT 1")).isEqualTo(expectedFreeId);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE free CURSOR FOR %s; FETCH 1 FROM free",
        "DECLARE free CURSOR FOR %s; FETCH 1 FROM free; UPDATE seats SET is_held = true WHERE id = 1",
        "DECLARE free CURSOR FOR SELECT id FROM seats ORDER BY id FOR UPDATE; FETCH 1 FROM free",
        "DECLARE free CURSOR FOR SELECT f.id FROM (%s) f JOIN seats s ON s.id = f.id + 1; FETCH 1 FROM free",
        "DECLARE free CURSOR FOR %s LIMIT 5; FETCH 1 FROM free",
        "SELECT id FROM (%s) free WHERE id > 0 LIMIT 1",
        "SELECT id FROM (SELECT id FROM seats ORDER BY id FOR UPDATE) free WHERE id > 0 LIMIT 1",
        "SELECT id FROM (SELECT id FROM (%s) free LIMIT 100) first_free LIMIT 1"
      })
  void leavesUnfetchedRowsUnlocked(String template) {
    assertThat(findFreeIdBeside(template)).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO seats VALUES (2), (1) ON CONFLICT (id) DO UPDATE SET version = 1",
        "WITH held AS (UPDATE seats SET version = 1 WHERE id = 2 RETURNING id) DELETE FROM seats WHERE id = 1 AND EXISTS (SELECT FROM held)"
      })
  void autocommitStatementRecordsItsLockOrder(String text) {
    try (var session = new TestSession(database)) {
      assertThat(session.execute(text).sqlState()).isEmpty();
    }
    assertThat(database.getTransactionManager().lockOrderCallCount).hasValue(2);
  }

  private String findFreeIdBeside(String template) {
    try (var holder = new TestSession(database)) {
      assertThat(holder.execute("BEGIN; " + template.replace("%s", FREE_SEATS)).sqlState())
          .isEmpty();
      return database.query(FREE_SEATS + " LIMIT 1");
    }
  }

  @Test
  void incrementalLockingKeepsTheRowsOfAJoin() {
    String query =
        "SELECT id, g FROM (SELECT id, g FROM seats, LATERAL generate_series(id, id + 2) g WHERE id <= 40%s) free WHERE g > 0 LIMIT 500";
    assertThat(database.query(query.replace("%s", " FOR UPDATE OF seats SKIP LOCKED")))
        .isEqualTo(database.query(query.replace("%s", "")));
  }

  @Test
  void skipLockedContinuesPastAFullBatchOfLockedRows() {
    try (Transaction holder = database.begin()) {
      database.query(holder, "SELECT id FROM seats WHERE id < 1000 FOR UPDATE");
      assertThat(database.query(HOLD_BEST_SEATS)).isEqualTo("1000");
    }
  }

  @Test
  void skipLockedReturnsUnlockedRowsThatChangeDuringTheStatement() {
    var updateCount = new AtomicInteger();
    database
        .getTransactionManager()
        .setLockListener(
            () -> {
              if (updateCount.getAndIncrement() == 0) {
                database.query("UPDATE seats SET version = 1");
              }
            });
    assertThat(database.query(HOLD_BEST_SEATS)).isEqualTo("1;2");
  }

  /** The rollback releases the lock. Losing it would fail the commit without any validation. */
  @Test
  void skipLockedValidatesTheRowsThatItReturns() {
    try (var buyer = new TestSession(database)) {
      buyer.execute("BEGIN; SAVEPOINT a; " + FREE_SEATS + " LIMIT 1; ROLLBACK TO a");
      database.query("UPDATE seats SET is_held = true WHERE id = 1");
      assertThatThrownBy(() -> buyer.execute("INSERT INTO seats VALUES (0); COMMIT"))
          .hasMessageContaining("changed data read");
    }
  }

  @Test
  void skipLockedBuyerThatLostItsLockDoesNotCommit() {
    try (Transaction buyer = database.begin()) {
      database.query(buyer, "SELECT id FROM seats ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
      database.query(buyer, "INSERT INTO seats VALUES (0)");
      database.getTransactionManager().simulateFailover();
      database.query("UPDATE seats SET is_held = true WHERE id = 1");
      assertThatThrownBy(() -> buyer.commit().join())
          .hasCauseInstanceOf(TransactionException.class);
    }
  }

  @Test
  void repeatsTheStatementWithoutItsEarlierWritesWhenALockedRowChanged() {
    try (Transaction late = database.begin()) {
      database.query("UPDATE seats SET version = 7 WHERE id = 2");
      String statement =
          """
          INSERT INTO seats SELECT -1, false, 0 UNION ALL
            (SELECT -id, false, version FROM seats WHERE id = 2 FOR UPDATE) RETURNING id, version
          """;
      assertThat(database.query(late, statement)).isEqualTo("-1,0;-2,7");
      late.commit().join();
    }
  }

  @Test
  void nowaitFailsOnALockedRowAndLimitLocksNoOtherRow() {
    try (Transaction holder = database.begin()) {
      database.query(holder, "SELECT id FROM seats ORDER BY id LIMIT 1 FOR UPDATE");
      assertThat(database.query("SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT"))
          .isEqualTo("2");
      assertThatThrownBy(
              () -> database.query("SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT"))
          .hasMessageContaining("could not obtain a lock");
    }
  }

  @Test
  void queuedBuyersLeaveNoFreeSeatBehind() throws Exception {
    database.query("UPDATE seats SET version = id % 2");
    database.getTransactionManager().setLockListener(() -> LockSupport.parkNanos(5_000_000));
    try (Transaction holder = database.begin();
        ExecutorService executor = Executors.newFixedThreadPool(100)) {
      database.query(holder, "SELECT FROM seats WHERE id <= 100 FOR UPDATE");
      // The second round must not rely on what the first has passed.
      for (int round = 0; round < 2; round++) {
        database.query("UPDATE seats SET is_held = false WHERE id > 100");
        List<Future<String>> buyers =
            IntStream.range(0, 300)
                .mapToObj(
                    index ->
                        HOLD_BEST_SEATS.replace(
                            "NOT is_held", "NOT is_held AND version = " + index % 3 / 2))
                .map(statement -> executor.submit(() -> database.query(statement)))
                .toList();
        for (Future<String> buyer : buyers) {
          buyer.get();
        }
        assertThat(
                database.query(
                    "SELECT count(*), min(id), max(id) FROM seats WHERE is_held GROUP BY version ORDER BY version"))
            .isEqualTo("400,102,900;200,101,499");
      }
    }
  }
}
